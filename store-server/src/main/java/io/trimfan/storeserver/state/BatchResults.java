package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.storeserver.state.ShardReplica.Commit;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded result of a batch, as it is stored and sent: a 0 byte, the int64 log index and each {@link ChangeResult}; or a 1 byte
 * and the text {@code CODE message}.
 */
public final class BatchResults {
    private static final byte COMMITTED = 0;
    private static final byte FAILED = 1;

    private BatchResults() {}

    /** For a batch of one change. */
    static byte[] encodeCommit(long index, ChangeOutcome outcome) {
        return encodeCommit(index, List.of(ChangeResult.of(outcome)));
    }

    static byte[] encodeCommit(long index, List<ChangeResult> results) {
        byte[] encoded = ChangeResult.encodeAll(results);
        return ByteBuffer.allocate(1 + Long.BYTES + encoded.length)
                .put(COMMITTED)
                .putLong(index)
                .put(encoded)
                .array();
    }

    static byte[] encodeFailure(Code code, @Nullable String message) {
        byte[] text = (code.name() + " " + message).getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + text.length).put(FAILED).put(text).array();
    }

    /** Returns the commit, or throws the failure. */
    public static Commit decode(ByteBuffer result) {
        if (result.get() == FAILED) {
            String[] parts = StandardCharsets.UTF_8.decode(result).toString().split(" ", 2);
            throw new TrimfanException(Code.valueOf(parts[0]), "%s", parts[1]);
        }
        return new Commit(result.getLong(), ChangeResult.decodeAll(result));
    }
}
