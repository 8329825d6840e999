package io.trimfan.root.api.call;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Ascii;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/** Decompresses a request, within the size limit of an uncompressed one. */
public final class Compression {
    public static final String IDENTITY = "identity";
    public static final String SUPPORTED_ENCODINGS = "gzip,deflate,identity";

    private static final int CHUNK_BYTES = 32 << 10;

    private Compression() {}

    /**
     * Returns {@code body} with all but its first {@code prefixLength} bytes decompressed.
     *
     * @param reserver is given the size of each chunk before it is kept, and may throw
     */
    public static byte[] decompressBody(String encoding, byte[] body, int prefixLength, IntConsumer reserver) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(body, 0, prefixLength);
        try (InputStream input =
                openStream(encoding, new ByteArrayInputStream(body, prefixLength, body.length - prefixLength))) {
            byte[] chunk = new byte[CHUNK_BYTES];
            for (int length = input.read(chunk); length >= 0; length = input.read(chunk)) {
                if (length > ApiLimits.MAX_BODY_BYTES - output.size()) {
                    throw new TrimfanException(
                            Code.TOO_LARGE,
                            "the decompressed request body exceeds the limit of %d bytes",
                            ApiLimits.MAX_BODY_BYTES);
                }
                reserver.accept(length);
                output.write(chunk, 0, length);
            }
        } catch (StackOverflowError _) {
            // GZIPInputStream recurses once per consecutive empty member.
            throw invalidArgument("the request body has too many consecutive empty gzip members");
        } catch (EOFException _) {
            throw invalidArgument("the request body is not valid %s data: it is truncated", encoding);
        } catch (IOException e) {
            throw new TrimfanException(
                    Code.INVALID_ARGUMENT, e, "the request body is not valid %s data: %s", encoding, e.getMessage());
        }
        return output.toByteArray();
    }

    private static InputStream openStream(String encoding, InputStream compressed) throws IOException {
        return switch (Ascii.toLowerCase(encoding)) {
            case "gzip", "x-gzip" -> new GZIPInputStream(compressed, CHUNK_BYTES);
            case "deflate" -> new InflaterInputStream(compressed);
            default ->
                throw invalidArgument(
                        "the request is compressed with encoding '%.30s', expected gzip or deflate", encoding);
        };
    }
}
