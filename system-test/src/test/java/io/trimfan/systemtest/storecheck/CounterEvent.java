package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.storecheck.StoreHistory.ABSENT;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A change of a candidate's two counters, which are nullable features of {@link Group#ENGAGEMENT}. One score encodes both.
 *
 * @param timeMillis the event time, or null
 * @param ttl null if a write has none. An update with one creates and renews a group of its own.
 */
record CounterEvent(Kind kind, int value, Long timeMillis, Duration ttl) {
    static final String PARTITION = "check3";

    private static final String LIKES = "check_likes";
    private static final String SHARES = "check_shares";

    /** A group that only updates create. Its counters add to the others, and are 0 in its cold-start row. */
    private static final String CREATED_GROUP = "check_created";

    private static final String CREATED_LIKES = "check_created_likes";
    private static final String CREATED_SHARES = "check_created_shares";

    /** Keeps every score below 2^24, where float32 arithmetic on integers is exact. */
    private static final int RADIX = 4096;

    enum Kind {
        /** Replaces the group, with the value in both counters. */
        WRITE,
        UPDATE_LIKES,
        UPDATE_SHARES,
        DELETE
    }

    static CounterEvent create(Kind kind, Long timeMillis, RandomGenerator random) {
        return new CounterEvent(kind, random.nextInt(1, RADIX), timeMillis, null);
    }

    static Stream<Map<String, Object>> createDefinitions() {
        return Stream.of(LIKES, SHARES, CREATED_LIKES, CREATED_SHARES)
                .map(name -> Map.of(
                        "name",
                        name,
                        "group",
                        name.startsWith(CREATED_GROUP) ? CREATED_GROUP : Group.ENGAGEMENT.getName(),
                        "scope",
                        "candidate",
                        "type",
                        "int32",
                        "nullable",
                        true));
    }

    static Map<String, Object> createColdStartRow() {
        return Map.of(
                "scope", "candidate", "group", CREATED_GROUP, "values", Map.of(CREATED_LIKES, 0, CREATED_SHARES, 0));
    }

    static Map<String, Object> createModel() {
        List<Map<String, Object>> terms = List.of(
                Map.of("feature", LIKES, "weight", 1, "null_value", 0),
                Map.of("feature", SHARES, "weight", RADIX, "null_value", 0),
                Map.of("feature", CREATED_LIKES, "weight", 1, "null_value", 0),
                Map.of("feature", CREATED_SHARES, "weight", RADIX, "null_value", 0));
        return Map.of("format", "linear", "terms", terms);
    }

    /** Returns the score of a new entity after {@code events} in their order, or {@code ABSENT}. */
    static int computeScore(List<CounterEvent> events) {
        int score = ABSENT;
        for (CounterEvent event : events) {
            score = score == ABSENT && event.kind != Kind.WRITE ? ABSENT : event.applyTo(score);
        }
        return score;
    }

    /** Returns the score of an existing group after this event. */
    int applyTo(int score) {
        return switch (kind) {
            case WRITE -> value * RADIX + value;
            case UPDATE_LIKES -> score / RADIX * RADIX + value;
            case UPDATE_SHARES -> value * RADIX + score % RADIX;
            case DELETE -> ABSENT;
        };
    }

    static String describeScore(int score) {
        return score == ABSENT ? "no counters" : "%d likes and %d shares".formatted(score % RADIX, score / RADIX);
    }

    CounterEvent withTtl(Duration newTtl) {
        return new CounterEvent(kind, value, timeMillis, newTtl);
    }

    String getPath() {
        return switch (kind) {
            case WRITE -> "/v1/features/write";
            case UPDATE_LIKES, UPDATE_SHARES -> "/v1/features/update";
            case DELETE -> "/v1/entities/delete";
        };
    }

    Map<String, Object> createBody(long id) {
        String group = Group.ENGAGEMENT.getName();
        Map<String, Object> body = new HashMap<>(Map.of("scope", "candidate"));
        switch (kind) {
            case WRITE -> {
                body.put("groups", List.of(group));
                body.put(
                        "rows",
                        List.of(Map.of("id", id, LIKES, value, SHARES, value, group, Group.createVector(value))));
            }
            case UPDATE_LIKES, UPDATE_SHARES -> {
                List<String> names = ttl == null ? List.of(LIKES, SHARES) : List.of(CREATED_LIKES, CREATED_SHARES);
                body.put("rows", List.of(Map.of("id", id, names.get(kind == Kind.UPDATE_LIKES ? 0 : 1), value)));
                if (ttl != null) {
                    body.put("create_missing", true);
                }
            }
            case DELETE -> body.put("ids", List.of(id));
        }
        if (timeMillis != null) {
            body.put("event_time_ms", timeMillis);
        }
        if (ttl != null) {
            body.put("ttl_s", ttl.toSeconds());
        }
        return body;
    }

    /** Gives the time within its second, which is the event's index in its stream. */
    @Override
    public String toString() {
        return kind + " " + value + (timeMillis == null ? "" : " at " + timeMillis % 1000)
                + (ttl == null ? "" : " for " + ttl);
    }
}
