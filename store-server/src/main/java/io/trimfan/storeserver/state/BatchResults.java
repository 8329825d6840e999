package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.storeserver.state.ShardReplica.Commit;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded result of a batch, as it is stored and sent: a 0 byte, the int64 log index and the outcomes; or a 1 byte
 * and the text {@code CODE message}.
 */
public final class BatchResults {
    private static final byte COMMITTED = 0;
    private static final byte FAILED = 1;

    private BatchResults() {}

    static byte[] encodeCommit(long index, List<ChangeOutcome> outcomes) {
        return ByteBuffer.allocate(1 + Long.BYTES + outcomes.size())
                .put(COMMITTED)
                .putLong(index)
                .put(ChangeOutcome.encodeAll(outcomes))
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
        long index = result.getLong();
        byte[] outcomes = new byte[result.remaining()];
        result.get(outcomes);
        return new Commit(index, ChangeOutcome.decodeAll(outcomes));
    }
}
