package io.trimfan.storeserver.state;

import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.storeserver.state.ShardReplica.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A scan with one cursor, which sees the applied state and then the entities, because their keys sort that way. */
final class DatabaseScan implements Scan {
    private final Database.Cursor cursor;
    private final Runnable closeListener;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final long index;
    private final List<byte[]> layouts;

    DatabaseScan(Database database, Runnable closeListener) {
        this.closeListener = closeListener;
        cursor = database.getPartialEntryLock()
                .runBetweenEntries(() -> database.openCursor(new byte[0], Keys.APPLIED_STATE));
        try {
            Database.KeyValue state = cursor.readNext();
            index = AppliedState.decode(state == null ? null : state.value()).index();
            // Layouts are never deleted, so a later read has all that the entities use.
            layouts = ShardReader.readLayouts(database);
        } catch (RuntimeException e) {
            cursor.close();
            throw e;
        }
    }

    @Override
    public long getIndex() {
        return index;
    }

    @Override
    public List<byte[]> readLayouts() {
        return layouts;
    }

    @Override
    public List<EntityChange> readEntities(int maxBytes) {
        List<EntityChange> entities = new ArrayList<>();
        long byteCount = 0;
        while (byteCount <= maxBytes) {
            Database.KeyValue next = cursor.readNext();
            if (next == null || !Keys.hasPrefix(next.key(), Keys.ENTITY_PREFIX)) {
                break;
            }
            entities.add(EntityChange.ofImport(
                    Keys.getScope(next.key()), Keys.getLastLong(next.key()), StoredEntity.decode(next.value())));
            byteCount += ChangeBatch.getEncodedSize(entities.getLast());
        }
        return entities;
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            cursor.close();
            closeListener.run();
        }
    }
}
