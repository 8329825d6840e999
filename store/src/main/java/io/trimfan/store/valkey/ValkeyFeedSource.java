package io.trimfan.store.valkey;

import com.google.common.net.HostAndPort;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSource;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Gives a change feed the state of a Valkey or Redis primary, and subscriptions to it. */
record ValkeyFeedSource(ValkeyNode node) implements FeedSource {
    @Override
    public List<Shard> getShards() {
        return Stream.of(node.getState())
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
        // The connection has no response timeout: after a pause of either side, it still has every message.
        return node.getConnector()
                .openConnection(address, Timeouts.WRITE)
                .thenCompose(connection -> TrackingSubscription.open(connection, sink));
    }

    /**
     * Takes two round trips. A server sends the keys that it changed after the replies of the same iteration of its event
     * loop, so only the second reply is certain to follow every key that the first one's offset includes.
     */
    static CompletableFuture<Position> fetchPosition(ValkeyConnection connection) {
        return connection
                .fetchReplicationInfo()
                .thenCompose(info -> connection
                        .getCommands()
                        .ping()
                        .thenApply(_ -> new Position(
                                connection.getRunId(),
                                info.getReplicationId(),
                                info.getOffset(),
                                info.isPrimary() ? createAllSlots() : new BitSet())));
    }

    static BitSet createAllSlots() {
        BitSet slots = new BitSet();
        slots.set(0, ChangeListener.SLOT_COUNT);
        return slots;
    }
}
