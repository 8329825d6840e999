package io.trimfan.storeserver.state;

import com.google.common.primitives.Bytes;
import io.trimfan.core.change.EncodedTransitions;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.storeserver.state.ShardReplica.ChangePage;
import io.trimfan.storeserver.state.ShardReplica.ReadIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The entities that each recent log entry changed. It is part of the database, so it outlasts the log and arrives
 * with a snapshot. An entry's value is the uint8 format version and a list of {@link RowTransition}s. Version 1 had no
 * version byte, and uint8 scope, int64 ID and int64 revision for each entity.
 */
final class ChangeHistory {
    /** 100 s of changes at 20,000 per second. A root caches no row for longer than 30 s without a proof. */
    static final int DEFAULT_MAX_ENTITY_COUNT = 2_000_000;

    /** No scope has this code. */
    private static final byte VERSION = 2;
    /** An entity's size in version 1, which {@link AppliedState#historyBytes} counts for either version. */
    private static final int ENTITY_BYTES = 17;

    private ChangeHistory() {}

    /** Records the changes of {@code entry}, drops the oldest beyond {@code maxEntityCount}, and returns the new state. */
    static AppliedState appendEntry(
            Database database,
            Transaction transaction,
            AppliedState state,
            TermIndex entry,
            List<RowTransition> entities,
            int maxEntityCount) {
        if (!entities.isEmpty()) {
            transaction.writeValue(
                    Keys.ofHistory(entry.getIndex()),
                    Bytes.concat(new byte[] {VERSION}, RowTransition.encodeAll(entities)));
        }
        long maxBytes = (long) maxEntityCount * ENTITY_BYTES;
        long byteCount = state.historyBytes() + (long) entities.size() * ENTITY_BYTES;
        long afterIndex = state.historyAfterIndex();
        if (byteCount > maxBytes) {
            try (Database.Cursor cursor = database.openCursor(Keys.HISTORY_PREFIX, Keys.ofHistory(afterIndex + 1))) {
                for (var oldest = cursor.readNext();
                        oldest != null && byteCount > maxBytes;
                        oldest = cursor.readNext()) {
                    transaction.deleteKey(oldest.key());
                    byteCount -= (long) countEntities(oldest.value()) * ENTITY_BYTES;
                    afterIndex = Keys.getLastLong(oldest.key());
                }
            }
        }
        return new AppliedState(entry.getTerm(), entry.getIndex(), afterIndex, byteCount);
    }

    /** Returns changes after {@code afterIndex}, up to the index of {@code readIndex}. */
    static ChangePage readPage(Database database, long afterIndex, int maxEntityCount, ReadIndex readIndex) {
        if (afterIndex >= readIndex.index()) {
            return new ChangePage(
                    false, EncodedTransitions.EMPTY, afterIndex, afterIndex == readIndex.index() ? readIndex : null);
        }
        List<ByteBuffer> lists = new ArrayList<>();
        int entityCount = 0;
        try (Database.Cursor cursor = database.openCursor(Keys.HISTORY_PREFIX, Keys.ofHistory(afterIndex + 1))) {
            // Read after the cursor is opened, so that whatever the cursor lacks is known to be dropped.
            if (afterIndex
                    < AppliedState.decode(database.readValue(Keys.APPLIED_STATE))
                            .historyAfterIndex()) {
                return new ChangePage(true, EncodedTransitions.EMPTY, readIndex.index(), readIndex);
            }
            for (var entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
                long index = Keys.getLastLong(entry.key());
                if (index > readIndex.index()) {
                    break;
                }
                lists.add(viewTransitions(entry.value()));
                entityCount += countEntities(entry.value());
                if (entityCount >= maxEntityCount && index < readIndex.index()) {
                    return new ChangePage(false, EncodedTransitions.joinLists(lists), index, null);
                }
            }
        }
        return new ChangePage(false, EncodedTransitions.joinLists(lists), readIndex.index(), readIndex);
    }

    private static int countEntities(byte[] value) {
        return value[0] == VERSION
                ? RowTransition.readCount(ByteBuffer.wrap(value).position(1))
                : value.length / ENTITY_BYTES;
    }

    private static ByteBuffer viewTransitions(byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        if (value[0] == VERSION) {
            return buffer.position(1);
        }
        List<RowTransition> entities = new ArrayList<>();
        for (int offset = 0; offset < value.length; offset += ENTITY_BYTES) {
            entities.add(RowTransition.ofUnspecified(
                    new EntityKey(Keys.decodeScope(value[offset]), buffer.getLong(offset + 1))));
        }
        return ByteBuffer.wrap(RowTransition.encodeAll(entities));
    }
}
