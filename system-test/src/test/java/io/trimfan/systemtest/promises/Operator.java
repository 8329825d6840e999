package io.trimfan.systemtest.promises;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Commands.CommandResult;
import io.trimfan.systemtest.promises.History.Rollout;
import io.trimfan.systemtest.promises.History.Version;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Publishes and rolls out models with the command line, and records what each command confirmed. */
record Operator(Cluster cluster, History history, long seed) {
    private static final Map<String, Set<String>> FEATURES_BY_VERSION = Map.ofEntries(
            Map.entry("c1", Set.of("age", "interests", "hour", "embedding", "tag_ids", "like_count", "affinity")),
            Map.entry("c2", Set.of("age", "hour", "embedding", "thumbnail", "ctr", "aesthetics")),
            // Shares no candidate feature with c1, so it needs a table of its own.
            Map.entry("c3", Set.of("interests", "thumbnail", "daily_views", "share_count", "affinity")),
            // Reads no candidate group without a cold-start row, so it scores unknown candidates too.
            Map.entry("s1", Set.of("followed_ids", "ctr", "daily_views", "like_count")),
            // Its payloads have the size of s1's, so only the signature tells them apart.
            Map.entry("s2", Set.of("followed_ids", "ctr", "daily_views", "share_count")),
            // Has the signature of s1, so only the version tells them apart.
            Map.entry("s3", Set.of("followed_ids", "ctr", "daily_views", "like_count")));

    void applyCatalog(Predicate<Feature> filter) {
        cluster.runCommand("catalog apply", cluster.writeJsonFile("catalog.json", Feature.createCatalog(filter)));
    }

    void publishVersion(String version) {
        String model = version.startsWith("c") ? "click" : "share";
        LinearModel content =
                LinearModel.of(FEATURES_BY_VERSION.get(version), new SplittableRandom(seed ^ version.hashCode()));
        JsonNode output = cluster.runCommand(
                "model publish %s --version %s".formatted(model, version),
                cluster.writeJsonFile(version + ".json", content.toJson()));
        history.versions()
                .put(version, new Version(output.required("signature_id").asText(), content));
    }

    void deployModel(String model, String version, String partitions) {
        changeDeployment(
                model, "model deploy --version %s --partitions %s".formatted(version, partitions), version, null);
    }

    /** Skips the backfill check, because entities whose last change failed are never backfilled. */
    void startCanary(String model, String version, int percent) {
        changeDeployment(
                model,
                "rollout start --force --version %s --percent %d".formatted(version, percent),
                history.getRollouts(model).getLast().stableVersion(),
                version);
    }

    void startUserCanary(String model, String version, int userPercent) {
        changeDeployment(
                model,
                "rollout start --force --version %s --user-percent %d".formatted(version, userPercent),
                history.getRollouts(model).getLast().stableVersion(),
                version,
                userPercent);
    }

    /** Skips the verdict, because random weights give each version another score distribution. */
    void promoteCanary(String model) {
        changeDeployment(
                model,
                "rollout promote --force",
                history.getRollouts(model).getLast().canaryVersion(),
                null);
    }

    void rollBackCanary(String model) {
        changeDeployment(
                model, "rollout rollback", history.getRollouts(model).getLast().stableVersion(), null);
    }

    /** Rolls back while {@code leaf} is paused. The command must name that leaf, and say that the change is saved. */
    void rollBackWithoutLeaf(String model, String leaf) {
        long startNanos = System.nanoTime();
        CommandResult result = cluster.tryCommand("rollout rollback --timeout 1s " + model);
        if (result.exitCode() == 0
                || !result.error().contains("saved")
                || !result.error().contains(leaf)) {
            throw new IllegalStateException("a rollback without %s gave %s".formatted(leaf, result));
        }
        String stableVersion = history.getRollouts(model).getLast().stableVersion();
        history.rollouts()
                .add(new Rollout(model, startNanos, System.nanoTime(), stableVersion, null, List.of(), 0, List.of()));
    }

    void rollBackToVersion(String model, String version) {
        changeDeployment(model, "rollout rollback --to " + version, version, null);
    }

    /** Whether the registry lists the model's confirmed changes, and no others. */
    boolean isHistoryIntact(String model) {
        List<Long> reasons = cluster.runCommand("rollout history " + model).findValuesAsText("reason").stream()
                .map(Long::valueOf)
                .sorted()
                .toList();
        return reasons.equals(
                history.getRollouts(model).stream().map(Rollout::startNanos).toList());
    }

    private void changeDeployment(String model, String command, String stableVersion, String canaryVersion) {
        changeDeployment(model, command, stableVersion, canaryVersion, 0);
    }

    private void changeDeployment(
            String model, String command, String stableVersion, String canaryVersion, int userPercent) {
        long startNanos = System.nanoTime();
        JsonNode output = cluster.runCommand("%s %s --reason=%d".formatted(command, model, startNanos));
        List<String> canaryLeaves = output.required("canary_leaves")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
        history.rollouts()
                .add(new Rollout(
                        model,
                        startNanos,
                        System.nanoTime(),
                        stableVersion,
                        canaryVersion,
                        canaryLeaves,
                        userPercent,
                        List.of()));
    }
}
