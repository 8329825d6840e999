package io.trimfan.core.canary;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * One version's scores. The histogram gives each bin's share, and the exact scores divide it within the bin. A bin without
 * exact scores has all of its share at its middle.
 */
final class ScoreDistribution {
    /** Scores this close differ only by rounding, as when one model is exported twice. That is 16 to 32 units in the last place. */
    private static final float RELATIVE_TOLERANCE = 0x1p-19f;

    /** The share of one version's scores up to {@code score} exceeds the other's by {@code size}. */
    record Gap(float score, double size) {}

    private final Histogram histogram;
    private final ExactScores exactScores;

    ScoreDistribution(Sample sample) {
        histogram = sample.scores();
        exactScores = sample.exactScores();
    }

    /** Returns by how much the share of scores up to {@code score} exceeds that of {@code other}, or NaN without scores. */
    double computeGap(ScoreDistribution other, float score) {
        return other.computeShareAbove(addTolerance(score)) - computeShareAbove(score);
    }

    private double computeShareAbove(float score) {
        int scoreBin = Histogram.toBin(score);
        double shareInBin = computeShareByScore(bin -> bin == scoreBin).entrySet().stream()
                .filter(entry -> entry.getKey() > score)
                .mapToDouble(Map.Entry::getValue)
                .sum();
        return histogram.computeShareAbove(score) + shareInBin;
    }

    /** The larger gap of the two directions is the Kolmogorov-Smirnov distance. */
    Gap findLargestGap(ScoreDistribution other) {
        NavigableMap<Float, Double> otherShares = other.computeCumulativeShares();
        return computeCumulativeShares().entrySet().stream()
                .map(entry -> {
                    Map.Entry<Float, Double> otherEntry = otherShares.floorEntry(addTolerance(entry.getKey()));
                    return new Gap(entry.getKey(), entry.getValue() - (otherEntry == null ? 0 : otherEntry.getValue()));
                })
                .max(Comparator.comparingDouble(Gap::size))
                .orElse(new Gap(0, 0));
    }

    /** Returns the largest share that both versions have in one bin, if either lacks exact scores. It bounds what a bin can hide. */
    double computeUnresolvedShare(ScoreDistribution other) {
        if (!exactScores.listParts().isEmpty() && !other.exactScores.listParts().isEmpty()) {
            return 0;
        }
        Map<Integer, Long> otherCountByBin = other.histogram.getCountByBin();
        return histogram.getCountByBin().entrySet().stream()
                .mapToDouble(entry -> Math.min(
                        (double) entry.getValue() / histogram.getCount(),
                        (double) otherCountByBin.getOrDefault(entry.getKey(), 0L) / other.histogram.getCount()))
                .max()
                .orElse(0);
    }

    private static float addTolerance(float score) {
        return score * (1 + Math.signum(score) * RELATIVE_TOLERANCE);
    }

    private NavigableMap<Float, Double> computeCumulativeShares() {
        NavigableMap<Float, Double> shares = new TreeMap<>(computeShareByScore(_ -> true));
        double total = 0;
        for (Map.Entry<Float, Double> entry : shares.entrySet()) {
            total += entry.getValue();
            entry.setValue(total);
        }
        return shares;
    }

    private Map<Float, Double> computeShareByScore(IntPredicate binFilter) {
        Map<Integer, Map<Float, Long>> weightsByBin = new HashMap<>();
        for (ExactScores.Part part : exactScores.listParts()) {
            for (float score : part.scores()) {
                int bin = Histogram.toBin(score);
                if (binFilter.test(bin)) {
                    // Adding zero gives both zeros one key.
                    weightsByBin.computeIfAbsent(bin, _ -> new HashMap<>()).merge(score + 0f, part.weight(), Long::sum);
                }
            }
        }
        Map<Float, Double> shareByScore = new HashMap<>();
        histogram.getCountByBin().forEach((bin, count) -> {
            double binShare = (double) count / histogram.getCount();
            Map<Float, Long> weights = weightsByBin.getOrDefault(bin, Map.of());
            long totalWeight =
                    weights.values().stream().mapToLong(Long::longValue).sum();
            if (totalWeight > 0) {
                weights.forEach((score, weight) -> shareByScore.put(score, binShare * weight / totalWeight));
            } else if (binFilter.test(bin)) {
                shareByScore.put((float) Histogram.toValue(bin), binShare);
            }
        });
        return shareByScore;
    }
}
