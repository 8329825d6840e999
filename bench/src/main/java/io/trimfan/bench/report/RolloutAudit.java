package io.trimfan.bench.report;

import static io.trimfan.bench.check.VersionTickCounts.TICKS_PER_SECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.check.VersionTickCounts;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutOutcome;
import io.trimfan.bench.history.Trial;
import io.trimfan.core.deployment.Canary;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Checks that the timed traffic really exercised each rollout. */
final class RolloutAudit {
    private static final double MIN_CANARY_SECONDS = 10;

    /** A short schedule must leave leaves this long to load a version. */
    private static final double LOADING_SECONDS = 5;

    private static final double MIN_CANARY_SHARE = 0.25;

    /** A period with fewer results of a model may lack its canary by chance. */
    private static final int MIN_RESULTS_FOR_GAP = 100;

    private final Trial trial;
    private final List<RolloutOutcome> outcomes;
    private final Tally tally;

    RolloutAudit(Observation observation, Tally tally) {
        this.trial = observation.trial();
        this.outcomes = observation.rollouts();
        this.tally = tally;
    }

    /** Returns the figures of each rollout event, and passes each failed check to {@code violations}. */
    List<Report.Rollout> checkRollouts(Consumer<String> violations) {
        return outcomes.stream()
                .sorted(Comparator.comparingDouble(outcome -> outcome.step().firstAttemptAt()))
                .map(outcome -> checkRollout(outcome, violations))
                .toList();
    }

    /** Returns the number of partition results by model and version. */
    Map<String, Map<String, Long>> countResults() {
        Map<String, Map<String, Long>> counts = new TreeMap<>();
        tally.countsByModelAndVersion()
                .forEach((model, countsByVersion) -> counts.put(
                        model,
                        new TreeMap<>(Maps.transformValues(
                                countsByVersion, version -> version.countResults(0, Integer.MAX_VALUE)))));
        return counts;
    }

    private Report.Rollout checkRollout(RolloutOutcome outcome, Consumer<String> violations) {
        Interval command = outcome.step().lastAttempt();
        double availableSeconds = computeAvailableSeconds(outcome);
        Canary canary = outcome.step().deployment().canary();
        Double convergedAt = outcome.convergedAt();
        Double scoringSeconds = null;
        if (canary != null) {
            scoringSeconds = computeScoringSeconds(outcome, canary.version());
            double requiredSeconds = Math.min(
                    MIN_CANARY_SECONDS,
                    Math.max(availableSeconds - LOADING_SECONDS, availableSeconds * MIN_CANARY_SHARE));
            if (scoringSeconds < requiredSeconds) {
                violations.accept("%s scored for %.1f s of the timed traffic, expected at least %.1f s"
                        .formatted(command.description(), scoringSeconds, requiredSeconds));
            }
        } else if (convergedAt == null && availableSeconds >= LOADING_SECONDS) {
            violations.accept("%s did not converge within its %.1f s of the timed traffic"
                    .formatted(command.description(), availableSeconds));
        }
        return new Report.Rollout(
                command.description(),
                Report.roundFigure(command.start() - trial.origin()),
                convergedAt == null ? null : Report.roundFigure(convergedAt - command.start()),
                scoringSeconds);
    }

    /** Returns the time that the schedule leaves until the model's next event, without faults and a canary's backfill. */
    private double computeAvailableSeconds(RolloutOutcome outcome) {
        double start = outcome.event().atSeconds() + outcome.backfillSeconds();
        double end = findNextOutcome(outcome)
                .map(next -> next.event().atSeconds())
                .orElse(trial.workload().traffic().getDurationSeconds());
        RangeSet<Double> available = TreeRangeSet.create(List.of(Range.closedOpen(start, Math.max(start, end))));
        trial.faults()
                .forEach(fault -> available.remove(
                        Range.closedOpen(fault.start() - trial.origin(), fault.end() - trial.origin())));
        return available.asRanges().stream()
                .mapToDouble(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }

    /** Returns the time from the canary's first result to its last one as a canary, less the gaps in which only other versions scored. */
    private double computeScoringSeconds(RolloutOutcome outcome, String version) {
        Map<String, VersionTickCounts> countsByVersion = tally.countsByModelAndVersion()
                .getOrDefault(outcome.step().deployment().model(), Map.of());
        VersionTickCounts canary = countsByVersion.getOrDefault(version, VersionTickCounts.createEmpty());
        int endTick = findNextOutcome(outcome)
                .map(next -> (int) ((next.step().firstAttemptAt() - trial.origin()) * TICKS_PER_SECOND))
                .orElse(Integer.MAX_VALUE);
        int tickCount = 0;
        Integer previousTick = null;
        for (int tick : canary.countByTick().headMap(endTick).keySet()) {
            boolean followsGap = previousTick == null || isGap(countsByVersion.values(), previousTick + 1, tick);
            tickCount += followsGap ? 1 : tick - requireNonNull(previousTick);
            previousTick = tick;
        }
        return (double) tickCount / TICKS_PER_SECOND;
    }

    private static boolean isGap(Collection<VersionTickCounts> versions, int startTick, int endTick) {
        return endTick - startTick >= TICKS_PER_SECOND
                && versions.stream()
                                .mapToLong(version -> version.countResults(startTick, endTick))
                                .sum()
                        >= MIN_RESULTS_FOR_GAP;
    }

    private Optional<RolloutOutcome> findNextOutcome(RolloutOutcome outcome) {
        return outcomes.stream()
                .skip(outcomes.indexOf(outcome) + 1L)
                .filter(later -> later.event().model() == outcome.event().model())
                .findFirst();
    }
}
