package io.trimfan.root.ranking;

import com.google.common.collect.Ordering;
import io.trimfan.core.deployment.Topology;
import io.trimfan.root.scoring.OutputKey;
import io.trimfan.root.scoring.PartitionResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Blends one result per model. docs/ranking.md specifies the arithmetic, which callers may reproduce bit for bit. */
public final class Ranker {
    private static final Ordering<Ranking.Candidate> BEST_FIRST = Ordering.from(
            Comparator.comparingDouble(Ranking.Candidate::score).reversed().thenComparingInt(Ranking.Candidate::index));

    private Ranker() {}

    public static Ranking rankCandidates(
            RankingSpec spec, Topology topology, long userId, long[] candidateIds, List<PartitionResult> results) {
        // An unscored slot is NaN, which makes its sum NaN. No other sum is, because scores and weights are bounded.
        double[] sums = new double[candidateIds.length];
        List<String> blendedPartitions = new ArrayList<>();
        List<String> missingModels = new ArrayList<>();
        for (Map.Entry<String, Double> term : spec.weights().entrySet()) {
            OutputKey key = OutputKey.parse(term.getKey(), topology);
            // The selection does not depend on the output, so all outputs of a model are from one version.
            PartitionResult result = selectResult(results, key.model(), userId);
            float[] scores = result == null ? null : result.findScores(key.output());
            if (result != null && scores != null) {
                if (!blendedPartitions.contains(result.partition())) {
                    blendedPartitions.add(result.partition());
                }
                addWeightedScores(sums, term.getValue(), scores);
            } else if (result == null || spec.optionalModels().contains(term.getKey())) {
                missingModels.add(term.getKey());
            } else {
                throw key.createMismatchError("weights", result);
            }
        }
        if (blendedPartitions.isEmpty() || !spec.optionalModels().containsAll(missingModels)) {
            Arrays.fill(sums, Double.NaN);
        }
        List<Ranking.Candidate> candidates = new ArrayList<>(sums.length);
        List<Integer> unrankedIndexes = new ArrayList<>();
        for (int index = 0; index < sums.length; index++) {
            if (Double.isNaN(sums[index])) {
                unrankedIndexes.add(index);
            } else {
                candidates.add(new Ranking.Candidate(index, candidateIds[index], sums[index]));
            }
        }
        return new Ranking(
                BEST_FIRST.leastOf(candidates, spec.topK()), unrankedIndexes, blendedPartitions, missingModels);
    }

    /**
     * Returns the result of {@code model} with the most scores, or null if none has any. The user ID selects among equals,
     * so that a canary on any partition gets its share of the feeds.
     */
    private static @Nullable PartitionResult selectResult(List<PartitionResult> results, String model, long userId) {
        List<PartitionResult> bestResults = new ArrayList<>();
        int maxScoreCount = 1;
        for (PartitionResult result : results) {
            int scoreCount = result.scores().length - result.unscored().size();
            if (result.model().equals(model) && scoreCount >= maxScoreCount) {
                if (scoreCount > maxScoreCount) {
                    bestResults.clear();
                    maxScoreCount = scoreCount;
                }
                bestResults.add(result);
            }
        }
        return bestResults.isEmpty() ? null : bestResults.get(Math.floorMod(Long.hashCode(userId), bestResults.size()));
    }

    private static void addWeightedScores(double[] sums, double weight, float[] scores) {
        for (int index = 0; index < sums.length; index++) {
            sums[index] += weight * scores[index];
        }
    }
}
