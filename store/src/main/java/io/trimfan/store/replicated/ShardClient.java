package io.trimfan.store.replicated;

import io.trimfan.balance.HedgePolicy;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads one shard, and remembers which of its changes this process knows of. Thread-safe. */
final class ShardClient {
    private final int shard;
    private final NodeConnector connector;
    private final NodeConnectionPool pool;
    private final HedgePolicy hedgePolicy = HedgedRead.createPolicy();
    private final ChangeIndexes ownWrites = new ChangeIndexes();
    private final ChangeIndexes reportedChanges = new ChangeIndexes();

    ShardClient(int shard, NodeConnector connector, NodeConnectionPool pool) {
        this.shard = shard;
        this.connector = connector;
        this.pool = pool;
    }

    int getShard() {
        return shard;
    }

    /** Returns the changes that a fetch must include. */
    ChangeIndexes getOwnWrites() {
        return ownWrites;
    }

    /** Returns the changes that the feed will not report again. A fetch that lacks one says so, and does not wait for it. */
    ChangeIndexes getReportedChanges() {
        return reportedChanges;
    }

    /** Whether a replica may have restarted after {@code nanos}. */
    boolean hasConnectedSince(long nanos) {
        return pool.getLastHandshakeNanos() - nanos > 0;
    }

    <R extends Reply> CompletableFuture<R> submitRead(Request<R> request) {
        return connector.submitOperation(
                () -> new HedgedRead<>(pool, shard, hedgePolicy, connector.getScheduler(), request).start());
    }

    CompletableFuture<StoreBackend.EncodedRows> fetchRows(List<EntityKey> keys, boolean linearizable) {
        return fetchRows(keys, ownWrites.getMaxIndex(keys), linearizable);
    }

    CompletableFuture<IdPage> listIds(Scope scope, String cursor, long minIndex) {
        return submitRead(new Request.ListIds(minIndex, scope, IdPage.parseLastId(cursor)))
                .thenApply(reply -> IdPage.ofOrderedIds(
                        reply.keys().stream().mapToLong(EntityKey::id).toArray()));
    }

    CompletableFuture<StoreBackend.EncodedRows> fetchReportedRows(List<EntityKey> keys) {
        return fetchRows(keys, reportedChanges.getMaxIndex(keys), false);
    }

    private CompletableFuture<StoreBackend.EncodedRows> fetchRows(
            List<EntityKey> keys, long minIndex, boolean linearizable) {
        return submitRead(new Request.Fetch(minIndex, linearizable, keys))
                .thenApply(reply -> new StoreBackend.EncodedRows(
                        reply.rows(),
                        linearizable ? 0 : reply.ageNanos(),
                        reportedChanges.findChangedAfter(keys, reply.index()),
                        (index, _) -> reply.getRow(index)));
    }
}
