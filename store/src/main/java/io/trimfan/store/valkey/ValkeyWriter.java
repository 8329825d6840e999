package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.hasElapsed;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Scope;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend.Commit;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.PendingChange.Stage;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Routes the changes of one lane to their primaries, and repeats those that no server has run. Not thread-safe. */
final class ValkeyWriter {
    /** Covers a failover of the servers that {@code trimfan store} runs. */
    private static final Duration CLUSTER_RETRY_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration STANDALONE_RETRY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private record Entity(Scope scope, long id) {}

    private record Route(ValkeyNode node, boolean asking) {}

    private final ShardCommit.Context context;
    private final ValkeyTopology topology;
    private boolean lastCommitFoundRows;

    ValkeyWriter(ShardCommit.Context context) {
        this.context = context;
        topology = context.topology();
    }

    /** Blocks until every electable copy has {@code changes}. */
    Commit applyChanges(List<RowChange> changes) {
        List<PendingChange> allChanges =
                changes.stream().map(PendingChange::new).toList();
        List<CompletableFuture<?>> syncs = new ArrayList<>();
        Duration retryTimeout = topology.isCluster() ? CLUSTER_RETRY_TIMEOUT : STANDALONE_RETRY_TIMEOUT;
        long firstFailureNanos = 0;
        List<PendingChange> unfinished = allChanges;
        for (int attemptCount = 1; !unfinished.isEmpty(); attemptCount++) {
            TrimfanException failure = runAttempt(unfinished, attemptCount > 1, syncs);
            unfinished = unfinished.stream()
                    .filter(pending -> pending.stage != Stage.REPLICATED)
                    .toList();
            if (attemptCount == 1) {
                firstFailureNanos = System.nanoTime();
            } else if (!unfinished.isEmpty()) {
                if (hasElapsed(firstFailureNanos, retryTimeout)) {
                    throw failure != null
                            ? failure
                            : new TrimfanException(
                                    Code.UNAVAILABLE,
                                    "no primary of the feature store accepts a write; if 'trimfan admin move-store-slots'"
                                            + " was interrupted, run it again");
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
        BitSet existed = new BitSet();
        for (int index = 0; index < allChanges.size(); index++) {
            existed.set(index, allChanges.get(index).existed);
        }
        lastCommitFoundRows = !existed.isEmpty();
        return new Commit(existed, StoreFutures.combineAll(syncs.stream()));
    }

    /** Returns a failure that left its changes as they were, and throws any other. */
    private @Nullable TrimfanException runAttempt(
            List<PendingChange> changes, boolean isRetry, List<CompletableFuture<?>> syncs) {
        TrimfanException failure = null;
        Map<Route, List<PendingChange>> changesByRoute = new LinkedHashMap<>();
        Map<Entity, Route> routesByEntity = new HashMap<>();
        Map<Integer, Route> routesBySlot = new HashMap<>();
        try {
            for (PendingChange pending : changes) {
                RowChange change = pending.change;
                // The unapplied changes of one entity take one route, which keeps them in order.
                Route route = isRetry && pending.stage == Stage.UNAPPLIED
                        ? routesByEntity.computeIfAbsent(
                                new Entity(change.scope(), change.id()), _ -> findRoute(pending, routesBySlot))
                        : findRoute(pending, routesBySlot);
                changesByRoute.computeIfAbsent(route, _ -> new ArrayList<>()).add(pending);
            }
        } catch (TrimfanException e) {
            return e;
        } finally {
            changes.forEach(pending -> pending.rejection = null);
        }
        for (var entry : changesByRoute.entrySet()) {
            ShardCommit commit;
            try {
                commit = ShardCommit.prepare(context, entry.getKey().node, entry.getValue());
            } catch (TrimfanException e) {
                if (e.getCode() != Code.UNAVAILABLE) {
                    throw e;
                }
                entry.getKey().node.invalidateView();
                failure = e;
                continue;
            }
            syncs.add(commit.run(entry.getKey().asking, !lastCommitFoundRows));
        }
        return failure;
    }

    private Route findRoute(PendingChange pending, Map<Integer, Route> routesBySlot) {
        if (pending.successorId != null) {
            return new Route(findSuccessor(pending.successorId), false);
        }
        Rejection rejection = pending.rejection;
        if (rejection != null && rejection.target() != null) {
            return new Route(topology.getNode(rejection.target()), rejection.asking());
        }
        RowChange change = pending.change;
        // The topology may change during this attempt, and one entity must not get two routes.
        return routesBySlot.computeIfAbsent(
                topology.isCluster() ? ValkeyKeys.getSlot(change.scope(), change.id()) : 0, slot -> {
                    Shard shard = topology.findShard(slot);
                    if (shard == null) {
                        throw ValkeyTopology.createUnroutableError(slot);
                    }
                    return new Route(shard.primary(), false);
                });
    }

    private ValkeyNode findSuccessor(String replicationId) {
        for (Shard shard : topology.getShards()) {
            ServerInfo info = shard.primary().getMonitor().getLatestProof().info();
            if (info != null && info.isPrimary() && info.getReplicationId().equals(replicationId)) {
                return shard.primary();
            }
        }
        throw new TrimfanException(Code.UNAVAILABLE, "the feature store's new primary does not answer");
    }
}
