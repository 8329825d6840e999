package io.trimfan.store.valkey;

import com.google.common.net.HostAndPort;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.backend.StoreUri.FeedKind;
import io.trimfan.store.feed.FeedSource;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives a change feed the shards of a Valkey or Redis store, and subscriptions of one kind. */
record ValkeyFeedSource(ValkeyTopology topology, FeedKind kind) implements FeedSource {
    @Override
    public List<Shard> getShards() {
        return topology.getShardStates().stream()
                .map(state -> new Shard(
                        state.primary(),
                        state.replicas(),
                        state.slots(),
                        state.status() == Status.PROVEN
                                ? new Authority(state.runId(), state.generation(), state.provenNanos())
                                : null))
                .toList();
    }

    @Override
    public CompletableFuture<Subscription> subscribe(HostAndPort address, Sink sink) {
        return kind == FeedKind.LOG
                ? LogSubscription.open(this, address, sink)
                : openConnection(address).thenCompose(connection -> TrackingSubscription.open(connection, sink));
    }

    /** The connection has no response timeout: after a pause of either side, it still has every message. */
    CompletableFuture<ValkeyConnection> openConnection(HostAndPort address) {
        return topology.getConnector().openConnection(address, Timeouts.WRITE);
    }

    /**
     * Takes two round trips. A server sends the keys that it changed after the replies of the same iteration of its event
     * loop, so only the second reply is certain to follow every key that the first one's offset includes.
     */
    static CompletableFuture<Position> fetchPosition(ValkeyConnection connection) {
        return connection
                .fetchReplicationInfo()
                .thenCompose(info -> fetchStableSlots(connection, info)
                        .thenApply(slots ->
                                new Position(connection.getRunId(), info.getReplicationId(), info.getOffset(), slots)));
    }

    private static CompletableFuture<BitSet> fetchStableSlots(ValkeyConnection connection, ServerInfo info) {
        if (!info.isPrimary() || !connection.getInitialInfo().isCluster()) {
            return connection
                    .getCommands()
                    .ping()
                    .thenApply(_ -> info.isPrimary() ? ValkeyTopology.createAllSlots() : new BitSet())
                    .toCompletableFuture();
        }
        return connection.fetchView().thenApply(view -> {
            BitSet slots = (BitSet) view.getSelf().slots().clone();
            slots.andNot(view.getSelf().migratingSlots());
            return slots;
        });
    }
}
