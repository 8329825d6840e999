package io.trimfan.root.api;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.MethodDescriptor;
import io.trimfan.node.Role;

/** One method of the client API, independent of the protocol that carries it. */
record ApiMethod(MethodDescriptor<?, ?> grpcMethod, String jsonPath, Role role, Handler handler) {
    @FunctionalInterface
    interface Handler {
        Admission admitCall(ServiceRequestContext context, ApiCodec codec);
    }
}
