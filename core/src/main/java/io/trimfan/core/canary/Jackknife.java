package io.trimfan.core.canary;

import io.trimfan.core.canary.Sample.Sum;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Decides whether a statistic is above or below zero by more than chance, from how it changes when one bucket is left out. */
final class Jackknife {
    /** Fewer buckets give no usable estimate of the error. */
    static final int MIN_BUCKET_COUNT = 5;

    /** Standard errors for a fail. There are several checks, and a rollout repeats them every few seconds. */
    private static final double FAIL_Z_SCORE = 3.5;

    private static final double PASS_Z_SCORE = 2;

    private final List<Samples> buckets;
    private final Samples total;
    private final List<Samples> replicates;

    Jackknife(List<Samples> buckets) {
        this.buckets = buckets;
        total = Samples.merge(buckets);
        replicates = buckets.stream().map(total::copyWithout).toList();
    }

    Samples getTotal() {
        return total;
    }

    /** Returns the number of buckets in which {@code version} has a request. */
    long countBuckets(Function<Samples, Sample> version) {
        return buckets.stream()
                .filter(bucket -> version.apply(bucket).getSum(Sum.REQUESTS) > 0)
                .count();
    }

    /** {@code excess} is positive where the canary is beyond a limit. NaN is inconclusive. */
    Verdict testExcess(ToDoubleFunction<Samples> excess) {
        long bucketCount = Math.min(countBuckets(Samples::stable), countBuckets(Samples::canary));
        if (bucketCount < MIN_BUCKET_COUNT) {
            return Verdict.INCONCLUSIVE;
        }
        double estimate = excess.applyAsDouble(total);
        double[] values = replicates.stream().mapToDouble(excess).toArray();
        double mean = Arrays.stream(values).average().orElseThrow();
        double squareSum = Arrays.stream(values)
                .map(value -> (value - mean) * (value - mean))
                .sum();
        double standardError = Math.sqrt(squareSum * (values.length - 1) / values.length);
        if (estimate - toStudentScore(FAIL_Z_SCORE, bucketCount - 1.0) * standardError > 0) {
            return Verdict.FAIL;
        }
        return estimate + toStudentScore(PASS_Z_SCORE, bucketCount - 1.0) * standardError <= 0
                ? Verdict.PASS
                : Verdict.INCONCLUSIVE;
    }

    /** Approximates the quantile of Student's t distribution that has the tail probability of {@code z}, by its Cornish-Fisher series. */
    private static double toStudentScore(double z, double degreesOfFreedom) {
        return z
                + (Math.pow(z, 3) + z) / (4 * degreesOfFreedom)
                + (5 * Math.pow(z, 5) + 16 * Math.pow(z, 3) + 3 * z) / (96 * degreesOfFreedom * degreesOfFreedom);
    }
}
