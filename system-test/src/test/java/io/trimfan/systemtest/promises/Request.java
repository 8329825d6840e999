package io.trimfan.systemtest.promises;

import io.trimfan.systemtest.blackbox.JsonText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A scoring request.
 *
 * @param selector the request's {@code partitions} or {@code models} field, if it has one
 * @param inlineSeeds by feature name; a candidate's value comes from the seed plus the candidate's index
 */
record Request(
        long userId,
        List<Long> candidateIds,
        Map<String, List<String>> selector,
        List<String> expectedPartitions,
        Map<String, Long> inlineSeeds) {
    static final int USER_COUNT = 200;
    static final int CANDIDATE_COUNT = 3000;

    /** The IDs after the candidates', which are requested but never written. */
    private static final int UNKNOWN_CANDIDATE_COUNT = 60;

    static final Map<String, String> MODEL_BY_PARTITION = Map.of("p0", "click", "p1", "click", "p2", "share");

    static final List<String> PARTITIONS = List.of("p0", "p1", "p2");
    static final List<String> MODELS = List.of("click", "share");

    static Request generateRequest(RandomGenerator random) {
        return generateRequest(random, drawCandidateCount(random));
    }

    /** Returns one request for each user, which together name every candidate. */
    static List<Request> createAuditRequests() {
        long candidateCount = CANDIDATE_COUNT / USER_COUNT;
        return LongStream.range(0, USER_COUNT)
                .mapToObj(userId -> new Request(
                        userId,
                        LongStream.range(userId * candidateCount, (userId + 1) * candidateCount)
                                .boxed()
                                .toList(),
                        Map.of(),
                        PARTITIONS,
                        Map.of("hour", userId, "affinity", userId)))
                .toList();
    }

    static Request generateRequest(RandomGenerator random, int candidateCount) {
        List<Long> candidateIds = Stream.generate(() -> drawId(CANDIDATE_COUNT + UNKNOWN_CANDIDATE_COUNT, random))
                .limit(candidateCount)
                .toList();
        Map<String, Long> inlineSeeds = new HashMap<>(Map.of("hour", random.nextLong()));
        if (random.nextInt(50) != 0) {
            inlineSeeds.put("affinity", random.nextLong());
        }
        if (random.nextInt(20) == 0) {
            inlineSeeds.put(random.nextBoolean() ? "like_count" : "age", random.nextLong());
        }
        long userId = random.nextInt(USER_COUNT);
        return switch (random.nextInt(10)) {
            case 0 ->
                new Request(userId, candidateIds, Map.of("models", List.of("click")), List.of("p0", "p1"), inlineSeeds);
            case 1 ->
                new Request(
                        userId,
                        candidateIds,
                        Map.of("partitions", List.of("p2", "p1")),
                        List.of("p1", "p2"),
                        inlineSeeds);
            default -> new Request(userId, candidateIds, Map.of(), PARTITIONS, inlineSeeds);
        };
    }

    /** One request in ten gives every model a payload above 64 KiB, which a root sends without copying it. */
    private static int drawCandidateCount(RandomGenerator random) {
        return switch (random.nextInt(10)) {
            case 0 -> random.nextInt(300, 901);
            case 1, 2 -> random.nextInt(1, 32);
            default -> random.nextInt(32, 80);
        };
    }

    /** Favors low IDs, so that some rows are always cached and others rarely. */
    static long drawId(int entityCount, RandomGenerator random) {
        return (long) (entityCount * Math.pow(random.nextDouble(), 2));
    }

    String toBody(int deadlineMillis) {
        Map<String, Object> features = new HashMap<>();
        for (Feature feature : Feature.ALL) {
            Long seed = inlineSeeds.get(feature.name());
            if (seed != null) {
                features.put(
                        feature.name(),
                        feature.isPerCandidate()
                                ? IntStream.range(0, candidateIds.size())
                                        .mapToObj(index -> feature.generateJsonValue(seed + index))
                                        .toList()
                                : feature.generateJsonValue(seed));
            }
        }
        Map<String, Object> body = new HashMap<>(selector);
        body.putAll(Map.of(
                "user_id", userId, "candidate_ids", candidateIds, "deadline_ms", deadlineMillis, "features", features));
        return JsonText.toText(body);
    }
}
