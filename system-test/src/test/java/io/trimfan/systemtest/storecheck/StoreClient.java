package io.trimfan.systemtest.storecheck;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.HttpCalls;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StoreHistory.Exchange;
import io.trimfan.systemtest.storecheck.StoreHistory.Register;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Calls the roots, and records each call in the history. Thread-safe. */
final class StoreClient {
    private final ClusterAccess cluster;
    private final StoreHistory history;
    private final int deadlineMillis;
    private final AtomicInteger nextStamp = new AtomicInteger(1);

    StoreClient(ClusterAccess cluster, StoreHistory history, int deadlineMillis) {
        this.cluster = cluster;
        this.history = history;
        this.deadlineMillis = deadlineMillis;
    }

    /** Writes {@code groups}, which have one scope, with a new stamp for each register. */
    Call writeRows(String root, List<Group> groups, List<Long> ids) {
        int firstStamp = nextStamp.getAndAdd(ids.size() * groups.size());
        if (nextStamp.get() > Group.MAX_STAMP) {
            throw new IllegalStateException("the run needs more than %d stamps".formatted(Group.MAX_STAMP));
        }
        int stamp = firstStamp;
        List<Map<String, Object>> rows = new ArrayList<>();
        for (long id : ids) {
            rows.add(new HashMap<>(Map.of("id", id)));
            for (Group group : groups) {
                rows.getLast().put(group.getName(), Group.createVector(stamp++));
            }
        }
        List<String> names = groups.stream().map(Group::getName).toList();
        Call call = sendPost(
                root,
                "/v1/features/write",
                Map.of("scope", groups.getFirst().getScope(), "groups", names, "rows", rows));
        JsonNode revisions =
                JsonText.parse(call.isSuccessful() ? call.body() : "{}").path("revisions");
        Call recordedCall = call.isSuccessful() ? removeBody(call) : call;
        stamp = firstStamp;
        for (int index = 0; index < ids.size(); index++) {
            String revision = revisions.path(index).textValue();
            for (Group group : groups) {
                history.changes().add(new Change(new Register(group, ids.get(index)), stamp++, revision, recordedCall));
            }
        }
        return call;
    }

    /** Deletes entities. {@code groups} are all those of their scope. */
    void deleteEntities(String root, List<Group> groups, List<Long> ids) {
        Call call = sendPost(
                root, "/v1/entities/delete", Map.of("scope", groups.getFirst().getScope(), "ids", ids));
        for (long id : ids) {
            for (Group group : groups) {
                history.changes().add(new Change(new Register(group, id), StoreHistory.ABSENT, null, call));
            }
        }
    }

    Exchange scoreCandidates(String root, long userId, List<Long> candidateIds, boolean audit) {
        Exchange exchange = new Exchange(
                userId, candidateIds, audit, sendScoreRequest(root, userId, candidateIds, Group.PARTITIONS));
        history.exchanges().add(exchange);
        return exchange;
    }

    /** Sends a request that the history does not record. */
    Call sendScoreRequest(String root, long userId, List<Long> ids, List<String> partitions) {
        return sendPost(
                root,
                "/v1/score",
                Map.of(
                        "user_id",
                        userId,
                        "candidate_ids",
                        ids,
                        "deadline_ms",
                        deadlineMillis,
                        "partitions",
                        partitions));
    }

    Call sendPost(String root, String path, Map<String, Object> body) {
        return HttpCalls.sendRequest(
                root,
                HttpCalls.createPost(cluster.getRootAddress(root), path, JsonText.toText(body))
                        .header(
                                "Authorization",
                                "Bearer " + cluster.getToken(path.equals("/v1/score") ? "score" : "write")));
    }

    // Every register of a batch refers to the call, so a saved history would repeat the body for each.
    private static Call removeBody(Call call) {
        return new Call(call.root(), call.startNanos(), call.endNanos(), call.status(), "");
    }
}
