package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.blackbox.Threads.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.Commands.CommandResult;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.promises.History.Rollout;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Canaries, promotions and rollbacks while nodes fail. Unlike {@link Operator}, it expects commands that do not reach
 * every leaf or the registry, and records what each one saved. Only one thread at a time may change a model.
 */
record RandomRollouts(Cluster cluster, History history) {
    private static final Map<String, List<String>> VERSIONS_BY_MODEL =
            Map.of("click", List.of("c1", "c2", "c3"), "share", List.of("s1", "s2", "s3"));

    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration REGISTRY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(8);
    private static final Pattern LEAF_ID = Pattern.compile("leaf-[0-9]+");

    /** Takes random steps while {@code action} runs. */
    void runWithRollouts(RandomGenerator random, Runnable action) {
        CompletableFuture<Void> result = CompletableFuture.runAsync(action, Thread::startVirtualThread);
        while (!waitUntil(result::isDone, Duration.ofMillis(random.nextLong(MAX_STEP_INTERVAL.toMillis())))) {
            takeStep(Request.MODELS.get(random.nextInt(Request.MODELS.size())), random);
        }
        result.join();
    }

    void deployModel(String model, String version, String partitions) {
        changeDeployment(
                model,
                "model deploy --force --version %s --partitions %s".formatted(version, partitions),
                version,
                null,
                0);
    }

    /** Starts a canary by leaf or by user, unless one is running. */
    void startCanary(String model, RandomGenerator random) {
        if (getState(model).canaryVersion() == null) {
            List<String> versions = listOtherVersions(model);
            startCanary(model, versions.get(random.nextInt(versions.size())), random.nextBoolean(), 50);
        }
    }

    /** A share of 100% would also select the leaves that arrive later, which the command does not name. */
    void startWideCanaries() {
        runForEach(
                Request.MODELS,
                model -> startCanary(model, listOtherVersions(model).getFirst(), false, 99));
    }

    /** Rolls back the canary, if one is running. */
    void endCanary(String model) {
        if (getState(model).canaryVersion() != null) {
            changeDeployment(model, "rollout rollback", getState(model).stableVersion(), null, 0);
        }
    }

    private void takeStep(String model, RandomGenerator random) {
        Rollout state = getState(model);
        List<String> earlierVersions = listOtherVersions(model).stream()
                .filter(version -> history.getRollouts(model).stream()
                        .anyMatch(rollout -> rollout.stableVersion().equals(version)))
                .toList();
        if (state.canaryVersion() == null && (earlierVersions.isEmpty() || random.nextInt(3) > 0)) {
            startCanary(model, random);
        } else if (state.canaryVersion() == null) {
            String version = earlierVersions.get(random.nextInt(earlierVersions.size()));
            changeDeployment(model, "rollout rollback --to " + version, version, null, 0);
        } else if (random.nextBoolean()) {
            changeDeployment(model, "rollout promote --force", state.canaryVersion(), null, 0);
        } else {
            endCanary(model);
        }
    }

    private void startCanary(String model, String version, boolean isByUser, int percent) {
        changeDeployment(
                model,
                "rollout start --force --version %s %s %d"
                        .formatted(version, isByUser ? "--user-percent" : "--percent", percent),
                getState(model).stableVersion(),
                version,
                isByUser ? percent : 0);
    }

    private void changeDeployment(
            String model, String command, String stableVersion, String canaryVersion, int userPercent) {
        long startNanos = System.nanoTime();
        CommandResult result = cluster.tryCommand(
                "%s %s --reason=%d --timeout=%ds".formatted(command, model, startNanos, COMMAND_TIMEOUT.toSeconds()));
        Call call = new Call(
                command,
                startNanos,
                System.nanoTime(),
                result.exitCode(),
                result.error().strip());
        History.printEvent("%s %s: exit code %d %.150s".formatted(command, model, result.exitCode(), call.body()));
        JsonNode output = JsonText.parse(result.output());
        List<String> unconvergedLeaves = LEAF_ID.matcher(result.error())
                .results()
                .map(MatchResult::group)
                .toList();
        long endNanos = call.endNanos();
        if (!output.has("saved")) {
            history.failedCommands().add(call);
            // An error that does not say "saved" leaves the outcome open, and only the registry knows it.
            if (!readRegistry("rollout history " + model)
                            .findValuesAsText("reason")
                            .contains(Long.toString(startNanos))
                    && !result.error().contains("is saved")) {
                return;
            }
            output = readRegistry("rollout status " + model);
            unconvergedLeaves = List.copyOf(history.partitionTimelines().keySet());
        }
        List<String> canaryLeaves = output.required("canary_leaves")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
        history.rollouts()
                .add(new Rollout(
                        model,
                        startNanos,
                        endNanos,
                        stableVersion,
                        canaryVersion,
                        canaryLeaves,
                        userPercent,
                        unconvergedLeaves));
    }

    private JsonNode readRegistry(String command) {
        long endNanos = System.nanoTime() + REGISTRY_TIMEOUT.toNanos();
        while (System.nanoTime() < endNanos) {
            CommandResult result = cluster.tryCommand(command);
            if (result.exitCode() == 0) {
                return JsonText.parse(result.output());
            }
            sleepFor(History.RECOVERY_TIME);
        }
        return cluster.runCommand(command);
    }

    private List<String> listOtherVersions(String model) {
        return VERSIONS_BY_MODEL.get(model).stream()
                .filter(version -> !version.equals(getState(model).stableVersion()))
                .toList();
    }

    private Rollout getState(String model) {
        return history.getRollouts(model).getLast();
    }
}
