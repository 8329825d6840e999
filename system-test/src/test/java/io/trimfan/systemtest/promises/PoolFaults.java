package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.blackbox.Threads.waitUntil;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.HttpCalls;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.promises.ZonedCluster.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Faults that make the pool move a leaf, and faults during that move. */
final class PoolFaults {
    /** A move starts 25 s after a crash, or 27 s later if the controller crashed too. */
    private static final Duration MOVE_START_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration MOVE_END_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(30);
    private static final int MIN_REPLICA_COUNT = 2;
    private static final String CONTROLLER_MESSAGE = "This leaf now assigns the pool's partitions";

    private PoolFaults() {}

    static List<NodeProcess> listReplicas(FaultContext context, String partition) {
        return context.cluster().listNodes(Role.LEAF).stream()
                .filter(leaf ->
                        partition.equals(context.getHistory().findPartition(leaf.toString(), System.nanoTime())))
                .toList();
    }

    /** Fails all replicas of a partition but one, passes the first moving leaf to {@code moveAction}, and waits for a second replica. */
    static void forceReplacement(FaultContext context, Consumer<NodeProcess> moveAction) {
        // The leaves of a canary do not move.
        Request.MODELS.forEach(context.rollouts()::endCanary);
        String partition = Request.PARTITIONS.stream()
                .min(Comparator.comparingInt(name -> listReplicas(context, name).size()))
                .orElseThrow();
        List<NodeProcess> replicas = listReplicas(context, partition);
        List<NodeProcess> failedReplicas = replicas.subList(1, replicas.size());
        FaultAction action = context.drawElement(
                List.of(FaultAction.KILL, FaultAction.POWER_LOSS, FaultAction.PAUSE, FaultAction.CUT_OFF));
        context.failNodes(failedReplicas, action, () -> {
            NodeProcess movingLeaf = waitForMove(context, partition, replicas);
            if (movingLeaf != null) {
                moveAction.accept(movingLeaf);
            }
            if (movingLeaf == null
                    || !waitUntil(
                            () -> listReplicas(context, partition).stream()
                                            .filter(leaf -> !failedReplicas.contains(leaf))
                                            .count()
                                    >= MIN_REPLICA_COUNT,
                            MOVE_END_TIMEOUT)) {
                context.addViolation(
                        Promise.RECOVERY, "the pool did not replace %s of %s".formatted(failedReplicas, partition));
            }
            sleepFor(History.RECOVERY_TIME);
        });
    }

    static void failNodesInMove(FaultContext context) {
        forceReplacement(context, movingLeaf -> {
            String partition = context.getHistory().findPartition(movingLeaf.toString(), System.nanoTime());
            List<NodeProcess> peers = listReplicas(context, Objects.toString(partition, "")).stream()
                    .filter(leaf -> leaf != movingLeaf)
                    .skip(context.random().nextInt(2))
                    .toList();
            List<NodeProcess> targets = context.drawElement(
                    List.of(List.of(movingLeaf), List.of(findController(context.cluster())), peers));
            // A spare has no peers, and the controller may be among the replicas that have already failed.
            context.failNodes(context.cluster().getFailedNodes().containsAll(targets) ? List.of(movingLeaf) : targets);
        });
    }

    /** Pauses the moving leaf, so that the move lasts until canaries on nearly all leaves have started. */
    static void startCanariesInMove(FaultContext context) {
        forceReplacement(context, movingLeaf -> {
            context.failNodes(List.of(movingLeaf), FaultAction.PAUSE, context.rollouts()::startWideCanaries);
            sleepFor(context.drawDuration());
            Request.MODELS.forEach(context.rollouts()::endCanary);
        });
    }

    /** Returns a leaf that is moving, or that has just joined {@code partition}, or null after the timeout. */
    private static NodeProcess waitForMove(FaultContext context, String partition, List<NodeProcess> oldReplicas) {
        long endNanos = System.nanoTime() + MOVE_START_TIMEOUT.toNanos();
        while (System.nanoTime() < endNanos) {
            for (NodeProcess leaf : context.cluster().listNodes(Role.LEAF)) {
                if (!oldReplicas.contains(leaf)) {
                    Call metrics = leaf.sendGet("/metrics");
                    boolean isMoving = HttpCalls.parseMetric(metrics, "trimfan_leaf_moving")
                                    .sum()
                            > 0;
                    if (isMoving || partition.equals(ClusterMonitor.findPartition(metrics))) {
                        History.printEvent(
                                "%s %s %s".formatted(leaf, isMoving ? "is moving to" : "has joined", partition));
                        return leaf;
                    }
                }
            }
            sleepFor(POLL_INTERVAL);
        }
        return null;
    }

    /** Returns the leaf that last logged that it is the controller. A log line starts with its time. */
    private static NodeProcess findController(ZonedCluster cluster) {
        return cluster.listNodes(Role.LEAF).stream()
                .max(Comparator.comparing(leaf -> {
                    try {
                        return Files.readAllLines(cluster.getLogFile(leaf)).stream()
                                .filter(line -> line.contains(CONTROLLER_MESSAGE))
                                .reduce("", (_, last) -> last);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }))
                .orElseThrow();
    }
}
