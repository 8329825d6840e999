package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.Network;
import io.trimfan.systemtest.blackbox.Network.Host;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.blackbox.Threads;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** What one fault acts on, and the steps that faults share. {@code shard} is the fault's target. */
record FaultContext(
        FaultKind kind,
        IsolatedCluster cluster,
        StoreHistory history,
        StatusCheck statusCheck,
        SplittableRandom random,
        int shard) {

    /** Runs {@code action}, then heals the network, resumes or starts every node, and waits until the store is healthy. */
    void injectFault(Severity severity, String description, Runnable action) {
        double feedGapCount = statusCheck.countFeedGaps();
        history.recordFault("%s, shard %d, %s".formatted(kind, shard, description), severity, shard, () -> {
            action.run();
            getNetwork().healPartitions();
            getStore().startNodes();
            getStore().waitUntilHealthy();
        });
        if (severity == Severity.SINGLE) {
            statusCheck.expectFeedGapCount(feedGapCount);
        }
    }

    StoreNodes getStore() {
        return cluster.store();
    }

    Network getNetwork() {
        return cluster.network();
    }

    StoreNode findLeader() {
        return getStore().findLeader(shard);
    }

    /** Returns any replica of the shard, and its leader more than half of the time. */
    StoreNode drawNode() {
        return random.nextBoolean() ? findLeader() : drawElement(getStore().listNodes(shard));
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    List<StoreNode> listVotersExcept(StoreNode... excluded) {
        return getStore().listVoters(shard).stream()
                .filter(node -> !List.of(excluded).contains(node))
                .toList();
    }

    List<Host> listPeerHosts(StoreNode node) {
        return getStore().listNodes().stream()
                .filter(peer -> !peer.equals(node))
                .map(StoreNode::getHost)
                .toList();
    }

    List<Host> listRootHosts() {
        return cluster.roots().stream().map(NodeProcess::getHost).toList();
    }

    List<Host> listPeerAndRootHosts(StoreNode node) {
        return Stream.concat(listPeerHosts(node).stream(), listRootHosts().stream())
                .toList();
    }

    String describeNode(StoreNode node) {
        return node.readStatus().path("role").asText() + " " + node;
    }

    /** Sleeps for a random time in the range, and returns it. */
    Duration sleepBetween(double minSeconds, double maxSeconds) {
        Duration duration = Duration.ofMillis((long) (1000 * random.nextDouble(minSeconds, maxSeconds)));
        Threads.sleepFor(duration);
        return duration;
    }

    void printStep(String description) {
        System.out.printf("    %s %s%n", StoreHistory.formatTime(System.nanoTime()), description);
    }
}
