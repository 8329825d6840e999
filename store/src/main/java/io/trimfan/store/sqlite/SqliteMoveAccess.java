package io.trimfan.store.sqlite;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.feed.ChangeListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A SQLite store as the source of a move. */
record SqliteMoveAccess(SqliteBackend backend) implements MoveAccess {
    private static final int PAGE_BYTES = 1 << 20;

    /** The first poll may create the feed's triggers, after which the second starts again. */
    private static final int MAX_START_POLL_COUNT = 4;

    @Override
    public int getShardCount() {
        return 1;
    }

    @Override
    public MoveMark readMark(int shard) {
        return backend.runOnNewConnection(SqliteConnection::readMoveMark);
    }

    @Override
    public boolean replaceMark(int shard, MoveMark expected, MoveMark next) {
        AtomicBoolean isReplaced = new AtomicBoolean();
        return backend.runOnNewConnection(connection -> {
            connection.runTransaction(() -> {
                isReplaced.set(connection.readMoveMark().equals(expected));
                if (isReplaced.get() && !next.equals(expected)) {
                    connection.writeMoveMark(next);
                }
            });
            return isReplaced.get();
        });
    }

    @Override
    public ChangeLog openChangeLog() {
        FeedLog log = new FeedLog(backend);
        for (int count = 0; count < MAX_START_POLL_COUNT; count++) {
            if (log.pollFeed(_ -> {})) {
                return log;
            }
        }
        log.close();
        throw new TrimfanException(Code.UNAVAILABLE, "cannot read the changes of the SQLite feature store");
    }

    @Override
    public IdPage listEntityIds(Scope scope, int shard, String cursor) {
        List<String> tables = List.of(SqliteConnection.getTable(scope), SqliteConnection.getMetadataTable(scope));
        return IdPage.ofOrderedIds(
                awaitResult(backend.submitQuery(connection -> connection.listIds(tables, IdPage.parseLastId(cursor)))));
    }

    @Override
    public List<StoredEntity> readEntities(List<EntityKey> keys) {
        return awaitResult(backend.submitQuery(connection -> {
            List<StoredEntity> entities = new ArrayList<>();
            for (long byteCount = 0; entities.size() < keys.size() && byteCount < PAGE_BYTES; ) {
                entities.add(connection.readEntity(keys.get(entities.size())));
                byteCount += entities.getLast().getByteCount();
            }
            return entities;
        }));
    }

    /** A poll that gives a proof has continued where the previous one ended. */
    private static final class FeedLog implements ChangeLog, ChangeListener {
        private final SqliteFeed feed;
        private Consumer<EntityKey> keyConsumer = _ -> {};
        private boolean hasProof;

        FeedLog(SqliteBackend backend) {
            feed = backend.createFeed(this);
        }

        boolean pollFeed(Consumer<EntityKey> consumer) {
            keyConsumer = consumer;
            hasProof = false;
            feed.poll();
            return hasProof;
        }

        @Override
        public boolean readChanges(Consumer<EntityKey> consumer) {
            return hasProof && pollFeed(consumer);
        }

        @Override
        public void onChanges(Scope scope, long[] ids) {
            EntityKey.listKeys(scope, ids).forEach(keyConsumer);
        }

        @Override
        public void onProof(int shard, long fromNanos, long toNanos) {
            hasProof = true;
        }

        @Override
        public void close() {
            feed.close();
        }
    }
}
