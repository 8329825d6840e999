package io.trimfan.transport;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Writes a signature as its ID followed by its JSON. A rollout announces one signature on hundreds of connections at
 * once, on serving threads, so each process converts it only once in either direction. The JSON of a large model
 * has 70 kB, which on all connections would fill a leaf's link for 100 ms, so it is compressed for a peer that can read that. See journal/rollout-stalls.md.
 */
public final class SignatureCodec {
    /** Keeps a peer without credentials from reserving much memory. JSON that compresses better is padded with zeros. */
    private static final int MAX_COMPRESSION_RATIO = 32;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Encodings(byte[] json, byte[] gzip) {}

    private static final Cache<SignatureId, Encodings> ENCODED =
            CacheBuilder.newBuilder().weakKeys().build();
    private static final Cache<SignatureId, Signature> DECODED =
            CacheBuilder.newBuilder().weakValues().build();

    private SignatureCodec() {}

    /** Returns the cached JSON. A call from another thread spares the serving threads the conversion. */
    @CanIgnoreReturnValue
    public static byte[] encodeSignature(Signature signature) {
        return getEncodings(signature).json;
    }

    static void writeId(ByteBuf output, SignatureId id) {
        output.writeLongLE(id.high()).writeLongLE(id.low());
    }

    static SignatureId readId(ByteBuf input) {
        return new SignatureId(input.readLongLE(), input.readLongLE());
    }

    static void writeSignature(ByteBuf output, Signature signature, boolean compresses) {
        writeId(output, signature.getId());
        Encodings encodings = getEncodings(signature);
        output.writeBytes(compresses ? encodings.gzip : encodings.json);
    }

    /** Reads a signature that extends to the end of {@code input}. */
    static Signature readSignature(ByteBuf input) {
        return DECODED.asMap().computeIfAbsent(readId(input), id -> {
            Signature signature = Json.parse(readJson(input), Signature.class, "signature");
            if (!signature.getId().equals(id)) {
                throw new ProtocolException(
                        "signature is tagged %s, but its features hash to %s", id, signature.getId());
            }
            return signature;
        });
    }

    private static Encodings getEncodings(Signature signature) {
        return ENCODED.asMap().computeIfAbsent(signature.getId(), _ -> {
            byte[] json = Json.toBytes(signature);
            ByteArrayOutputStream gzip = new ByteArrayOutputStream();
            try (OutputStream output = new GZIPOutputStream(gzip)) {
                output.write(json);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            int paddedLength = Math.max(gzip.size(), Math.ceilDiv(json.length, MAX_COMPRESSION_RATIO));
            return new Encodings(json, Arrays.copyOf(gzip.toByteArray(), paddedLength));
        });
    }

    private static byte[] readJson(ByteBuf input) {
        if (input.getUnsignedShortLE(input.readerIndex()) != GZIPInputStream.GZIP_MAGIC) {
            return ByteBufUtil.getBytes(input);
        }
        int maxLength = (int) Math.min((long) MAX_COMPRESSION_RATIO * input.readableBytes(), Frame.MAX_BODY_LENGTH);
        try (InputStream stream = new GZIPInputStream(new ByteBufInputStream(input))) {
            byte[] json = stream.readNBytes(maxLength + 1);
            if (json.length > maxLength) {
                throw new ProtocolException("the compressed signature expands to more than %d bytes", maxLength);
            }
            return json;
        } catch (IOException e) {
            throw new ProtocolException("the compressed signature is malformed: %s", e.getMessage());
        }
    }
}
