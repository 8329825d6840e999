package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.LiveRow;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.storeserver.state.ShardReplica.ChangePage;
import io.trimfan.storeserver.state.ShardReplica.ReadIndex;
import io.trimfan.storeserver.state.ShardReplica.Rows;
import io.trimfan.storeserver.state.ShardReplica.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reads of {@link io.trimfan.storeserver.state.ShardReplica}, on a database that stays open until {@link #close}. */
public final class ShardReader implements AutoCloseable {
    private final Database database;
    private final LogClock clock;
    private final boolean isImporting;
    private final MoveMark moveMark;

    ShardReader(Database database, LogClock clock, boolean isImporting, MoveMark moveMark) {
        this.moveMark = moveMark;
        this.database = database.retain();
        this.clock = clock;
        this.isImporting = isImporting;
    }

    /** Throws if the shard had an {@link ImportMark}, or a {@link MoveMark} that stops reads, when this reader was opened. */
    public void checkReadable() {
        moveMark.checkReads();
        checkImportFinished();
    }

    private void checkImportFinished() {
        if (isImporting) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "%s", NodeStatus.UNFINISHED_IMPORT_DETAIL);
        }
    }

    /**
     * Omits the groups that have expired by {@code readIndexMillis}, the shard's time at {@code readIndex}, or by the last entry's
     * time. After an outage, the first read indexes precede the first new entry.
     */
    public Rows readRows(Scope[] scopes, long[] ids, long maxBytes, ReadIndex readIndex, long readIndexMillis) {
        // A fetch without keys asks only for the index, which the importer needs.
        if (ids.length > 0) {
            checkReadable();
        }
        long timeMillis = Math.max(readIndexMillis, clock.timeMillis());
        byte[] @Nullable [] rows = new byte[ids.length][];
        long[] ttlMillis = {};
        byte[] @Nullable [] values = database.readEntities(
                IntStream.range(0, ids.length)
                        .mapToObj(index -> Keys.ofEntity(scopes[index], ids[index]))
                        .toList(),
                maxBytes);
        for (int index = 0; index < ids.length; index++) {
            LiveRow live = clock.rule().readRow(StoredEntity.decode(values[index]), timeMillis);
            rows[index] = live.row();
            if (live.ttlMillis() != StoredEntity.NEVER) {
                if (ttlMillis.length == 0) {
                    ttlMillis = new long[ids.length];
                    Arrays.fill(ttlMillis, StoredEntity.NEVER);
                }
                ttlMillis[index] = live.ttlMillis();
            }
        }
        return new Rows(readIndex, rows, ttlMillis);
    }

    public byte @Nullable [] readLayout(long layoutId) {
        return database.readValue(Keys.ofLayout(layoutId));
    }

    static List<byte[]> readLayouts(Database database) {
        try (Database.Cursor cursor = database.openCursor(Keys.LAYOUT_PREFIX, Keys.LAYOUT_PREFIX)) {
            return cursor.stream().map(Database.KeyValue::value).toList();
        }
    }

    /** Returns the IDs that follow a random key, wrapping around at the end of the scope. */
    public long[] sampleIds(Scope scope, int maxIdCount) {
        checkReadable();
        byte[] prefix = Keys.ofScope(scope);
        try (Database.Cursor tail = database.openCursor(
                        prefix, Keys.ofEntity(scope, ThreadLocalRandom.current().nextLong()));
                Database.Cursor head = database.openCursor(prefix, prefix)) {
            return Stream.concat(tail.stream(), head.stream())
                    .filter(entity -> StoredEntity.decode(entity.value()).hasRow())
                    .mapToLong(entity -> Keys.getLastLong(entity.key()))
                    .distinct()
                    .limit(maxIdCount)
                    .toArray();
        }
    }

    public MoveMark getMoveMark() {
        return moveMark;
    }

    /** Adds nothing to the row cache, which a move would fill with rows that nobody else reads. */
    public List<EntityChange> readEntities(List<EntityKey> keys, int maxBytes) {
        checkImportFinished();
        List<EntityChange> entities = new ArrayList<>();
        for (long byteCount = 0; entities.size() < keys.size() && byteCount < maxBytes; ) {
            EntityKey key = keys.get(entities.size());
            StoredEntity entity = StoredEntity.decode(database.readValue(Keys.ofEntity(key.scope(), key.id())));
            entities.add(EntityChange.ofImport(key.scope(), key.id(), entity));
            byteCount += entity.getByteCount();
        }
        return entities;
    }

    public long[] listIds(Scope scope, @Nullable Long lastId) {
        // A move lists its target. Any other client still has to read the rows.
        if (!moveMark.isUnfinishedTarget()) {
            moveMark.checkReads();
        }
        checkImportFinished();
        byte[] prefix = Keys.ofScope(scope);
        try (Database.Cursor cursor =
                database.openCursor(prefix, lastId == null ? prefix : Keys.ofEntity(scope, lastId))) {
            return cursor.stream()
                    .mapToLong(entity -> Keys.getLastLong(entity.key()))
                    .filter(id -> lastId == null || id != lastId)
                    .limit(IdPage.SIZE)
                    .toArray();
        }
    }

    public ChangePage readChanges(long afterIndex, int maxEntityCount, ReadIndex readIndex) {
        // Otherwise the feed would confirm the absences that a root has cached.
        checkReadable();
        return ChangeHistory.readPage(database, afterIndex, maxEntityCount, readIndex);
    }

    /** Returns a scan that may outlive this reader, and that runs {@code closeListener} once. */
    public Scan openScan(Runnable closeListener) {
        return new DatabaseScan(database, closeListener);
    }

    @Override
    public void close() {
        database.close();
    }
}
