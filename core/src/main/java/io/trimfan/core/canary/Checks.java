package io.trimfan.core.canary;

import com.google.common.collect.Lists;
import io.trimfan.core.canary.Sample.Sum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Defines what a canary is checked for. */
final class Checks {
    static final String UNSCORED_SHARE = "unscored_share";
    static final String FAILURE_SHARE = "failure_share";
    static final String SCORE_DISTANCE = "score_distance";
    static final String LATENCY_P99 = "latency_p99_ms";

    private final Jackknife jackknife;
    private final Samples total;
    private final Map<String, Double> thresholds;

    Checks(Jackknife jackknife, Map<String, Double> thresholds) {
        this.jackknife = jackknife;
        this.thresholds = thresholds;
        total = jackknife.getTotal();
    }

    List<Check> runChecks() {
        List<Check> checks = new ArrayList<>(List.of(
                checkShare(
                        UNSCORED_SHARE, null, Sum.UNSCORED_CANDIDATES, Sum.CANDIDATES, Threshold.MAX_UNSCORED_INCREASE),
                checkShare(FAILURE_SHARE, null, Sum.FAILED_CALLS, Sum.CALLS, Threshold.MAX_FAILURE_INCREASE),
                checkTime(
                        "latency_p50_ms",
                        Sample::latencyMs,
                        0.5,
                        Threshold.MAX_LATENCY_RATIO,
                        Threshold.LATENCY_TOLERANCE_MS),
                checkTime(
                        LATENCY_P99,
                        Sample::latencyMs,
                        0.99,
                        Threshold.MAX_LATENCY_RATIO,
                        Threshold.LATENCY_TOLERANCE_MS)));
        // Leaves of an earlier release report no scoring time, a request with one candidate has no ranking, and only a
        // shadow has pairs.
        List<Check> optionalChecks = Lists.newArrayList(checkTime(
                "scoring_time_p50_ms",
                Sample::scoringMs,
                0.5,
                Threshold.MAX_SCORING_TIME_RATIO,
                Threshold.SCORING_TIME_TOLERANCE_MS));
        for (String output : listComparedOutputs()) {
            checks.add(checkScoreDistance(output));
            optionalChecks.add(checkShare(
                    "constant_share", output, Sum.CONSTANT_RANKINGS, Sum.RANKINGS, Threshold.MAX_CONSTANT_INCREASE));
            optionalChecks.add(
                    checkPairs("rank_correlation", output, Sum.RANK_CORRELATION, Threshold.MIN_RANK_CORRELATION));
            optionalChecks.add(checkPairs("top_k_overlap", output, Sum.TOP_K_OVERLAP, Threshold.MIN_TOP_K_OVERLAP));
        }
        optionalChecks.stream()
                .filter(check -> check.canary() != null && check.limit() != null)
                .forEach(checks::add);
        return checks;
    }

    /**
     * Returns the outputs that both versions have, or else null for the only output. A version with several outputs has no
     * observations of that, so versions without a common output cannot pass.
     */
    private List<@Nullable String> listComparedOutputs() {
        List<@Nullable String> outputs =
                new ArrayList<>(total.stable().outputs().keySet());
        outputs.retainAll(total.canary().outputs().keySet());
        return outputs.isEmpty() ? Collections.singletonList(null) : outputs;
    }

    private Check checkShare(String name, @Nullable String output, Sum part, Sum whole, Threshold maxIncrease) {
        ToDoubleFunction<Samples> limit = samples ->
                samples.stable().selectOutput(output).computeRatio(part, whole) + maxIncrease.getValue(thresholds);
        Verdict verdict = jackknife.testExcess(samples ->
                samples.canary().selectOutput(output).computeRatio(part, whole) - limit.applyAsDouble(samples));
        return Check.of(
                        name,
                        verdict,
                        total.stable().selectOutput(output).computeRatio(part, whole),
                        total.canary().selectOutput(output).computeRatio(part, whole),
                        limit.applyAsDouble(total),
                        maxIncrease)
                .withOutput(output);
    }

    /** Tests the share of times above the limit, because a jackknife cannot estimate the error of a quantile. */
    private Check checkTime(
            String name, Function<Sample, Histogram> times, double fraction, Threshold maxRatio, Threshold tolerance) {
        double stableTime = times.apply(total.stable()).computeQuantile(fraction);
        double limit = stableTime * maxRatio.getValue(thresholds) + tolerance.getValue(thresholds);
        Verdict verdict = jackknife.testExcess(
                samples -> times.apply(samples.canary()).computeShareAbove(limit) - (1 - fraction));
        return Check.of(
                name, verdict, stableTime, times.apply(total.canary()).computeQuantile(fraction), limit, maxRatio);
    }

    private Check checkScoreDistance(@Nullable String output) {
        ScoreDistribution stable = new ScoreDistribution(total.stable().selectOutput(output));
        ScoreDistribution canary = new ScoreDistribution(total.canary().selectOutput(output));
        ScoreDistribution.Gap upward = stable.findLargestGap(canary);
        ScoreDistribution.Gap downward = canary.findLargestGap(stable);
        ToDoubleFunction<Samples> distance = samples -> upward.size() >= downward.size()
                ? computeGap(
                        samples.stable().selectOutput(output), samples.canary().selectOutput(output), upward.score())
                : computeGap(
                        samples.canary().selectOutput(output), samples.stable().selectOutput(output), downward.score());
        double limit = Threshold.MAX_SCORE_DISTANCE.getValue(thresholds);
        Verdict verdict = jackknife.testExcess(samples -> distance.applyAsDouble(samples) - limit);
        if (verdict == Verdict.PASS && stable.computeUnresolvedShare(canary) > limit) {
            verdict = Verdict.INCONCLUSIVE;
        }
        return Check.of(
                        SCORE_DISTANCE,
                        verdict,
                        Double.NaN,
                        distance.applyAsDouble(total),
                        limit,
                        Threshold.MAX_SCORE_DISTANCE)
                .withOutput(output);
    }

    private static double computeGap(Sample lower, Sample higher, float score) {
        return new ScoreDistribution(lower).computeGap(new ScoreDistribution(higher), score);
    }

    private Check checkPairs(String name, @Nullable String output, Sum sum, Threshold minMean) {
        double limit = minMean.getValue(thresholds);
        Verdict verdict = jackknife.testExcess(
                samples -> limit - samples.canary().selectOutput(output).computeRatio(sum, Sum.PAIRS));
        return Check.of(
                        name,
                        verdict,
                        Double.NaN,
                        total.canary().selectOutput(output).computeRatio(sum, Sum.PAIRS),
                        limit,
                        minMean)
                .withOutput(output);
    }
}
