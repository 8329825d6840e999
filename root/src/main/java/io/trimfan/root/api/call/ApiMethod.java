package io.trimfan.root.api.call;

import io.grpc.MethodDescriptor;
import io.trimfan.node.Role;

/** One method of the client API, independent of the protocol that carries it. */
public record ApiMethod(MethodDescriptor<?, ?> grpcMethod, String jsonPath, Role role, Handler handler) {
    @FunctionalInterface
    public interface Handler {
        Admission admitCall(ClientCall call, ApiCodec codec);
    }
}
