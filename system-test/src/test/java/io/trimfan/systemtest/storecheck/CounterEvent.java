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
 * @param ttl null if a write has none
 */
record CounterEvent(Kind kind, int value, Long timeMillis, Duration ttl) {
    static final String PARTITION = "check3";

    private static final String LIKES = "check_likes";
    private static final String SHARES = "check_shares";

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
        return Stream.of(LIKES, SHARES)
                .map(name -> Map.of(
                        "name",
                        name,
                        "group",
                        Group.ENGAGEMENT.getName(),
                        "scope",
                        "candidate",
                        "type",
                        "int32",
                        "nullable",
                        true));
    }

    static Map<String, Object> createModel() {
        List<Map<String, Object>> terms = List.of(
                Map.of("feature", LIKES, "weight", 1, "null_value", 0),
                Map.of("feature", SHARES, "weight", RADIX, "null_value", 0));
        return Map.of("format", "linear", "terms", terms);
    }

    /** Returns the score of a new entity after {@code events} in their order, or {@code ABSENT}. */
    static int computeScore(List<CounterEvent> events) {
        int score = ABSENT;
        for (CounterEvent event : events) {
            score = switch (event.kind) {
                case WRITE -> event.value * RADIX + event.value;
                case UPDATE_LIKES -> score == ABSENT ? ABSENT : score / RADIX * RADIX + event.value;
                case UPDATE_SHARES -> score == ABSENT ? ABSENT : event.value * RADIX + score % RADIX;
                case DELETE -> ABSENT;
            };
        }
        return score;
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
            case UPDATE_LIKES -> body.put("rows", List.of(Map.of("id", id, LIKES, value)));
            case UPDATE_SHARES -> body.put("rows", List.of(Map.of("id", id, SHARES, value)));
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
