package io.trimfan.bench.roofline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The first bytes of a connection, which fix its frame sizes and the leaf's time per frame, so that frames need no header. */
record RooflineHandshake(int requestSize, int replySize, int spinMicros) {
    private static final int TOKEN_DIGEST_SIZE = 32;
    private static final int MAX_REPLY_SIZE = 1 << 24;
    static final int MAX_SPIN_MICROS = 100_000;
    static final int SIZE = TOKEN_DIGEST_SIZE + 3 * Integer.BYTES;

    ByteBuf encode(Credentials credentials) {
        return Unpooled.buffer(SIZE)
                .writeBytes(digestToken(credentials))
                .writeIntLE(requestSize)
                .writeIntLE(replySize)
                .writeIntLE(spinMicros);
    }

    /** Returns null if the peer has another token or an invalid size. */
    static @Nullable RooflineHandshake decode(ByteBuf input, Credentials credentials) {
        boolean authorized = MessageDigest.isEqual(
                ByteBufUtil.getBytes(input.readSlice(TOKEN_DIGEST_SIZE)), digestToken(credentials));
        int requestSize = input.readIntLE();
        int replySize = input.readIntLE();
        int spinMicros = input.readIntLE();
        return authorized
                        && spinMicros <= MAX_SPIN_MICROS
                        && requestSize > 0
                        && replySize > 0
                        && replySize <= MAX_REPLY_SIZE
                ? new RooflineHandshake(requestSize, replySize, spinMicros)
                : null;
    }

    private static byte[] digestToken(Credentials credentials) {
        return Hashing.sha256()
                .hashString("trimfan bench roofline " + credentials.getToken(Role.NODE), UTF_8)
                .asBytes();
    }
}
