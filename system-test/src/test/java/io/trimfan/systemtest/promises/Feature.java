package io.trimfan.systemtest.promises;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A feature of the check's catalog. Its values are a function of a seed, so the history stores only seeds. */
record Feature(String scope, String group, String name, String type, int dimension, boolean nullable) {
    private static final int SCALAR = 0;
    private static final int LIST = -1;

    static final String USER = "user";
    static final String CANDIDATE = "candidate";
    static final String COLD_START_GROUP = "engagement";
    static final long COLD_START_SEED = 7;

    /** The group that is added and backfilled under load. */
    static final String ADDED_GROUP = "quality";

    /** In the documented order of a linear model's terms: by scope, group and name. */
    static final List<Feature> ALL = List.of(
            new Feature(USER, "profile", "age", "int32", SCALAR, true),
            new Feature(USER, "profile", "followed_ids", "int64", LIST, false),
            new Feature(USER, "profile", "interests", "float32", 16, false),
            new Feature("context", "default", "hour", "int8", SCALAR, false),
            new Feature(CANDIDATE, "content", "embedding", "float32", 64, false),
            new Feature(CANDIDATE, "content", "tag_ids", "int64", LIST, true),
            new Feature(CANDIDATE, "content", "thumbnail", "float16", 48, true),
            new Feature(CANDIDATE, COLD_START_GROUP, "ctr", "float32", SCALAR, true),
            new Feature(CANDIDATE, COLD_START_GROUP, "daily_views", "int64", 40, false),
            new Feature(CANDIDATE, COLD_START_GROUP, "like_count", "int32", SCALAR, false),
            new Feature(CANDIDATE, COLD_START_GROUP, "share_count", "int32", SCALAR, false),
            new Feature(CANDIDATE, ADDED_GROUP, "aesthetics", "float64", 24, false),
            new Feature("pair", "default", "affinity", "float32", SCALAR, true));

    static Map<String, Object> createCatalog(Predicate<Feature> filter) {
        return Map.of(
                "features",
                        ALL.stream().filter(filter).map(Feature::toDefinition).toList(),
                "cold_start",
                        List.of(Map.of(
                                "scope",
                                CANDIDATE,
                                "group",
                                COLD_START_GROUP,
                                "values",
                                createRow(Set.of(COLD_START_GROUP), COLD_START_SEED))));
    }

    static Map<String, Object> createRow(Set<String> groups, long seed) {
        Map<String, Object> row = new LinkedHashMap<>();
        for (Feature feature : ALL) {
            if (groups.contains(feature.group)) {
                row.put(feature.name, feature.generateJsonValue(seed));
            }
        }
        return row;
    }

    boolean isScalar() {
        return dimension == SCALAR;
    }

    boolean isList() {
        return dimension == LIST;
    }

    boolean isStored() {
        return scope.equals(USER) || scope.equals(CANDIDATE);
    }

    boolean isPerCandidate() {
        return scope.equals(CANDIDATE) || scope.equals("pair");
    }

    /** Returns the value's elements, which every type represents exactly, or null for a null value. */
    float[] generateValue(long seed) {
        RandomGenerator random = new SplittableRandom(seed ^ ((long) name.hashCode() << 32));
        if (nullable && random.nextInt(4) == 0) {
            return null;
        }
        float[] elements = new float[isList() ? random.nextInt(6) : Math.max(1, dimension)];
        float scale = isInteger() ? 1 : 1f / 64;
        for (int index = 0; index < elements.length; index++) {
            elements[index] = random.nextInt(-128, 128) * scale;
        }
        return elements;
    }

    Object generateJsonValue(long seed) {
        float[] elements = generateValue(seed);
        if (elements == null) {
            return null;
        }
        List<Object> numbers = new ArrayList<>();
        for (float element : elements) {
            numbers.add(isInteger() ? (Object) (long) element : (Object) (double) element);
        }
        return isScalar() ? numbers.getFirst() : numbers;
    }

    /** Returns the size that the byte bound allows for a value. */
    int countRequiredBits(float[] elements) {
        int presenceBitCount = nullable ? 1 : 0;
        int elementBitCount = Integer.parseInt(type, (isInteger() ? "int" : "float").length(), type.length(), 10);
        return elements == null
                ? presenceBitCount
                : presenceBitCount + (isList() ? Integer.SIZE : 0) + elements.length * elementBitCount;
    }

    private boolean isInteger() {
        return type.startsWith("int");
    }

    private Map<String, Object> toDefinition() {
        Map<String, Object> definition = new HashMap<>(Map.of(
                "scope", scope, "group", group, "name", name, "type", type, "nullable", nullable, "list", isList()));
        if (dimension > 0) {
            definition.put("dimension", dimension);
        }
        return definition;
    }
}
