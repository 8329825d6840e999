package io.trimfan.bench.report;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.trimfan.bench.check.Outcome;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.monitor.Measurements;
import io.trimfan.bench.monitor.Measurements.LeafInterval;
import io.trimfan.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Compares the leaves' own counters with what the checker computed from the responses. */
final class LeafAudit {
    /*
     * A leaf's ratio divides by the required bytes of the requests first routed to it. Only the leaf knows which those
     * were, because a response names the replica that answered, which may have been a hedge. So the leaves' counters
     * divide a partition's required bytes among its replicas, and the checker's own total caps their sum. That
     * total has each request once, so a request that the client hedged or retried adds only to the bytes sent.
     */
    private static final double MIN_MEAN_REQUIRED_BYTES = 1000;

    private final Trial trial;
    private final Measurements measurements;
    private final Tally tally;
    private final ListMultimap<String, LeafInterval> intervalsByLeaf;

    LeafAudit(Observation observation, Tally tally) {
        this.trial = observation.trial();
        this.measurements = observation.measurements();
        this.tally = tally;
        intervalsByLeaf = Multimaps.index(measurements.leafIntervals(), LeafInterval::leafId);
    }

    /** Returns bytes sent over required bytes for each leaf that had traffic in steady state. */
    Map<String, Double> computeByteRatios(List<Interval> disturbances) {
        Multiset<Outcome.Kind> kinds = tally.outcomes().stream()
                .filter(Outcome::overlapsMeasurement)
                .map(Outcome::kind)
                .collect(ImmutableMultiset.toImmutableMultiset());
        int admittedCount = kinds.size() - kinds.count(Outcome.Kind.REFUSED);
        // A leaf may also have received requests that it did not answer, whose size the checker has not computed.
        double unansweredAllowance = (double) admittedCount / Math.max(1, kinds.count(Outcome.Kind.COMPLETE));
        ListMultimap<String, LeafInterval> intervalsByPartition = Multimaps.index(
                Iterables.filter(
                        measurements.leafIntervals(), interval -> isAfterWarmUp(interval) && !interval.moving()),
                LeafInterval::partition);
        Map<String, Double> ratioByLeaf = new TreeMap<>();
        for (int index = 0; index < trial.workload().partitionCount(); index++) {
            String partition = Workload.getPartitionName(index);
            long checkedBytes = tally.requiredBytesByPartition().getOrDefault(partition, 0L);
            if (checkedBytes <= MIN_MEAN_REQUIRED_BYTES * admittedCount) {
                continue;
            }
            List<LeafInterval> intervals = intervalsByPartition.get(partition);
            double overstatement = Math.max(
                    1, sumValues(intervals, LeafInterval::requiredBytes) / (checkedBytes * unansweredAllowance));
            String model = Workload.getModelName(trial.workload().getModelIndex(index));
            for (String leafId : Set.copyOf(Lists.transform(intervals, LeafInterval::leafId))) {
                List<LeafInterval> steady = selectSteadyIntervals(leafId, model, disturbances).stream()
                        .filter(interval -> interval.partition().equals(partition))
                        .toList();
                double requiredBytes = sumValues(steady, LeafInterval::requiredBytes) / overstatement;
                if (requiredBytes > 0) {
                    ratioByLeaf.merge(
                            leafId, sumValues(steady, LeafInterval::receivedBytes) / requiredBytes, Math::max);
                }
            }
        }
        return ratioByLeaf;
    }

    /** Returns the leaves to which responses attribute more scores than the leaves computed. */
    List<String> findLeavesWithUncountedScores() {
        return tally.scoreCountByLeaf().entrySet().stream()
                .filter(count -> !measurements.interruptedLeaves().contains(count.getKey()))
                .filter(count ->
                        count.getValue() > sumValues(intervalsByLeaf.get(count.getKey()), LeafInterval::scoreCount))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    private List<LeafInterval> selectSteadyIntervals(String leafId, String model, List<Interval> disturbances) {
        List<Interval> exclusions = new ArrayList<>(disturbances);
        // A move changes the leaf's model. Its intervals' required bytes may belong to either partition.
        intervalsByLeaf.get(leafId).stream()
                .filter(LeafInterval::moving)
                .map(interval -> new Interval("move", interval.start(), interval.end()))
                .forEach(move -> exclusions.add(move.extendBy(Trial.PROPAGATION_LIMIT_SECONDS)));
        String version = ModelGenerator.INITIAL_VERSION;
        for (RolloutStep step : trial.history().steps()) {
            if (step.deployment().model().equals(model)
                    && !step.deployment().selectVersion(leafId).equals(version)) {
                version = step.deployment().selectVersion(leafId);
                exclusions.add(step.lastAttempt().extendBy(Trial.PROPAGATION_LIMIT_SECONDS));
            }
        }
        return intervalsByLeaf.get(leafId).stream()
                .filter(this::isAfterWarmUp)
                .filter(interval -> exclusions.stream()
                        .noneMatch(exclusion -> exclusion.overlaps(interval.start(), interval.end())))
                .toList();
    }

    private boolean isAfterWarmUp(LeafInterval interval) {
        return interval.start() >= measurements.start();
    }

    private static double sumValues(List<LeafInterval> intervals, ToDoubleFunction<LeafInterval> counter) {
        return intervals.stream().mapToDouble(counter).sum();
    }
}
