package io.trimfan.core.column;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.core.value.FeatureValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Seeded values for any feature, for JIT warm-up and tests. Integers span their type; floats are standard normal. */
public final class RandomValues {
    private static final int MAX_LIST_LENGTH = 8;
    private static final int MAX_STRING_PART_COUNT = 3;

    // Few parts, so that strings repeat. They have every UTF-8 width, and text that other types would interpret.
    private static final ImmutableList<String> STRING_PARTS =
            ImmutableList.of("a", "7", "NaN", " ", "\",", "é", "日本", "📷", "landscape");

    private final SplittableRandom random;
    private final double nullFraction;

    /** Creates a generator that makes {@code nullFraction} of the values of nullable features null. */
    public RandomValues(long seed, double nullFraction) {
        this.random = new SplittableRandom(seed);
        this.nullFraction = nullFraction;
    }

    public FeatureValue generateValue(Feature feature) {
        if (feature.nullable() && random.nextDouble() < nullFraction) {
            return FeatureValue.NULL;
        }
        if (feature.isString()) {
            return FeatureValue.ofString(feature, generateString());
        }
        int length = feature.list() ? random.nextInt(MAX_LIST_LENGTH + 1) : feature.getElementCount();
        return FeatureValue.ofEncoded(feature, length, _ -> generateElement(feature));
    }

    /** Returns a mutable map with a value for each of {@code features}. */
    public Map<String, FeatureValue> generateValues(Collection<Feature> features) {
        Map<String, FeatureValue> values = HashMap.newHashMap(features.size());
        features.forEach(feature -> values.put(feature.name(), generateValue(feature)));
        return values;
    }

    /** Returns the model inputs of {@code rowCount} candidates, which share their user and context values. */
    public List<Map<String, FeatureValue>> generateRows(Signature signature, int rowCount) {
        List<Map<String, FeatureValue>> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            Map<String, FeatureValue> values =
                    HashMap.newHashMap(signature.getFeatures().size());
            for (Feature feature : signature.getFeatures()) {
                boolean shared = row > 0 && !feature.scope().isPerCandidate();
                values.put(
                        feature.name(),
                        shared ? requireNonNull(rows.getFirst().get(feature.name())) : generateValue(feature));
            }
            rows.add(values);
        }
        return rows;
    }

    private String generateString() {
        return random.ints(random.nextInt(MAX_STRING_PART_COUNT + 1), 0, STRING_PARTS.size())
                .mapToObj(STRING_PARTS::get)
                .collect(joining());
    }

    private long generateElement(Feature feature) {
        return switch (feature.type()) {
            case BOOL -> random.nextInt(2);
            case INT8 -> (byte) random.nextInt();
            case INT32 -> random.nextInt();
            case INT64 -> random.nextLong();
            case FLOAT16, FLOAT32, FLOAT64 -> ElementCodec.encodeDouble(feature, random.nextGaussian());
            case STRING -> throw new IllegalArgumentException("type=string has no independent elements");
        };
    }
}
