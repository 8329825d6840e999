package io.trimfan.systemtest.storecheck;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.storecheck.StoreHistory.Exchange;
import io.trimfan.systemtest.storecheck.StoreHistory.Register;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What one response says about one register.
 *
 * @param stamp the score, {@code ABSENT}, {@link #FAILED} or {@link #INVALID}
 * @param revision the entity's revision that the response names, or null
 */
record Read(Register register, int stamp, String revision, Exchange exchange) {
    /** The fetch failed, or the partition is missing. */
    static final int FAILED = -1;

    /** A score that is no positive integer, or a slot that has no score and no reason that fits. */
    static final int INVALID = -2;

    private static final Set<String> ABSENCE_REASONS =
            Set.of("ENTITY_NOT_FOUND", "ENTITY_DELETED", "GROUP_NOT_WRITTEN");

    /** Returns the distinct reads of a response, or a failed read of each register if the call failed. */
    static List<Read> parseExchange(Exchange exchange) {
        JsonNode response =
                JsonText.parse(exchange.call().isSuccessful() ? exchange.call().body() : "{}");
        Map<Group, JsonNode> results = new HashMap<>();
        response.path("results")
                .forEach(result -> results.put(
                        Group.ofPartition(result.required("partition").asText()), result));
        List<Read> reads = new ArrayList<>();
        int candidateCount = exchange.candidateIds().size();
        for (Group group : Group.CANDIDATE_GROUPS) {
            int[] stamps = parseStamps(results.get(group), candidateCount);
            for (int index = 0; index < candidateCount; index++) {
                reads.add(new Read(
                        new Register(group, exchange.candidateIds().get(index)),
                        stamps[index],
                        response.path("candidate_revisions").path(index).textValue(),
                        exchange));
            }
        }
        Register user = new Register(Group.PROFILE, exchange.userId());
        String userRevision = response.path("user_revision").textValue();
        JsonNode profileResult = results.get(Group.PROFILE);
        int[] userStamps = parseStamps(profileResult, candidateCount);
        // The slot of a deleted candidate says nothing about the user. The candidate's own registers are checked above.
        IntStream.range(0, candidateCount)
                .filter(index -> !isDeleted(profileResult, index))
                .map(index -> userStamps[index])
                .distinct()
                .forEach(stamp -> reads.add(new Read(user, stamp, userRevision, exchange)));
        return reads;
    }

    private static boolean isDeleted(JsonNode result, int index) {
        return result != null
                && result.path("unscored")
                        .valueStream()
                        .anyMatch(unscored -> unscored.required("index").asInt() == index
                                && unscored.required("reason").asText().equals("ENTITY_DELETED"));
    }

    Call getCall() {
        return exchange.call();
    }

    static int[] parseStamps(JsonNode result, int candidateCount) {
        int[] stamps = new int[candidateCount];
        if (result == null) {
            Arrays.fill(stamps, FAILED);
            return stamps;
        }
        for (int index = 0; index < candidateCount; index++) {
            float score = result.required("scores").path(index).floatValue();
            stamps[index] = score >= 1 && score == (int) score ? (int) score : INVALID;
        }
        for (JsonNode unscored : result.path("unscored")) {
            String reason = unscored.required("reason").asText();
            int index = unscored.required("index").asInt();
            if (!result.required("scores").path(index).isNull()) {
                stamps[index] = INVALID;
            } else if (reason.equals("FETCH_FAILED")) {
                stamps[index] = FAILED;
            } else if (ABSENCE_REASONS.contains(reason)) {
                stamps[index] = StoreHistory.ABSENT;
            }
        }
        return stamps;
    }
}
