package io.trimfan.storeserver.state;

import java.nio.ByteBuffer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * How far a database has applied the log. It is written atomically with each entry's changes.
 *
 * @param historyAfterIndex the change history is complete for the entries after this index
 * @param historyBytes the size of that history
 */
record AppliedState(long term, long index, long historyAfterIndex, long historyBytes) {
    static AppliedState decode(byte @Nullable [] bytes) {
        if (bytes == null) {
            return new AppliedState(0, -1, -1, 0);
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new AppliedState(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
    }

    byte[] encode() {
        return ByteBuffer.allocate(4 * Long.BYTES)
                .putLong(term)
                .putLong(index)
                .putLong(historyAfterIndex)
                .putLong(historyBytes)
                .array();
    }

    TermIndex toTermIndex() {
        return TermIndex.valueOf(term, index);
    }
}
