package io.trimfan.root.ranking;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How a caller's scores are blended.
 *
 * @param weights the non-zero weights by {@code MODEL} or {@code MODEL.OUTPUT}, in the order of summation
 * @param optionalModels the keys that are left out of every sum if they have no score at all
 * @param omitsScores whether the response leaves out the arrays that have an element per candidate
 */
public record RankingSpec(
        SortedMap<String, Double> weights, int topK, Set<String> optionalModels, boolean omitsScores) {
    /** With this limit, no sum of weighted float32 scores overflows a float64. */
    private static final double MAX_WEIGHT = 1e30;

    /** Validates the fields of a request. A null {@code topK} selects all candidates. */
    public static RankingSpec of(
            Map<String, Double> weights, @Nullable Long topK, List<String> optionalModels, boolean omitsScores) {
        weights.forEach((model, weight) -> {
            if (weight.isNaN() || Math.abs(weight) > MAX_WEIGHT) {
                throw invalidArgument(
                        "the ranking weight of model '%.100s' is %s, expected -%3$.0e to %3$.0e",
                        model, weight, MAX_WEIGHT);
            }
        });
        var nonZeroWeights = ImmutableSortedMap.copyOf(Maps.filterValues(weights, weight -> weight != 0));
        if (nonZeroWeights.isEmpty()) {
            throw invalidArgument("'ranking' requires 'weights' with at least one weight that is not 0");
        }
        if (topK != null && topK < 1) {
            throw invalidArgument("top_k=%d, expected at least 1; omit it to rank all candidates", topK);
        }
        for (String model : optionalModels) {
            if (!weights.containsKey(model)) {
                throw invalidArgument("model '%.100s' is in 'optional_models' but not in 'weights'", model);
            }
        }
        int maxCount = topK == null ? Integer.MAX_VALUE : Math.clamp(topK, 1, Integer.MAX_VALUE);
        return new RankingSpec(nonZeroWeights, maxCount, Set.copyOf(optionalModels), omitsScores);
    }

    /** Returns the keys without which no candidate is ranked. */
    public List<String> listRequiredKeys() {
        return weights.keySet().stream()
                .filter(model -> !optionalModels.contains(model))
                .toList();
    }
}
