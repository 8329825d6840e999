package io.trimfan.systemtest.promises;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.blackbox.Threads;
import io.trimfan.systemtest.promises.History.Entity;
import io.trimfan.systemtest.promises.History.RowChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Writes and deletes rows through the roots, one call at a time, and records each entity's changes. Thread-safe. */
final class FeatureWriter {
    private static final int BATCH_SIZE = 250;
    private static final long FIRST_EXTRA_ID = 1_000_000;

    /** The entities of a failed call never change again, so an outage must not fail many calls. */
    private static final Duration FAILURE_BACKOFF = Duration.ofMillis(500);

    private final Cluster cluster;
    private final History history;
    private final RandomGenerator random;
    private final List<String> candidateGroups = new ArrayList<>();

    /** The root of the next call. */
    private String root = Cluster.REUSE_ROOT;

    FeatureWriter(Cluster cluster, History history, RandomGenerator random) {
        this.cluster = cluster;
        this.history = history;
        this.random = random;
    }

    synchronized void backfillUsers() {
        writeRows(Feature.USER, Set.of("profile"), LongStream.range(0, Request.USER_COUNT));
    }

    /** Writes {@code group} for about {@code percent} of the candidates, and includes it in later random changes. */
    synchronized void backfillCandidates(String group, int percent) {
        if (!candidateGroups.contains(group)) {
            candidateGroups.add(group);
        }
        for (long firstId = 0; firstId < Request.CANDIDATE_COUNT; firstId += BATCH_SIZE) {
            drawRoot();
            writeRows(
                    Feature.CANDIDATE,
                    Set.of(group),
                    LongStream.range(firstId, firstId + BATCH_SIZE).filter(_ -> random.nextInt(100) < percent));
        }
    }

    /** Writes candidates that no request names, so the history does not record them. */
    synchronized void writeExtraCandidates(int rowCount) {
        Set<String> groups = Set.of("content", Feature.COLD_START_GROUP, Feature.ADDED_GROUP);
        for (long firstIndex = 0; firstIndex < rowCount; firstIndex += BATCH_SIZE) {
            Map<String, Object> values = Feature.createRow(groups, random.nextLong());
            List<Map<String, Object>> rows = LongStream.range(firstIndex, Math.min(rowCount, firstIndex + BATCH_SIZE))
                    .mapToObj(index -> {
                        Map<String, Object> row = new HashMap<>(values);
                        row.put("id", FIRST_EXTRA_ID + index);
                        return row;
                    })
                    .toList();
            Call call = sendChange(
                    "/v1/features/write", Map.of("scope", Feature.CANDIDATE, "groups", groups, "rows", rows));
            if (!call.isSuccessful()) {
                throw new IllegalStateException("a write of extra candidates failed: " + call);
            }
        }
    }

    synchronized void applyRandomChange() {
        if (!drawRoot()) {
            return;
        }
        LongStream ids = LongStream.generate(() -> Request.drawId(Request.CANDIDATE_COUNT, random))
                .limit(4);
        switch (random.nextInt(8)) {
            case 0 -> writeRows(Feature.USER, Set.of("profile"), LongStream.of(random.nextInt(Request.USER_COUNT)));
            case 1 -> deleteCandidates(ids);
            case 2, 3 -> writeRows(Feature.CANDIDATE, Set.copyOf(candidateGroups), ids);
            default ->
                writeRows(Feature.CANDIDATE, Set.of(candidateGroups.get(random.nextInt(candidateGroups.size()))), ids);
        }
    }

    /** Chooses the root of the next call, and returns false if none is writable. */
    private boolean drawRoot() {
        List<String> roots = cluster.listWritableRoots();
        if (!roots.isEmpty()) {
            root = roots.get(random.nextInt(roots.size()));
        }
        return !roots.isEmpty();
    }

    private void writeRows(String scope, Set<String> groups, LongStream ids) {
        List<Entity> entities = selectEntities(scope, ids);
        long seed = random.nextLong();
        List<Map<String, Object>> rows = new ArrayList<>();
        for (Entity entity : entities) {
            rows.add(Feature.createRow(groups, seed + entity.id()));
            rows.getLast().put("id", entity.id());
        }
        Call call = sendChange("/v1/features/write", Map.of("scope", scope, "groups", groups, "rows", rows));
        JsonNode response = JsonText.parse(call.isSuccessful() ? call.body() : "{}");
        for (int index = 0; index < entities.size(); index++) {
            Entity entity = entities.get(index);
            List<RowChange> changes = history.getChanges(entity);
            Map<String, Long> seedByGroup = new HashMap<>(
                    changes.isEmpty() ? Map.of() : changes.getLast().seedByGroup());
            groups.forEach(group -> seedByGroup.put(group, seed + entity.id()));
            changes.add(
                    new RowChange(call, response.path("revisions").path(index).textValue(), seedByGroup));
        }
    }

    private void deleteCandidates(LongStream ids) {
        List<Entity> entities = selectEntities(Feature.CANDIDATE, ids);
        Call call = sendChange(
                "/v1/entities/delete",
                Map.of(
                        "scope",
                        Feature.CANDIDATE,
                        "ids",
                        entities.stream().map(Entity::id).toList()));
        entities.forEach(entity -> history.getChanges(entity).add(new RowChange(call, null, Map.of())));
    }

    /** Leaves out the entities whose last change failed, since the result of another change would be unknown. */
    private List<Entity> selectEntities(String scope, LongStream ids) {
        return ids.distinct()
                .mapToObj(id -> new Entity(scope, id))
                .filter(entity -> history.getChanges(entity).stream()
                        .allMatch(change -> change.call().isSuccessful()))
                .toList();
    }

    private Call sendChange(String path, Map<String, Object> body) {
        Call call = cluster.sendPost(root, path, JsonText.toText(body));
        if (!call.isSuccessful()) {
            Threads.sleepFor(FAILURE_BACKOFF);
        }
        return call;
    }
}
