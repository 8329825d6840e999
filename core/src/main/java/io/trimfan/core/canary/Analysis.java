package io.trimfan.core.canary;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.trimfan.core.canary.Sample.Sum;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A canary's verdict. It passes only if every check is within its limit by more than chance, and fails if one is beyond it by more
 * than chance.
 *
 * @param reasons why the verdict is not a pass
 * @param objections those of the reasons that do not come from the traffic
 * @param meanScoreDifference the mean absolute difference between paired scores, or null without pairs or with several outputs
 */
public record Analysis(
        Verdict verdict,
        List<String> reasons,
        List<String> objections,
        List<Check> checks,
        Traffic stable,
        Traffic canary,
        long pairCount,
        @Nullable Double meanScoreDifference) {
    /** A fail needs less traffic than a pass, so that a broken canary reaches few users. */
    static final int MIN_FAIL_REQUEST_COUNT = 30;

    /** One version's totals, and its score quantiles, which are null without scores or with several outputs. */
    public record Traffic(
            long requestCount,
            long callCount,
            long skippedCallCount,
            @Nullable Double scoreP01,
            @Nullable Double scoreP50,
            @Nullable Double scoreP99,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Quantiles> outputs) {
        public Traffic {
            outputs = requireNonNullElse(outputs, Map.of());
        }

        static Traffic of(Sample sample) {
            Quantiles quantiles = Quantiles.of(sample);
            return new Traffic(
                    (long) sample.getSum(Sum.REQUESTS),
                    (long) sample.getSum(Sum.CALLS),
                    (long) sample.getSum(Sum.SKIPPED_CALLS),
                    quantiles.scoreP01,
                    quantiles.scoreP50,
                    quantiles.scoreP99,
                    ImmutableMap.copyOf(Maps.transformValues(sample.outputs(), Quantiles::of)));
        }
    }

    /** The score quantiles of one output, which are null without scores. */
    public record Quantiles(
            @Nullable Double scoreP01,
            @Nullable Double scoreP50,
            @Nullable Double scoreP99) {
        static Quantiles of(Sample sample) {
            return new Quantiles(
                    Check.toNullable(sample.scores().computeQuantile(0.01)),
                    Check.toNullable(sample.scores().computeQuantile(0.5)),
                    Check.toNullable(sample.scores().computeQuantile(0.99)));
        }
    }

    /** {@code thresholds} are those of the model's deployment. */
    public static Analysis of(CanaryReport report, Map<String, Double> thresholds) {
        Jackknife jackknife = new Jackknife(report.buckets());
        List<Check> checks = new Checks(jackknife, thresholds).runChecks();
        double minRequestCount = Threshold.MIN_REQUESTS.getValue(thresholds);
        List<String> reasons = findFailures(jackknife, checks, Math.min(minRequestCount, MIN_FAIL_REQUEST_COUNT));
        Verdict verdict = Verdict.FAIL;
        if (reasons.isEmpty()) {
            reasons = findShortfalls(jackknife, minRequestCount);
            reasons = reasons.isEmpty() ? describeChecks(checks, Verdict.INCONCLUSIVE) : reasons;
            verdict = reasons.isEmpty() ? Verdict.PASS : Verdict.INCONCLUSIVE;
        }
        Sample canary = jackknife.getTotal().canary();
        return new Analysis(
                verdict,
                reasons,
                List.of(),
                checks,
                Traffic.of(jackknife.getTotal().stable()),
                Traffic.of(canary),
                (long) Stream.concat(Stream.of(canary), canary.outputs().values().stream())
                        .mapToDouble(sample -> sample.getSum(Sum.PAIRS))
                        .max()
                        .orElseThrow(),
                Check.toNullable(canary.computeRatio(Sum.SCORE_DIFFERENCE, Sum.PAIRS)));
    }

    /** Returns this analysis with a reason that the traffic does not show, and that rules out a pass. */
    public Analysis addObjection(String reason) {
        return new Analysis(
                verdict == Verdict.FAIL ? Verdict.FAIL : Verdict.INCONCLUSIVE,
                Stream.concat(reasons.stream(), Stream.of(reason)).toList(),
                Stream.concat(objections.stream(), Stream.of(reason)).toList(),
                checks,
                stable,
                canary,
                pairCount,
                meanScoreDifference);
    }

    /** Whether the canary has had calls and given no score, beyond what its limits allow. That may be too few calls for a verdict. */
    public boolean hasScoredNothing() {
        return checks.stream()
                .filter(check ->
                        List.of(Checks.UNSCORED_SHARE, Checks.FAILURE_SHARE).contains(check.name()))
                .anyMatch(check ->
                        check.canary() != null && check.canary() == 1 && (check.limit() == null || check.limit() < 1));
    }

    private static List<String> findFailures(Jackknife jackknife, List<Check> checks, double minRequestCount) {
        if (findShortfalls(jackknife, minRequestCount).isEmpty()) {
            return describeChecks(checks, Verdict.FAIL);
        }
        // A canary on every leaf has nothing to be compared with.
        Samples total = jackknife.getTotal();
        boolean isComparable = total.stable().getSum(Sum.REQUESTS) > 0;
        if (!isComparable
                && total.canary().getSum(Sum.REQUESTS) >= minRequestCount
                && total.canary().computeRatio(Sum.UNSCORED_CANDIDATES, Sum.CANDIDATES) == 1) {
            return List.of("the canary has left every candidate unscored");
        }
        return List.of();
    }

    private static List<String> findShortfalls(Jackknife jackknife, double minRequestCount) {
        return Stream.concat(
                        findShortfall("the canary", Samples::canary, jackknife, minRequestCount),
                        findShortfall("the stable version", Samples::stable, jackknife, minRequestCount))
                .toList();
    }

    private static Stream<String> findShortfall(
            String name, Function<Samples, Sample> version, Jackknife jackknife, double minRequestCount) {
        double requestCount = version.apply(jackknife.getTotal()).getSum(Sum.REQUESTS);
        if (requestCount < minRequestCount) {
            return Stream.of("%s has had %.0f requests, and needs %.0f (%s)"
                    .formatted(name, requestCount, minRequestCount, Threshold.MIN_REQUESTS));
        }
        return jackknife.countBuckets(version) < Jackknife.MIN_BUCKET_COUNT
                ? Stream.of(name + " has had requests from too few users")
                : Stream.empty();
    }

    private static List<String> describeChecks(List<Check> checks, Verdict verdict) {
        return checks.stream()
                .filter(check -> check.verdict() == verdict)
                .map(Check::describeReason)
                .toList();
    }
}
