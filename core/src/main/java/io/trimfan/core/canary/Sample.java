package io.trimfan.core.canary;

import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Maps;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Mergeable observations of one version. A call is one request's part for one partition. Not thread-safe.
 *
 * @param latencyMs from a call's first attempt to its answer
 * @param scoringMs the time that the model took on the leaf
 * @param scores a few from each result
 * @param exactScores some of {@code scores}; empty from a root of release 0.2
 * @param outputs for a version with several outputs, all that describes the scores of each: the scores, rankings and pairs
 */
public record Sample(
        Map<Sum, Double> sums,
        Histogram latencyMs,
        Histogram scoringMs,
        Histogram scores,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) ExactScores exactScores,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Sample> outputs) {
    /** What a sample adds up. */
    public enum Sum {
        REQUESTS,
        CALLS,
        /** Calls that timed out, or in which an attempt failed. */
        FAILED_CALLS,
        /** Calls that were due to the canary, but that no leaf with it could take, or that were a shadow under load. */
        SKIPPED_CALLS,
        CANDIDATES,
        UNSCORED_CANDIDATES,
        /** Results with at least two scores. */
        RANKINGS,
        /** Rankings whose scores are all equal. */
        CONSTANT_RANKINGS,
        /** Requests in which a shadow and the stable version scored at least two of the same candidates. The sums below are over these. */
        PAIRS,
        RANK_CORRELATION,
        TOP_K_OVERLAP,
        SCORE_DIFFERENCE;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Sample {
        exactScores = requireNonNullElseGet(exactScores, ExactScores::new);
        outputs = requireNonNullElseGet(outputs, LinkedHashMap::new);
    }

    public static Sample createEmpty() {
        return new Sample(
                new EnumMap<>(Sum.class),
                new Histogram(),
                new Histogram(),
                new Histogram(),
                new ExactScores(),
                new LinkedHashMap<>());
    }

    /** Returns the sample of {@code output}, which is added if it is absent. */
    public Sample getOrAddOutput(String output) {
        return outputs.computeIfAbsent(output, _ -> createEmpty());
    }

    /** Returns the sample that describes the scores of {@code output}. A null name stands for an only output. */
    Sample selectOutput(@Nullable String output) {
        return output == null ? this : requireNonNullElseGet(outputs.get(output), Sample::createEmpty);
    }

    /** {@code score} must not be NaN. */
    public void addScore(float score) {
        scores.addValue(score);
        exactScores.addScore(score);
    }

    Sample withoutExactScores() {
        return new Sample(
                sums,
                latencyMs,
                scoringMs,
                scores,
                new ExactScores(),
                Maps.transformValues(outputs, Sample::withoutExactScores));
    }

    public void addToSum(Sum sum, double amount) {
        sums.merge(sum, amount, Double::sum);
    }

    public double getSum(Sum sum) {
        return sums.getOrDefault(sum, 0.0);
    }

    /** Returns NaN if {@code denominator} is 0. */
    double computeRatio(Sum numerator, Sum denominator) {
        return getSum(denominator) == 0 ? Double.NaN : getSum(numerator) / getSum(denominator);
    }

    /** Adds {@code other} if {@code sign} is 1, and subtracts it if it is -1. */
    void addSample(Sample other, int sign) {
        other.sums.forEach((sum, amount) -> addToSum(sum, sign * amount));
        latencyMs.addCounts(other.latencyMs, sign);
        scoringMs.addCounts(other.scoringMs, sign);
        scores.addCounts(other.scores, sign);
        exactScores.addScores(other.exactScores, sign);
        other.outputs.forEach((output, sample) -> getOrAddOutput(output).addSample(sample, sign));
    }
}
