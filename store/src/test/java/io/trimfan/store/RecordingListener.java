package io.trimfan.store;

import static org.awaitility.Awaitility.await;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.valkey.ValkeyServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records a change feed, and tells what it has proven about a candidate. */
public final class RecordingListener implements ChangeListener {
    private record ProvenInterval(int shard, long fromNanos, long toNanos) {}

    private final Map<Scope, Set<Long>> changedIds =
            Map.of(Scope.USER, new HashSet<>(), Scope.CANDIDATE, new HashSet<>());
    private final List<ProvenInterval> proofs = new ArrayList<>();
    private final List<RowTransition> transitions = new ArrayList<>();
    private final int shardCount;

    public RecordingListener(int shardCount) {
        this.shardCount = shardCount;
    }

    @Override
    public synchronized void onChanges(Scope scope, long[] ids) {
        for (long id : ids) {
            changedIds.get(scope).add(id);
        }
    }

    @Override
    public synchronized void onTransitions(Scope scope, List<RowTransition> newTransitions) {
        transitions.addAll(newTransitions);
        ChangeListener.super.onTransitions(scope, newTransitions);
    }

    public synchronized List<RowTransition> getTransitions() {
        return List.copyOf(transitions);
    }

    @Override
    public synchronized void onProof(int shard, long fromNanos, long toNanos) {
        proofs.add(new ProvenInterval(shard, fromNanos, toNanos));
    }

    public synchronized Set<Long> getChangedIds(Scope scope) {
        return Set.copyOf(changedIds.get(scope));
    }

    /** Waits for a proof of the candidate's shard that reaches the present, and returns a time that it covers. */
    public long awaitProof(long id) {
        long nowNanos = System.nanoTime();
        return await().atMost(ValkeyServer.TIMEOUT)
                .pollInterval(Duration.ofMillis(20))
                .until(() -> listProofs(id), all -> !all.isEmpty() && all.getLast().toNanos - nowNanos > 0)
                .getLast()
                .toNanos;
    }

    /** Whether the proofs for the candidate's shard leave no gap between the two times. */
    public boolean isCovered(long id, long fromNanos, long toNanos) {
        long reachedNanos = fromNanos;
        for (ProvenInterval proof : listProofs(id)) {
            if (proof.fromNanos <= reachedNanos) {
                reachedNanos = Math.max(reachedNanos, proof.toNanos);
            }
        }
        return reachedNanos >= toNanos;
    }

    public void awaitCoverage(long id, long fromNanos) {
        long nowNanos = System.nanoTime();
        await().atMost(ValkeyServer.TIMEOUT).until(() -> isCovered(id, fromNanos, nowNanos));
    }

    private synchronized List<ProvenInterval> listProofs(long id) {
        return proofs.stream()
                .filter(proof -> proof.shard == new EntityKey(Scope.CANDIDATE, id).computeShard(shardCount))
                .sorted(Comparator.comparingLong(ProvenInterval::toNanos))
                .toList();
    }
}
