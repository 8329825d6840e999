package io.trimfan.bench.run;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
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
import java.util.TreeMap;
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
    private final SetMultimap<Integer, String> switchingLeavesByIndex = HashMultimap.create();
    private final Map<String, Double> maxSecondsByLeaf = new TreeMap<>();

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

    /** Returns the longest time from a command to its convergence, for each leaf that was seen switching. */
    synchronized Map<String, Double> getSecondsByLeaf() {
        return Map.copyOf(maxSecondsByLeaf);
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
        for (RegisteredLeaf leaf : onlineLeaves) {
            if (!leaf.hasConverged(outcome.step().deployment())) {
                switchingLeavesByIndex.put(index, leaf.getLeafId());
            } else if (switchingLeavesByIndex.remove(index, leaf.getLeafId())) {
                double seconds =
                        BenchClock.getSeconds() - outcome.step().lastAttempt().start();
                maxSecondsByLeaf.merge(leaf.getLeafId(), seconds, Math::max);
            }
        }
        if (!onlineLeaves.isEmpty()
                && onlineLeaves.stream()
                        .allMatch(leaf -> leaf.hasConverged(outcome.step().deployment()))
                && pendingIndexByModel.remove(model, index)) {
            outcomes.set(index, outcome.withConvergence(BenchClock.getSeconds()));
        }
    }
}
