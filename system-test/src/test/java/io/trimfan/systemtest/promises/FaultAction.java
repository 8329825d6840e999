package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.promises.ZonedCluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A way in which nodes fail. */
enum FaultAction {
    KILL,
    /** Ends the process without closing its connections. */
    POWER_LOSS,
    /** SIGTERM. */
    STOP,
    PAUSE,
    /** Drops the packets between these nodes and all others. The clients still reach them. */
    CUT_OFF,
    /** Pauses the process for about 60% of the time, as a host that steals CPU time does. */
    STUTTER;

    private static final Duration STUTTER_PAUSE_TIME = Duration.ofMillis(90);
    private static final Duration STUTTER_RUN_TIME = Duration.ofMillis(60);

    /** Fails {@code nodes} while {@code action} runs. The caller starts those that have ended. */
    void failNodes(ZonedCluster cluster, List<NodeProcess> nodes, Runnable action) {
        switch (this) {
            case KILL, STOP -> {
                runForEach(nodes, this == KILL ? NodeProcess::kill : NodeProcess::terminate);
                action.run();
            }
            case POWER_LOSS -> {
                runForEach(nodes, node -> {
                    cluster.getNetwork().removeAddress(node.getHost());
                    node.kill();
                });
                action.run();
                runForEach(
                        nodes,
                        node -> cluster.getNetwork()
                                .assignAddress(node.getHost(), node.getHost().address()));
            }
            case PAUSE -> {
                setPaused(nodes, true);
                action.run();
                setPaused(nodes, false);
            }
            case CUT_OFF -> cutLinks(cluster, nodes, cluster.listNodes(Role.values()), action);
            case STUTTER -> {
                CompletableFuture<Void> result = CompletableFuture.runAsync(action, Thread::startVirtualThread);
                while (!result.isDone()) {
                    setPaused(nodes, true);
                    sleepFor(STUTTER_PAUSE_TIME);
                    setPaused(nodes, false);
                    sleepFor(STUTTER_RUN_TIME);
                }
                result.join();
            }
        }
    }

    /** Drops the packets between {@code nodes} and those of {@code peers} that are not among them. */
    static void cutLinks(ZonedCluster cluster, List<NodeProcess> nodes, List<NodeProcess> peers, Runnable action) {
        cluster.getNetwork()
                .runWithPartition(
                        nodes.stream().map(NodeProcess::getHost).toList(),
                        peers.stream()
                                .filter(peer -> !nodes.contains(peer))
                                .map(NodeProcess::getHost)
                                .toList(),
                        action);
    }

    private static void setPaused(List<NodeProcess> nodes, boolean isPaused) {
        runForEach(nodes, node -> node.setPaused(isPaused));
    }
}
