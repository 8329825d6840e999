package io.trimfan.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.history.StealPeriod;
import io.trimfan.bench.monitor.Measurements.ResourceSample;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark. docs/benchmarks.md defines every field. Counts of wrong answers include the warm-up; all
 * other figures leave it out.
 *
 * @param startupSeconds null unless the benchmark started the cluster
 * @param violations one sentence per broken promise
 * @param residentReplyFraction null if the roots counted no reply
 * @param storeRowsPerCandidate null if the roots do not count the rows that they read
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Report(
        String workload,
        String featureStore,
        Setup setup,
        @Nullable Startup startupSeconds,
        boolean passed,
        List<String> violations,
        long requestCount,
        double completeFraction,
        double floorCompleteFraction,
        Window worstWindow,
        long checkedScoreCount,
        long wrongScoreCount,
        long silentPartialCount,
        long staleRowCount,
        double rowAgeSecondsMax,
        double steadyRowAgeSecondsMax,
        long wrongVersionCount,
        long unjustifiedUnscoredCount,
        long lateResponseCount,
        long refusedCount,
        long failedCount,
        long signatureRejectionCount,
        long rowsUnavailableCount,
        double rollbackSecondsMax,
        Latency latencyMs,
        double worstSecondP99Ms,
        Latency refusalLatencyMs,
        Latency sendDelayMs,
        ByteCounts bytes,
        @Nullable Double residentReplyFraction,
        @Nullable Double storeRowsPerCandidate,
        Map<String, Double> cpuMsPerRequest,
        TimeProfile timeProfile,
        Map<String, Long> incompleteCauses,
        Map<String, Long> slowLeaves,
        List<Tally.DriverCounts> drivers,
        @Nullable HealthyDrivers healthyDrivers,
        Map<String, Long> failureStatuses,
        Map<String, Long> missingReasons,
        Map<String, Long> unscoredReasons,
        Map<String, Long> clientCounters,
        Map<String, Long> rootCounters,
        Map<String, Stage> rootStagesMs,
        Map<String, Map<String, Long>> resultsByVersion,
        List<Rollout> rollouts,
        List<Marker> events,
        List<StealPeriod> steals,
        List<Second> timeline,
        List<ResourceSample> resources) {

    /** When and on what the benchmark ran. {@code startTime} is the end of the warm-up. */
    public record Setup(
            Instant startTime,
            double durationSeconds,
            int deadlineMs,
            int rootCount,
            int partitionCount,
            int leafCount) {}

    /** The drivers whose machines lost under 10% of their time to their hosts. No check uses these figures. */
    public record HealthyDrivers(int driverCount, long requestCount, double completeFraction) {}

    /** The 10 s of traffic with the lowest {@code floorCompleteFraction}. */
    public record Window(int startSecond, double completeFraction) {}

    /**
     * One rollout event.
     *
     * @param convergenceSeconds null if the model's next event or the end of the traffic came first
     * @param scoringSeconds set for a canary only
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Rollout(
            String description,
            double startSecond,
            @Nullable Double convergenceSeconds,
            @Nullable Double scoringSeconds) {}

    /** Exact nearest-rank percentiles, which are 0 if there are no values. */
    public record Latency(double p50, double p99, double p999, double max) {
        public static Latency of(DoubleStream values) {
            double[] sorted = values.sorted().toArray();
            return new Latency(
                    getQuantile(sorted, 0.5),
                    getQuantile(sorted, 0.99),
                    getQuantile(sorted, 0.999),
                    getQuantile(sorted, 1));
        }
    }

    /**
     * Bytes to all partitions, per answered request.
     *
     * @param steadyLeafCount the number of leaves over which {@code worstLeafRatio} is the maximum
     * @param loaded the total of all leaves' table loads since they started, which no other figure includes
     */
    public record ByteCounts(
            long unionPerRequest,
            long requiredPerRequest,
            long sentPerRequest,
            long worstSecondSentPerRequest,
            double worstLeafRatio,
            int steadyLeafCount,
            long loaded,
            long loadedDuringTraffic) {}

    /** The duration of one stage in the roots. Percentiles are interpolated within the roots' histogram buckets. */
    public record Stage(double mean, double p50, double p99) {}

    /** An event as it happened, in seconds after the warm-up. */
    public record Marker(double startSecond, double endSecond, String description) {}

    /**
     * The requests scheduled in one second.
     *
     * @param timedCount those that the percentiles cover; without any, the percentiles are 0 and mean nothing
     */
    public record Second(
            int second,
            long requestCount,
            long completeCount,
            long refusedCount,
            long timedCount,
            double p50Ms,
            double p99Ms,
            long requiredBytes,
            long sentBytes) {}

    /** Returns the number of incorrect answers of all kinds. */
    public long countWrongAnswers() {
        return wrongScoreCount + silentPartialCount + staleRowCount + wrongVersionCount + unjustifiedUnscoredCount;
    }

    static double getQuantile(double[] sorted, double quantile) {
        return sorted.length == 0 ? 0 : roundFigure(sorted[(int) Math.ceil(quantile * sorted.length) - 1]);
    }

    static double roundFigure(double value) {
        return Math.round(value * 1000) / 1000.0;
    }
}
