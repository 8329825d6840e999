package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The content of a Raft log entry: uint8 version, int64 time, and the batches as {@link ByteStrings}.
 *
 * @param commitTimeMillis the leader's clock at the append. It is the only clock that the state machine reads.
 */
public record LogEntry(long commitTimeMillis, List<ChangeBatch> batches) {
    private static final byte VERSION = 1;

    public static byte[] encode(long commitTimeMillis, byte[] joinedBatches) {
        return ByteBuffer.allocate(1 + Long.BYTES + joinedBatches.length)
                .put(VERSION)
                .putLong(commitTimeMillis)
                .put(joinedBatches)
                .array();
    }

    static LogEntry decode(ByteBuffer buffer) {
        byte version = buffer.get();
        if (version != VERSION) {
            throw new TrimfanException(
                    Code.DATA_LOSS, "a log entry has format version %d, expected %d", version, VERSION);
        }
        return new LogEntry(
                buffer.getLong(),
                ByteStrings.split(buffer).stream().map(ChangeBatch::decode).toList());
    }
}
