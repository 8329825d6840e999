package io.trimfan.systemtest.storecheck;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A feature group, with one vector feature, one model and one partition of its own.
 *
 * <p>Every written row has a unique positive <em>stamp</em>. The vector's elements add up to the stamp, and the model
 * adds them up, so a score identifies the write that it came from.
 */
enum Group {
    CONTENT("candidate", "check0"),
    ENGAGEMENT("candidate", "check1"),
    PROFILE("user", "check2");

    /** Keeps every partial sum below 2^24, where float32 arithmetic on integers is exact. */
    static final int MAX_STAMP = 16_000_000;

    static final List<Group> CANDIDATE_GROUPS = List.of(CONTENT, ENGAGEMENT);

    static final List<String> PARTITIONS =
            Stream.of(values()).map(Group::getPartition).toList();

    private static final int DIMENSION = 16;

    private final String scope;
    private final String partition;

    Group(String scope, String partition) {
        this.scope = scope;
        this.partition = partition;
    }

    static Map<String, Object> createCatalog() {
        return Map.of(
                "features",
                Stream.concat(Stream.of(values()).map(Group::toDefinition), CounterEvent.createDefinitions())
                        .toList(),
                "cold_start",
                List.of(CounterEvent.createColdStartRow()));
    }

    static Group ofPartition(String partition) {
        return Stream.of(values())
                .filter(group -> group.partition.equals(partition))
                .findFirst()
                .orElseThrow();
    }

    static int[] createVector(int stamp) {
        RandomGenerator random = new SplittableRandom(stamp);
        int[] elements = random.ints(DIMENSION, 1, 1000).toArray();
        elements[0] += stamp - IntStream.of(elements).sum();
        return elements;
    }

    String getScope() {
        return scope;
    }

    /** Returns the name of the group, of its feature and of its model. */
    String getName() {
        return "check_" + name().toLowerCase(Locale.ROOT);
    }

    String getPartition() {
        return partition;
    }

    List<Group> listGroupsOfScope() {
        return this == PROFILE ? List.of(PROFILE) : CANDIDATE_GROUPS;
    }

    Map<String, Object> createModel() {
        return Map.of(
                "format",
                "linear",
                "terms",
                List.of(Map.of("feature", getName(), "weights", Collections.nCopies(DIMENSION, 1))));
    }

    private Map<String, Object> toDefinition() {
        return Map.of("name", getName(), "group", getName(), "scope", scope, "type", "int32", "dimension", DIMENSION);
    }
}
