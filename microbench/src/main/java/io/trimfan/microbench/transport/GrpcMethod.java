package io.trimfan.microbench.transport;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** A unary method of raw bytes, which costs one copy into gRPC's buffers and one out of them. */
final class GrpcMethod implements MethodDescriptor.Marshaller<ByteBuffer> {
    static final String SERVICE_NAME = "Leaf";
    static final int FLOW_CONTROL_WINDOW = 64 << 20;

    /** Holds the latest message. A scorer needs contiguous columns, and HTTP/2 delivers 16 KiB frames. */
    private byte[] received = new byte[0];

    private GrpcMethod() {}

    /** Returns a descriptor for use by one thread. */
    static MethodDescriptor<ByteBuffer, ByteBuffer> createDescriptor() {
        GrpcMethod marshaller = new GrpcMethod();
        return MethodDescriptor.newBuilder(marshaller, marshaller)
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, "Score"))
                .build();
    }

    @Override
    public InputStream stream(ByteBuffer message) {
        return new MessageStream(message);
    }

    @Override
    public ByteBuffer parse(InputStream stream) {
        try {
            int length = stream.available();
            if (received.length < length) {
                received = new byte[length];
            }
            return ByteBuffer.wrap(received, 0, stream.readNBytes(received, 0, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class MessageStream extends ByteArrayInputStream implements KnownLength, Drainable {
        MessageStream(ByteBuffer message) {
            super(message.array(), message.arrayOffset(), message.remaining());
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            int length = available();
            target.write(buf, pos, length);
            pos += length;
            return length;
        }
    }
}
