package io.trimfan.systemtest.promises;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A linear model with random weights, and the arithmetic that docs/models.md specifies for it. */
record LinearModel(List<Term> terms) {
    static final float BIAS = 0.25f;
    private static final float NULL_VALUE = 1.5f;
    private static final int BUCKET_COUNT = 7;

    record Term(Feature feature, List<Float> weights) {
        float addValue(float initialSum, float[] elements) {
            float sum = initialSum;
            if (!feature.isList()) {
                for (int index = 0; index < weights.size(); index++) {
                    sum += weights.get(index) * (elements == null ? NULL_VALUE : elements[index]);
                }
            } else if (elements == null) {
                sum += NULL_VALUE;
            } else {
                for (float id : elements) {
                    sum += weights.get(Math.floorMod((int) id, weights.size()));
                }
            }
            return sum;
        }

        private Map<String, Object> toJson() {
            List<Double> exactWeights = weights.stream().map(Float::doubleValue).toList();
            Map<String, Object> term = new HashMap<>(Map.of("feature", feature.name()));
            if (feature.isScalar()) {
                term.put("weight", exactWeights.getFirst());
            } else {
                term.put(feature.isList() ? "bucket_weights" : "weights", exactWeights);
            }
            if (feature.nullable()) {
                term.put("null_value", NULL_VALUE);
            }
            return term;
        }
    }

    static LinearModel of(Set<String> featureNames, RandomGenerator random) {
        List<Term> terms = new ArrayList<>();
        for (Feature feature : Feature.ALL) {
            if (featureNames.contains(feature.name())) {
                int weightCount = feature.isList() ? BUCKET_COUNT : Math.max(1, feature.dimension());
                terms.add(new Term(
                        feature,
                        Stream.generate(() -> random.nextFloat(0.1f, 1))
                                .limit(weightCount)
                                .toList()));
            }
        }
        return new LinearModel(terms);
    }

    Map<String, Object> toJson() {
        return Map.of(
                "format",
                "linear",
                "bias",
                BIAS,
                "terms",
                terms.stream().map(Term::toJson).toList());
    }
}
