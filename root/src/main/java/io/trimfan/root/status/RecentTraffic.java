package io.trimfan.root.status;

import io.trimfan.core.canary.Histogram;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a root's clients received in the last {@code seconds}.
 *
 * @param responseCount the scoring calls that got a response
 * @param failedCount the scoring calls that got an error, including refusals
 * @param completeCount the responses that had every score and met their deadline
 * @param requestedScoreCount candidates times partitions, over all responses
 * @param lostScoreCount those of them that were unscored, or belonged to a missing partition
 * @param latency null without responses
 * @param stages those of the {@code server-timing} header, in order; empty without responses
 */
public record RecentTraffic(
        double seconds,
        long responseCount,
        long failedCount,
        long completeCount,
        long lateCount,
        long requestedScoreCount,
        long lostScoreCount,
        @Nullable Latency latency,
        List<FailedCalls> failedCalls,
        List<MissingResults> missingResults,
        List<VersionTraffic> versions,
        List<StageTime> stages) {
    public record Latency(double p50Ms, double p90Ms, double p99Ms) {
        static Latency ofMicros(Histogram micros) {
            return new Latency(
                    micros.computeQuantile(0.5) / 1e3,
                    micros.computeQuantile(0.9) / 1e3,
                    micros.computeQuantile(0.99) / 1e3);
        }
    }

    /** {@code tailMeanMs} is the mean over the slowest 1% of the responses. */
    public record StageTime(String stage, double meanMs, double tailMeanMs) {}

    /** The calls of any method that ended with one error code. */
    public record FailedCalls(String method, String code, long count) {}

    /** The responses that list one partition as missing for one reason. */
    public record MissingResults(String partition, String reason, long count) {}

    /**
     * The partition results of one model version.
     *
     * @param latency from the start of the fan-out to the leaf's answer
     * @param unscoredExample the reason and feature of a recent unscored candidate
     * @param scores null without scores
     */
    public record VersionTraffic(
            String model,
            String version,
            long resultCount,
            long candidateCount,
            long unscoredCount,
            @Nullable String unscoredExample,
            Latency latency,
            @Nullable Scores scores) {}

    public record Scores(double p10, double p50, double p90) {}
}
