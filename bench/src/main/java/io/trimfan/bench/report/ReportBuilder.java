package io.trimfan.bench.report;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.trimfan.bench.check.Outcome;
import io.trimfan.bench.check.Outcome.Kind;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.check.Violation;
import io.trimfan.bench.driver.Cause;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.monitor.ClusterMonitor;
import io.trimfan.bench.monitor.Measurements;
import io.trimfan.bench.monitor.Measurements.LeafInterval;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.launcher.NodeRole;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes a trial's figures, and decides whether it kept the promises. */
public final class ReportBuilder {
    public static final double COMPLETENESS_FLOOR = 0.999;

    private static final double MAX_LEAF_BYTE_RATIO = 1.1;
    private static final double RECOVERY_SECONDS = 2;
    private static final double MAX_HEALTHY_STOLEN_FRACTION = 0.1;
    private static final int WINDOW_SECONDS = 10;

    private final Observation observation;
    private final Trial trial;
    private final Measurements measurements;
    private final Tally tally;
    private final List<Outcome> outcomes;
    private final long measuredResponseCount;
    private final List<String> violations = new ArrayList<>();

    private ReportBuilder(Observation observation, Tally tally) {
        this.observation = observation;
        this.trial = observation.trial();
        this.measurements = observation.measurements();
        this.tally = tally;
        outcomes = tally.outcomes().stream()
                .filter(outcome -> outcome.scheduledAt() >= 0)
                .toList();
        measuredResponseCount = tally.outcomes().stream()
                .filter(outcome ->
                        outcome.kind().hasResponse() && trial.origin() + outcome.scheduledAt() >= measurements.start())
                .count();
    }

    /** {@code trimming} is false if the roots were told to send everything, which waives the limit on bytes. */
    public static Report buildReport(Observation observation, Tally tally, boolean trimming) {
        return new ReportBuilder(observation, tally).build(trimming);
    }

    private Report build(boolean trimming) {
        violations.addAll(tally.describeViolations());
        violations.addAll(observation.errors());
        List<Interval> exclusions = addOverloadAndRecovery(trial.outages());
        List<Outcome> floorOutcomes = outcomes.stream()
                .filter(outcome -> !overlapsAny(outcome, exclusions))
                .toList();
        double floorCompleteFraction = checkCompleteness(floorOutcomes);
        checkOverloadLatency();
        double rollbackSeconds = checkRollbacks();
        RolloutAudit rolloutAudit = new RolloutAudit(observation, tally);
        List<Report.Rollout> rollouts = rolloutAudit.checkRollouts(violations::add);
        List<Report.Second> timeline = buildTimeline();
        Report.ByteCounts bytes = checkLeaves(trimming);
        Map<String, Long> rootCounters = RootFigures.extractCounters(measurements);
        checkResidentFetchFailures(rootCounters);
        return new Report(
                trial.workload().name(),
                observation.featureStore(),
                new Report.Setup(
                        Instant.ofEpochSecond((long) trial.origin()),
                        Report.roundFigure(trial.workload().traffic().getDurationSeconds()),
                        trial.workload().traffic().deadlineMillis(),
                        observation.rootCount(),
                        trial.workload().partitionCount(),
                        (int) measurements.leafIntervals().stream()
                                .map(LeafInterval::leafId)
                                .distinct()
                                .count()),
                observation.startup(),
                violations.isEmpty(),
                violations,
                outcomes.size(),
                computeCompleteFraction(outcomes),
                floorCompleteFraction,
                findWorstWindow(floorOutcomes),
                tally.scoreCountByLeaf().values().stream()
                        .mapToLong(Long::longValue)
                        .sum(),
                tally.countViolations(Violation.WRONG_SCORE),
                tally.countViolations(Violation.SILENT_PARTIAL),
                tally.countViolations(Violation.STALE_ROW),
                Report.roundFigure(tally.rowAges().values().stream().reduce(0.0, Math::max)),
                Report.roundFigure(tally.rowAges().getOrDefault(Tally.Period.STEADY, 0.0)),
                tally.countViolations(Violation.WRONG_VERSION),
                tally.countViolations(Violation.UNJUSTIFIED_UNSCORED),
                countOutcomes(outcomes, Kind.LATE) + countOutcomes(outcomes, Kind.TIMED_OUT),
                countOutcomes(outcomes, Kind.REFUSED),
                countOutcomes(outcomes, Kind.FAILED),
                RootFigures.countRejections(measurements, "SIGNATURE_MISMATCH"),
                RootFigures.countRejections(measurements, "ROWS_UNAVAILABLE"),
                rollbackSeconds,
                computeLatency(outcomes),
                timeline.stream().mapToDouble(Report.Second::p99Ms).max().orElse(0),
                Report.Latency.of(outcomes.stream()
                        .filter(outcome -> outcome.kind() == Kind.REFUSED)
                        .mapToDouble(Outcome::latencyMillis)),
                Report.Latency.of(outcomes.stream().mapToDouble(Outcome::sendDelayMillis)),
                bytes,
                RootFigures.computeResidentReplyFraction(rootCounters),
                computeStoreRowsPerCandidate(rootCounters),
                computeCpuMillis(),
                TimeProfile.buildProfile(
                        observation,
                        tally.stages(),
                        outcomes.stream()
                                        .filter(outcome -> outcome.kind().hasResponse())
                                        .count()
                                / trial.workload().traffic().getDurationSeconds()),
                Maps.toMap(
                        Lists.transform(List.of(Cause.values()), Cause::toString),
                        cause -> tally.causes().getOrDefault(cause, 0L)),
                tally.slowLeaves(),
                tally.drivers(),
                summarizeHealthyDrivers(),
                tally.failureStatuses(),
                tally.missingReasons(),
                tally.unscoredReasons(),
                tally.clientCounters(),
                rootCounters,
                RootFigures.extractStages(measurements),
                rolloutAudit.countResults(),
                rollouts,
                listMarkers(),
                observation.steals(),
                timeline,
                measurements.resources());
    }

    private void checkResidentFetchFailures(Map<String, Long> rootCounters) {
        long failureCount = tally.unscoredReasons().getOrDefault(Tally.RESIDENT_FETCH_FAILED, 0L);
        Double residentFraction = RootFigures.computeResidentReplyFraction(rootCounters);
        if (failureCount > 0 && residentFraction != null && residentFraction == 0) {
            violations.add(
                    "%d x FETCH_FAILED for a feature that the named revision has, expected none without resident frames"
                            .formatted(failureCount));
        }
    }

    /** Returns null if no driver with requests is known to be healthy. */
    private Report.@Nullable HealthyDrivers summarizeHealthyDrivers() {
        Set<String> healthyHosts = MachineTime.summarizeMachines(observation.hosts(), 0).stream()
                .filter(machine -> machine.stolen() < MAX_HEALTHY_STOLEN_FRACTION)
                .map(MachineTime::name)
                .collect(toSet());
        List<Tally.DriverCounts> drivers = tally.drivers().stream()
                .filter(driver -> healthyHosts.contains(driver.name()))
                .toList();
        long requestCount =
                drivers.stream().mapToLong(Tally.DriverCounts::requestCount).sum();
        long incompleteCount =
                drivers.stream().mapToLong(Tally.DriverCounts::incompleteCount).sum();
        return requestCount == 0
                ? null
                : new Report.HealthyDrivers(drivers.size(), requestCount, 1 - (double) incompleteCount / requestCount);
    }

    private Report.Window findWorstWindow(List<Outcome> counted) {
        int secondCount = (int) Math.ceil(trial.workload().traffic().getDurationSeconds());
        long[] requestCounts = new long[Math.max(secondCount, WINDOW_SECONDS) + 1];
        long[] completeCounts = new long[requestCounts.length];
        for (Outcome outcome : counted) {
            int index = Math.min((int) outcome.scheduledAt() + 1, requestCounts.length - 1);
            requestCounts[index]++;
            completeCounts[index] += outcome.kind() == Kind.COMPLETE ? 1 : 0;
        }
        Arrays.parallelPrefix(requestCounts, Long::sum);
        Arrays.parallelPrefix(completeCounts, Long::sum);
        Report.Window worst = new Report.Window(0, 1);
        for (int start = 0, end = WINDOW_SECONDS; end < requestCounts.length; start++, end++) {
            double fraction = (double) (completeCounts[end] - completeCounts[start])
                    / (requestCounts[end] - requestCounts[start]);
            if (fraction < worst.completeFraction()) {
                worst = new Report.Window(start, fraction);
            }
        }
        return worst;
    }

    private double checkCompleteness(List<Outcome> counted) {
        double fraction = computeCompleteFraction(counted);
        if (fraction < COMPLETENESS_FLOOR) {
            violations.add("%d of %d requests outside overload and outages were complete, expected at least 99.9%%"
                    .formatted(countOutcomes(counted, Kind.COMPLETE), counted.size()));
        } else if (tally.scoreCountByLeaf().isEmpty()) {
            violations.add("no response had a result to check");
        }
        return fraction;
    }

    /** Overload excuses a refusal or a listed gap, but no delay. */
    private void checkOverloadLatency() {
        List<Interval> overloads = addOverloadAndRecovery(List.of());
        List<Interval> outages = Lists.transform(trial.outages(), outage -> outage.extendBy(RECOVERY_SECONDS));
        double deadlineMillis = trial.workload().traffic().deadlineMillis();
        List<Outcome> counted = outcomes.stream()
                .filter(outcome -> overlapsAny(outcome, overloads) && !overlapsAny(outcome, outages))
                .toList();
        List<Outcome> late = counted.stream()
                .filter(outcome -> outcome.latencyMillis() > deadlineMillis)
                .toList();
        if (late.size() > (1 - COMPLETENESS_FLOOR) * counted.size()) {
            long driverCount = late.stream()
                    .filter(outcome -> outcome.latencyMillis() - outcome.sendDelayMillis() <= deadlineMillis)
                    .count();
            violations.add(
                    ("%d of %d requests under overload were neither answered nor refused within the deadline, expected at"
                                    + " most 0.1%%; %d of them only because the driver sent them late, which more cores for the driver prevent")
                            .formatted(late.size(), counted.size(), driverCount));
        }
    }

    private boolean overlapsAny(Outcome outcome, List<Interval> intervals) {
        double sentAt = trial.origin() + outcome.scheduledAt();
        double dueAt = sentAt + trial.workload().traffic().deadlineMillis() / 1000.0;
        return intervals.stream().anyMatch(interval -> interval.overlaps(sentAt, dueAt));
    }

    private double checkRollbacks() {
        double maxSeconds = 0;
        for (RolloutStep step : trial.history().steps()) {
            Interval command = step.lastAttempt();
            if (step.rollback() && command.start() >= trial.origin()) {
                double seconds = Math.max(
                        command.end() - command.start(),
                        tally.secondsByRollback().getOrDefault(command.description(), 0.0));
                if (seconds > Trial.PROPAGATION_LIMIT_SECONDS) {
                    violations.add("%s took %.1f s, expected at most 30".formatted(command.description(), seconds));
                }
                maxSeconds = Math.max(maxSeconds, seconds);
            }
        }
        return Report.roundFigure(maxSeconds);
    }

    private Report.ByteCounts checkLeaves(boolean trimming) {
        LeafAudit audit = new LeafAudit(observation, tally);
        if (measurements.leafIntervals().isEmpty()) {
            violations.add("no leaf's /metrics could be read, so its bytes and its scoring are unchecked");
        }
        List<String> uncounted = audit.findLeavesWithUncountedScores();
        if (!uncounted.isEmpty()) {
            violations.add("responses have more scores from %s than those leaves counted".formatted(uncounted));
        }
        Map<String, Double> ratioByLeaf = audit.computeByteRatios(addOverloadAndRecovery(trial.faults()));
        Map.Entry<String, Double> worst = ratioByLeaf.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElse(Map.entry("", 0.0));
        if (trimming && worst.getValue() > MAX_LEAF_BYTE_RATIO) {
            violations.add("leaf %s received %.3f times its required bytes in steady state, expected at most 1.1"
                    .formatted(worst.getKey(), worst.getValue()));
        }
        return new Report.ByteCounts(
                averageOverResponses(Outcome::unionBytes),
                averageOverResponses(Outcome::requiredBytes),
                Math.round(divideByResponseCount(measurements.getCounter(ClusterMonitor.LEAF_RECEIVED_BYTES))),
                computeWorstSecondBytes(),
                worst.getValue(),
                ratioByLeaf.size(),
                Math.round(measurements.loadedBytes()),
                Math.round(measurements.getCounter(ClusterMonitor.LEAF_LOADED_BYTES)));
    }

    private @Nullable Double computeStoreRowsPerCandidate(Map<String, Long> rootCounters) {
        Long rowCount = rootCounters.get("fetch_rows");
        Traffic.CountRange range = trial.workload().traffic().candidatesPerRequest();
        double meanCandidateCount = (range.min() + range.max()) / 2.0;
        return rowCount == null
                ? null
                : divideByResponseCount((rowCount + measurements.getCounter(ClusterMonitor.PUBLISHER_FETCHED_ROWS))
                        / meanCandidateCount);
    }

    /** Both terms are the roots' own, from the same scrapes, because a scrape is not aligned with a second. */
    private long computeWorstSecondBytes() {
        return Math.round(measurements.responseCountBySecond().entrySet().stream()
                .filter(count -> count.getValue() >= 1)
                .mapToDouble(
                        count -> measurements.sentBytesBySecond().getOrDefault(count.getKey(), 0.0) / count.getValue())
                .max()
                .orElse(0));
    }

    private Map<String, Double> computeCpuMillis() {
        // SQLite has no process: its CPU time is the roots'.
        double storeSeconds = observation.hosts().stream()
                .mapToDouble(host -> host.processSecondsByRole().getOrDefault("store", 0.0))
                .sum();
        Map<String, Double> millisByRole = new TreeMap<>(Map.of(
                NodeRole.FEATURE_STORE.toString(), Report.roundFigure(divideByResponseCount(storeSeconds * 1000))));
        measurements
                .cpuSecondsByRole()
                .forEach((role, seconds) ->
                        millisByRole.put(role, Report.roundFigure(divideByResponseCount(seconds * 1000))));
        return millisByRole;
    }

    private List<Report.Second> buildTimeline() {
        ListMultimap<Integer, Outcome> outcomesBySecond =
                Multimaps.index(outcomes, outcome -> (int) outcome.scheduledAt());
        List<Report.Second> timeline = new ArrayList<>();
        for (int second = 0; second < trial.workload().traffic().getDurationSeconds(); second++) {
            List<Outcome> scheduled = outcomesBySecond.get(second);
            Report.Latency latency = computeLatency(scheduled);
            timeline.add(new Report.Second(
                    second,
                    scheduled.size(),
                    countOutcomes(scheduled, Kind.COMPLETE),
                    countOutcomes(scheduled, Kind.REFUSED),
                    scheduled.stream().filter(ReportBuilder::isTimed).count(),
                    latency.p50(),
                    latency.p99(),
                    scheduled.stream().mapToLong(Outcome::requiredBytes).sum(),
                    Math.round(measurements.sentBytesBySecond().getOrDefault(second, 0.0))));
        }
        return timeline;
    }

    private List<Report.Marker> listMarkers() {
        List<Interval> intervals = new ArrayList<>(trial.listOverloadPhases());
        intervals.addAll(trial.faults());
        trial.history().steps().forEach(step -> intervals.add(step.lastAttempt()));
        for (Event event : trial.workload().events()) {
            if (event instanceof Event.ShiftPopularity(double atSeconds)) {
                intervals.add(new Interval("shift popularity", trial.origin() + atSeconds, trial.origin() + atSeconds));
            }
        }
        return intervals.stream()
                .filter(interval -> interval.start() >= measurements.start())
                .sorted(Comparator.comparingDouble(Interval::start))
                .map(interval -> new Report.Marker(
                        Report.roundFigure(interval.start() - trial.origin()),
                        Report.roundFigure(interval.end() - trial.origin()),
                        interval.description()))
                .toList();
    }

    private List<Interval> addOverloadAndRecovery(List<Interval> intervals) {
        return Stream.concat(intervals.stream(), trial.listOverloadPhases().stream())
                .map(interval -> interval.extendBy(RECOVERY_SECONDS))
                .toList();
    }

    private long averageOverResponses(ToLongFunction<Outcome> value) {
        return Math.round(outcomes.stream()
                .filter(outcome -> outcome.kind().hasResponse())
                .mapToLong(value)
                .average()
                .orElse(0));
    }

    /** Divides one of the monitor's totals by the responses in the period that it covers. */
    private double divideByResponseCount(double total) {
        return measuredResponseCount == 0 ? 0 : total / measuredResponseCount;
    }

    // Refusals and connection failures are quick, and would improve the percentiles.
    private static boolean isTimed(Outcome outcome) {
        return outcome.kind() != Kind.REFUSED && outcome.kind() != Kind.FAILED;
    }

    private static Report.Latency computeLatency(List<Outcome> outcomes) {
        return Report.Latency.of(
                outcomes.stream().filter(ReportBuilder::isTimed).mapToDouble(Outcome::latencyMillis));
    }

    private static double computeCompleteFraction(List<Outcome> outcomes) {
        return outcomes.isEmpty() ? 1 : (double) countOutcomes(outcomes, Kind.COMPLETE) / outcomes.size();
    }

    private static long countOutcomes(List<Outcome> outcomes, Kind kind) {
        return outcomes.stream().filter(outcome -> outcome.kind() == kind).count();
    }
}
