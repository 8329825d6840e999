package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.blackbox.Threads.waitUntil;
import static java.util.stream.Collectors.toMap;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.HttpCalls;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.promises.Promise.Violation;
import io.trimfan.systemtest.promises.ZonedCluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads from the nodes what no response shows: each leaf's partition, and whether a fault has left a trace. */
record ClusterMonitor(ZonedCluster cluster, History history) {
    private static final Pattern LEAF_PARTITION = Pattern.compile("trimfan_leaf_info\\{[^}]*partition=\"([^\"]+)\"");
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration SAMPLE_TIME = Duration.ofSeconds(2);
    private static final double MIN_RESIDENT_SHARE = 0.9;
    private static final double MAX_INDEX_AGE_SECONDS = 2;

    /** Returns the partition in a leaf's metrics, or null if it has none. */
    static String findPartition(Call metrics) {
        Matcher matcher = LEAF_PARTITION.matcher(metrics.body());
        return matcher.find() ? matcher.group(1) : null;
    }

    void startRecordingPartitions() {
        for (NodeProcess leaf : cluster.listNodes(Role.LEAF)) {
            Thread.startVirtualThread(() -> {
                while (true) {
                    Call metrics = leaf.sendGet("/metrics");
                    String partition = findPartition(metrics);
                    // A spare names its new partition while it is still loading.
                    if (partition != null
                            && HttpCalls.parseMetric(metrics, "trimfan_leaf_scored_requests_total")
                                            .sum()
                                    > 0) {
                        history.recordPartition(leaf.toString(), partition, System.nanoTime());
                    }
                    sleepFor(POLL_INTERVAL);
                }
            });
        }
    }

    /** Waits under load until the cluster has recovered unaided, and returns the conditions that it did not reach. */
    List<Violation> waitForRecovery() {
        List<Violation> violations = new ArrayList<>();
        for (NodeProcess node : cluster.listNodes(Role.values())) {
            waitForCondition(
                    node + " is ready",
                    () -> node.isStarted() && node.sendGet("/health/ready").isSuccessful(),
                    violations);
        }
        waitForCondition(
                "one publisher is active",
                () -> cluster.findNodes(Role.PUBLISHER, "trimfan_publisher_active")
                                .size()
                        == 1,
                violations);
        for (String model : Request.MODELS) {
            waitForCondition(
                    model + " has converged",
                    () -> cluster.tryCommand("rollout status " + model)
                            .output()
                            .matches("(?s).*\"converged\" *: *true.*"),
                    violations);
        }
        for (NodeProcess root : cluster.listNodes(Role.ROOT)) {
            if (!root.toString().equals(Cluster.PLAIN_ROOT)) {
                waitForCondition(
                        root + " sends resident frames from a current index", () -> isResident(root), violations);
            }
        }
        if (!violations.isEmpty()) {
            cluster.writeJsonFile(
                    "metrics-%d.json".formatted(System.nanoTime()),
                    cluster.listNodes(Role.values()).stream()
                            .collect(toMap(
                                    NodeProcess::toString,
                                    node -> node.sendGet("/metrics").body())));
        }
        return violations;
    }

    private static void waitForCondition(String description, BooleanSupplier condition, List<Violation> violations) {
        if (!waitUntil(condition, RECOVERY_TIMEOUT)) {
            violations.add(new Violation(
                    Promise.RECOVERY,
                    "expected within %d s of the fault's end: %s"
                            .formatted(RECOVERY_TIMEOUT.toSeconds(), description)));
        }
    }

    private static boolean isResident(NodeProcess root) {
        Call before = root.sendGet("/metrics");
        sleepFor(SAMPLE_TIME);
        Call after = root.sendGet("/metrics");
        return getIncrease(before, after, "trimfan_root_resident_replies_total")
                        > MIN_RESIDENT_SHARE * getIncrease(before, after, "trimfan_root_replies_total")
                && HttpCalls.parseMetric(after, "trimfan_root_index_age_seconds")
                                .sum()
                        < MAX_INDEX_AGE_SECONDS;
    }

    private static double getIncrease(Call before, Call after, String counter) {
        return HttpCalls.parseMetric(after, counter).sum()
                - HttpCalls.parseMetric(before, counter).sum();
    }
}
