package io.trimfan.store.valkey;

import io.trimfan.store.backend.ShardState;
import io.trimfan.store.feed.FeedSource;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives a change feed the state of a Valkey or Redis primary, and subscriptions to it. */
record ValkeyFeedSource(ValkeyNode node) implements FeedSource {
    @Override
    public @Nullable Authority findAuthority() {
        ShardState state = node.getState();
        return state.status() == ShardState.Status.PROVEN
                ? new Authority(
                        state.runId(),
                        state.generation(),
                        state.provenNanos() - node.getMonitor().getUnconfirmedNanos(state.provenNanos()))
                : null;
    }

    @Override
    public CompletableFuture<Subscription> subscribe(Sink sink) {
        // The connection has no response timeout: after a pause of either side, it still has every message.
        return node.getConnector()
                .openConnection(node.getAddress(), Timeouts.WRITE)
                .thenCompose(connection -> TrackingSubscription.open(connection, sink));
    }
}
