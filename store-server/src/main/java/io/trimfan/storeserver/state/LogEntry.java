package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeRule;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The content of a Raft log entry: uint8 rule version, int64 time, and the batches as {@link ByteStrings}.
 *
 * @param ruleVersion the {@link ChangeRule#VERSION} of this entry, unless an earlier entry has a higher one
 * @param commitTimeMillis the shard's time at the append. It is the only clock that the state machine reads.
 */
public record LogEntry(int ruleVersion, long commitTimeMillis, List<ChangeBatch> batches) {
    public static byte[] encode(int ruleVersion, long commitTimeMillis, byte[] joinedBatches) {
        return ByteBuffer.allocate(1 + Long.BYTES + joinedBatches.length)
                .put((byte) ruleVersion)
                .putLong(commitTimeMillis)
                .put(joinedBatches)
                .array();
    }

    static LogEntry decode(ByteBuffer buffer) {
        byte version = buffer.get();
        if (version < 1 || version > ChangeRule.VERSION) {
            throw new TrimfanException(
                    Code.DATA_LOSS, "a log entry has format version %d, expected 1 to %d", version, ChangeRule.VERSION);
        }
        return new LogEntry(
                version,
                buffer.getLong(),
                ByteStrings.split(buffer).stream().map(ChangeBatch::decode).toList());
    }
}
