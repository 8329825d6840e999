package io.trimfan.bench.generator;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trimfan.core.Json;
import io.trimfan.core.feature.Feature;
import java.util.List;
import java.util.random.RandomGenerator;

/** A linear model with the identity link, whose {@code terms} are in canonical order. */
public record LinearSpec(float bias, List<Term> terms) implements ModelSpec {
    /**
     * The weights of one feature.
     *
     * @param weights one per element, or one per bucket of an ID list
     */
    @SuppressWarnings("ArrayRecordComponent") // Read once per reference score, and never compared.
    public record Term(GeneratedFeature feature, float[] weights, float nullValue) {}

    private static final int MIN_BUCKET_COUNT = 16;
    private static final int MAX_BUCKET_COUNT = 256;

    static LinearSpec generateModel(List<GeneratedFeature> features, RandomGenerator random) {
        return new LinearSpec(
                drawWeight(random),
                features.stream().map(feature -> generateTerm(feature, random)).toList());
    }

    private static Term generateTerm(GeneratedFeature feature, RandomGenerator random) {
        Feature definition = feature.getDefinition();
        // Every product is near 1. Otherwise an int64 term would absorb the others, and hide their wrong values.
        float valueRange = switch (definition.type()) {
            case INT8 -> 0x1p7f;
            case INT32 -> 0x1p31f;
            case INT64 -> definition.list() ? 1 : 0x1p63f;
            case BOOL, FLOAT16, FLOAT32, FLOAT64 -> 1;
            case STRING -> throw new IllegalArgumentException("type=string cannot be generated");
        };
        int weightCount = definition.list()
                ? random.nextInt(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT + 1)
                : definition.getElementCount();
        float[] weights = new float[weightCount];
        for (int index = 0; index < weights.length; index++) {
            weights[index] = drawWeight(random) / valueRange;
        }
        return new Term(feature, weights, drawWeight(random) * valueRange);
    }

    private static float drawWeight(RandomGenerator random) {
        return random.nextFloat(0.25f, 1) * (random.nextBoolean() ? 1 : -1);
    }

    @Override
    public List<GeneratedFeature> getFeatures() {
        return terms.stream().map(Term::feature).toList();
    }

    @Override
    public byte[] toArtifact() {
        ObjectNode document =
                Json.MAPPER.createObjectNode().put("format", "linear").put("bias", bias);
        ArrayNode termNodes = document.putArray("terms");
        for (Term term : terms) {
            Feature definition = term.feature().getDefinition();
            ObjectNode termNode = termNodes.addObject().put("feature", definition.name());
            if (definition.isScalar()) {
                termNode.put("weight", term.weights()[0]);
            } else {
                termNode.putPOJO(definition.list() ? "bucket_weights" : "weights", term.weights());
            }
            if (definition.nullable()) {
                termNode.put("null_value", term.nullValue());
            }
        }
        return Json.toBytes(document);
    }
}
