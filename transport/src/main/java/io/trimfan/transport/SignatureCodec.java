package io.trimfan.transport;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;

/**
 * Writes a signature as its ID followed by its JSON. A rollout announces one signature on hundreds of connections at
 * once, on serving threads, so each process converts it only once in either direction.
 */
public final class SignatureCodec {
    private static final Cache<SignatureId, byte[]> ENCODED =
            CacheBuilder.newBuilder().weakKeys().build();
    private static final Cache<SignatureId, Signature> DECODED =
            CacheBuilder.newBuilder().weakValues().build();

    private SignatureCodec() {}

    /** Returns the cached JSON. A call from another thread spares the serving threads the conversion. */
    @CanIgnoreReturnValue
    public static byte[] encodeSignature(Signature signature) {
        return ENCODED.asMap().computeIfAbsent(signature.getId(), _ -> Json.toBytes(signature));
    }

    static void writeId(ByteBuf output, SignatureId id) {
        output.writeLongLE(id.high()).writeLongLE(id.low());
    }

    static SignatureId readId(ByteBuf input) {
        return new SignatureId(input.readLongLE(), input.readLongLE());
    }

    static void writeSignature(ByteBuf output, Signature signature) {
        writeId(output, signature.getId());
        output.writeBytes(encodeSignature(signature));
    }

    /** Reads a signature that extends to the end of {@code input}. */
    static Signature readSignature(ByteBuf input) {
        return DECODED.asMap().computeIfAbsent(readId(input), id -> {
            Signature signature = Json.parse(ByteBufUtil.getBytes(input), Signature.class, "signature");
            if (!signature.getId().equals(id)) {
                throw new ProtocolException(
                        "signature is tagged %s, but its features hash to %s", id, signature.getId());
            }
            return signature;
        });
    }
}
