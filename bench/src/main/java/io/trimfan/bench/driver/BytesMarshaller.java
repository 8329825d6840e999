package io.trimfan.bench.driver;

import io.grpc.Drainable;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Passes an already serialized request to gRPC, which copies it once. */
final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    private static final class DrainableBytes extends ByteArrayInputStream implements Drainable {
        DrainableBytes(byte[] bytes) {
            super(bytes);
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            int length = available();
            target.write(buf, pos, length);
            pos = count;
            return length;
        }
    }

    @Override
    public InputStream stream(byte[] request) {
        return new DrainableBytes(request);
    }

    @Override
    public byte[] parse(InputStream stream) {
        throw new UnsupportedOperationException("a client does not receive requests");
    }
}
