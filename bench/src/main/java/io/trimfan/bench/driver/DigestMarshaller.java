package io.trimfan.bench.driver;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.trimfan.core.Bytes;
import java.io.IOException;
import java.io.InputStream;

/** Reads a response as its digest. Thread-safe. */
final class DigestMarshaller implements MethodDescriptor.Marshaller<ResponseDigest> {
    private static final ThreadLocal<byte[]> BUFFERS = ThreadLocal.withInitial(() -> new byte[0]);

    @Override
    public ResponseDigest parse(InputStream stream) {
        try {
            // gRPC's stream of an uncompressed message knows its length.
            byte[] buffer = Bytes.ensureCapacity(BUFFERS.get(), stream.available());
            BUFFERS.set(buffer);
            return ResponseDigest.parse(buffer, stream.readNBytes(buffer, 0, buffer.length));
        } catch (IOException e) {
            throw Status.INTERNAL
                    .withDescription("invalid response")
                    .withCause(e)
                    .asRuntimeException();
        }
    }

    @Override
    public InputStream stream(ResponseDigest digest) {
        throw new UnsupportedOperationException("a client does not send responses");
    }
}
