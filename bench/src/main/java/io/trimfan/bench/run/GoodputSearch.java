package io.trimfan.bench.run;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.report.Report;
import io.trimfan.bench.report.ReportBuilder;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the highest rate at which 99.9% of responses are complete inside the deadline. Short probes bracket and bisect
 * the rate; only a long confirmation counts as the result, and each one that fails lowers the rate.
 */
public final class GoodputSearch {
    public static final int CONFIRMATION_REQUEST_COUNT = 60_000;

    private static final double GROWTH_FACTOR = 2;
    // Four bisections of a factor of 2.
    private static final double RESOLUTION = 1.045;
    private static final double MIN_RATE = 1;
    private static final double PROBE_SECONDS = 6;
    private static final double REWARM_SECONDS = 2;
    // One stall fails a short probe at a rate that a long run would pass, so such a probe is repeated once.
    private static final double MARGINAL_COMPLETE_FRACTION = 0.97;

    /** One probe or confirmation. */
    public record Step(boolean confirmation, double rate, long requestCount, double completeFraction, double p99Ms) {}

    /**
     * The search's outcome.
     *
     * @param goodput in requests per second; 0 if no rate was confirmed or an answer was wrong
     * @param report of the last trial
     */
    public record Result(
            double goodput,
            List<Step> goodputSteps,
            @JsonUnwrapped Report report) {}

    private final Workload workload;
    private final int confirmationRequestCount;
    private final Trials trials;
    private final Consumer<String> progressListener;
    private final List<Step> steps = new ArrayList<>();

    /** Every trial has the workload's feature updates and rollouts, the latter scaled to its duration. */
    public GoodputSearch(
            Workload workload, int confirmationRequestCount, Trials trials, Consumer<String> progressListener) {
        this.workload = selectRepeatableEvents(workload);
        this.confirmationRequestCount = confirmationRequestCount;
        this.trials = trials;
        this.progressListener = progressListener;
    }

    /** Keeps only the steal events and the rollouts, the latter without backfills, which would enlarge the rows with every trial. */
    public static Workload selectRepeatableEvents(Workload workload) {
        List<Event> events = workload.events().stream()
                .filter(event -> event instanceof Event.Rollout || event instanceof Event.Steal)
                .map(event -> event instanceof Event.Canary canary
                        ? new Event.Canary(
                                canary.atSeconds(),
                                canary.model(),
                                canary.percent(),
                                canary.addedFeatureCount(),
                                canary.removedFeatureCount(),
                                false)
                        : event)
                .toList();
        return workload.withSchedule(workload.traffic(), events);
    }

    /** Searches from the rate of the workload's first phase. */
    public Result findGoodput() {
        double passingRate = 0;
        double failingRate = Double.POSITIVE_INFINITY;
        double rate = Math.max(MIN_RATE, workload.traffic().phases().getFirst().requestsPerSecond());
        while (failingRate > passingRate * RESOLUTION) {
            Report report = runProbe(rate);
            if (hasWrongAnswer(report) || rate < MIN_RATE) {
                return new Result(0, steps, report);
            }
            if (isWithinCapacity(report)) {
                passingRate = rate;
            } else {
                failingRate = rate;
            }
            rate = passingRate == 0
                    ? rate / GROWTH_FACTOR
                    : Math.min(passingRate * GROWTH_FACTOR, Math.sqrt(passingRate * failingRate));
        }
        return confirmRate(passingRate);
    }

    private Report runProbe(double rate) {
        Report report = runTrial(false, rate, PROBE_SECONDS);
        // The first probe meets a cold cluster, and its failure would cap every later rate.
        boolean isMarginal = steps.size() == 1 || report.completeFraction() >= MARGINAL_COMPLETE_FRACTION;
        return isMarginal && !isWithinCapacity(report) && !hasWrongAnswer(report)
                ? runTrial(false, rate, PROBE_SECONDS)
                : report;
    }

    private Result confirmRate(double initialRate) {
        double expectedCount = addPoissonMargin(confirmationRequestCount);
        double rate = initialRate;
        for (int failureCount = 1; ; failureCount++) {
            // At least one lifetime of a cached row, so that the store's steady load is included.
            Report report = runTrial(true, rate, Math.max(expectedCount / rate, Trial.PROPAGATION_LIMIT_SECONDS));
            if (hasWrongAnswer(report) || rate < MIN_RATE) {
                return new Result(0, steps, report);
            }
            if (isWithinCapacity(report) && report.requestCount() >= confirmationRequestCount) {
                return new Result(Math.floor(rate * 10) / 10, steps, report);
            }
            // The steps grow, which bounds the duration of the search, but slowly after a near miss.
            boolean isNearMiss = report.completeFraction() >= MARGINAL_COMPLETE_FRACTION;
            rate /= Math.pow(RESOLUTION, isNearMiss ? Math.ceilDiv(failureCount, 2) : failureCount + 1);
        }
    }

    private Report runTrial(boolean confirmation, double rate, double seconds) {
        Traffic traffic = workload.traffic();
        double warmupSeconds = steps.isEmpty() ? traffic.warmupSeconds() : REWARM_SECONDS;
        List<Event> events = workload.scaleTime(seconds / Math.max(traffic.getDurationSeconds(), 1))
                .events();
        Workload schedule = workload.withSchedule(
                traffic.withPhases(warmupSeconds, List.of(new Traffic.Phase(seconds, rate, false))), events);
        // With more incomplete requests than this, the rest of the trial could not change what the search does next.
        double tolerance = 1 - (confirmation ? ReportBuilder.COMPLETENESS_FLOOR : MARGINAL_COMPLETE_FRACTION);
        Report report = trials.runTrial(schedule, (long) (addPoissonMargin(rate * seconds) * tolerance));
        steps.add(new Step(
                confirmation,
                rate,
                report.requestCount(),
                report.completeFraction(),
                report.latencyMs().p99()));
        progressListener.accept("%s at %,.0f requests/s: %.3f%% complete, p99 %.1f ms"
                .formatted(
                        confirmation ? "Confirmation" : "Probe",
                        rate,
                        report.completeFraction() * 100,
                        report.latencyMs().p99()));
        return report;
    }

    /** Adds five standard deviations, by which a count of Poisson arrivals does not differ from its mean. */
    private static double addPoissonMargin(double count) {
        return count + 5 * Math.sqrt(count);
    }

    private static boolean isWithinCapacity(Report report) {
        return report.completeFraction() >= ReportBuilder.COMPLETENESS_FLOOR && report.staleRowCount() == 0;
    }

    /** The search overloads the cluster, so a row of up to 30 s fails only its trial. */
    private static boolean hasWrongAnswer(Report report) {
        return report.countWrongAnswers() > report.staleRowCount()
                || report.rowAgeSecondsMax() > Trial.PROPAGATION_LIMIT_SECONDS;
    }
}
