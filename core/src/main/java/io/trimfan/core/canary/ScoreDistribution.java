package io.trimfan.core.canary;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * One version's scores. The histogram gives each bin's share, and the exact scores divide it within the bin. A bin without
 * exact scores has all of its share at its middle.
 */
final class ScoreDistribution {
    private final Histogram histogram;
    private final ExactScores exactScores;

    ScoreDistribution(Sample sample) {
        histogram = sample.scores();
        exactScores = sample.exactScores();
    }

    /** Returns NaN without scores. */
    double computeShareAbove(float score) {
        int scoreBin = Histogram.toBin(score);
        double shareInBin = computeShareByScore(bin -> bin == scoreBin).entrySet().stream()
                .filter(entry -> entry.getKey() > score)
                .mapToDouble(Map.Entry::getValue)
                .sum();
        return histogram.computeShareAbove(score) + shareInBin;
    }

    /** Returns the score at which the cumulative distributions differ most. That difference is the Kolmogorov-Smirnov distance. */
    float findLargestGap(ScoreDistribution other) {
        Map<Float, Double> differences = new TreeMap<>(computeShareByScore(_ -> true));
        other.computeShareByScore(_ -> true).forEach((score, share) -> differences.merge(score, -share, Double::sum));
        double gap = 0;
        double maxGap = 0;
        float maxScore = 0;
        for (Map.Entry<Float, Double> entry : differences.entrySet()) {
            gap += entry.getValue();
            if (Math.abs(gap) > maxGap) {
                maxGap = Math.abs(gap);
                maxScore = entry.getKey();
            }
        }
        return maxScore;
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
