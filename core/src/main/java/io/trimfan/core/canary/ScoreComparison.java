package io.trimfan.core.canary;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How two versions' scores for one request differ, over the candidates that both have scored.
 *
 * @param rankCorrelation Spearman's, with mean ranks for ties; if a version's scores are all equal, 1 if the other's are too, and else 0
 * @param topKOverlap the share of one version's top 10 that is in the other's; with under 20 candidates, of the top half
 * @param meanDifference the mean absolute difference
 */
public record ScoreComparison(double rankCorrelation, double topKOverlap, double meanDifference) {
    private static final int TOP_K = 10;

    /** NaN marks an unscored candidate. Returns null if fewer than 2 candidates have both scores. */
    public static @Nullable ScoreComparison compareScores(float[] first, float[] second) {
        int[] indexes = IntStream.range(0, first.length)
                .filter(index -> !Float.isNaN(first[index]) && !Float.isNaN(second[index]))
                .toArray();
        if (indexes.length < 2) {
            return null;
        }
        long[] firstKeys = sortScores(first, indexes);
        long[] secondKeys = sortScores(second, indexes);
        return new ScoreComparison(
                computeCorrelation(toCenteredRanks(firstKeys), toCenteredRanks(secondKeys)),
                computeOverlap(firstKeys, secondKeys),
                Arrays.stream(indexes)
                        .mapToDouble(index -> Math.abs((double) first[index] - second[index]))
                        .average()
                        .orElseThrow());
    }

    /** Returns keys in descending order of score, with ties in request order. A key's low half is a position in {@code indexes}. */
    private static long[] sortScores(float[] scores, int[] indexes) {
        long[] keys = new long[indexes.length];
        for (int position = 0; position < keys.length; position++) {
            // Subtracting from zero reverses the order, and gives both zeros the same bits.
            int bits = Float.floatToRawIntBits(0 - scores[indexes[position]]);
            keys[position] = ((long) (bits < 0 ? bits ^ Integer.MAX_VALUE : bits) << Integer.SIZE) | position;
        }
        Arrays.sort(keys);
        return keys;
    }

    private static double[] toCenteredRanks(long[] keys) {
        double[] ranks = new double[keys.length];
        int end;
        for (int start = 0; start < keys.length; start = end) {
            end = start + 1;
            while (end < keys.length && keys[end] >> Integer.SIZE == keys[start] >> Integer.SIZE) {
                end++;
            }
            for (int rank = start; rank < end; rank++) {
                ranks[(int) keys[rank]] = (start + end - keys.length) / 2.0;
            }
        }
        return ranks;
    }

    private static double computeCorrelation(double[] first, double[] second) {
        double firstNorm = computeDotProduct(first, first);
        double secondNorm = computeDotProduct(second, second);
        if (firstNorm == 0 || secondNorm == 0) {
            return firstNorm == secondNorm ? 1 : 0;
        }
        return computeDotProduct(first, second) / Math.sqrt(firstNorm * secondNorm);
    }

    private static double computeDotProduct(double[] first, double[] second) {
        return IntStream.range(0, first.length)
                .mapToDouble(index -> first[index] * second[index])
                .sum();
    }

    private static double computeOverlap(long[] firstKeys, long[] secondKeys) {
        int topCount = Math.min(TOP_K, firstKeys.length / 2);
        long unionCount = IntStream.range(0, topCount)
                .flatMap(rank -> IntStream.of((int) firstKeys[rank], (int) secondKeys[rank]))
                .distinct()
                .count();
        return (2.0 * topCount - (double) unionCount) / topCount;
    }
}
