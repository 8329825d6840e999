package io.trimfan.bench.run;

import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.RolloutOutcome;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.TrimfanException;
import io.trimfan.registry.admin.RegisteredLeaf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records when the leaves have carried out each rollout event of one trial. Thread-safe. */
final class ConvergenceWatcher {
    // Responses cannot show this: roots avoid a leaf that is still loading its version.

    private static final Logger LOG = LoggerFactory.getLogger(ConvergenceWatcher.class);
    private static final double POLL_SECONDS = 0.5;

    private final Workload workload;
    private final Supplier<List<RegisteredLeaf>> leafSource;

    // Guarded by this.
    private final List<RolloutOutcome> outcomes = new ArrayList<>();
    private final Map<Integer, Integer> pendingIndexByModel = new HashMap<>();

    ConvergenceWatcher(Workload workload, Supplier<List<RegisteredLeaf>> leafSource) {
        this.workload = workload;
        this.leafSource = leafSource;
    }

    /** Watches {@code outcome} in place of its model's previous one. */
    synchronized void addRollout(RolloutOutcome outcome) {
        pendingIndexByModel.put(outcome.event().model(), outcomes.size());
        outcomes.add(outcome);
    }

    /** Returns when the traffic ends. */
    void pollDuringTraffic(TrialClock clock) {
        for (double second = POLL_SECONDS; clock.waitForSecond(second); ) {
            try {
                pollLeaves();
            } catch (TrimfanException e) {
                LOG.debug("Cannot list the leaves: {}", e.getMessage());
            }
            second = BenchClock.getSeconds() - clock.getOrigin() + POLL_SECONDS;
        }
    }

    void pollLeaves() {
        Map<Integer, Integer> indexByModel = copyPendingIndexes();
        if (!indexByModel.isEmpty()) {
            List<RegisteredLeaf> leaves = leafSource.get();
            indexByModel.forEach((model, index) -> checkRollout(model, index, leaves));
        }
    }

    synchronized List<RolloutOutcome> getOutcomes() {
        return List.copyOf(outcomes);
    }

    private synchronized Map<Integer, Integer> copyPendingIndexes() {
        return Map.copyOf(pendingIndexByModel);
    }

    private synchronized void checkRollout(int model, int index, List<RegisteredLeaf> leaves) {
        RolloutOutcome outcome = outcomes.get(index);
        List<String> partitions = workload.listPartitionNames(model);
        List<RegisteredLeaf> onlineLeaves = leaves.stream()
                .filter(leaf ->
                        leaf.isOnline() && partitions.contains(leaf.endpoint().partition()))
                .toList();
        if (!onlineLeaves.isEmpty()
                && onlineLeaves.stream()
                        .allMatch(leaf -> leaf.hasConverged(outcome.step().deployment()))
                && pendingIndexByModel.remove(model, index)) {
            outcomes.set(index, outcome.withConvergence(BenchClock.getSeconds()));
        }
    }
}
