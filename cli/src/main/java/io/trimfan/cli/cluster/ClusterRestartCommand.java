package io.trimfan.cli.cluster;

import io.trimfan.cli.OutputOption;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.Node;
import io.trimfan.launcher.NodeRole;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        description = "Drain one process if it is running, start it again, and wait until it is ready.")
final class ClusterRestartCommand implements Runnable {
    @Mixin
    private DirectoryOption directory;

    @Mixin
    private OutputOption output;

    @Option(names = "--node", required = true, paramLabel = "ID", description = "An ID from 'cluster status'.")
    private String nodeId;

    @Override
    public void run() {
        LocalCluster cluster = directory.openCluster();
        cluster.stopNode(nodeId);
        cluster.launchNode(nodeId);
        List<String> awaitedMembers = findAwaitedMembers(cluster);
        if (awaitedMembers.isEmpty()) {
            cluster.waitUntilReady(nodeId);
        }
        String state = !awaitedMembers.isEmpty()
                ? "waits for " + String.join(" and ", awaitedMembers)
                : cluster.isReady(nodeId) ? "is ready" : "has not caught up; see " + cluster.getLogFile(nodeId);
        output.printResult(ClusterStatus.of(cluster), () -> output.printLine("%s restarted and %s.", nodeId, state));
    }

    /**
     * A registry without a leader elects one only when every member runs, and a store node starts only with a majority.
     * Waiting for one such node would time out.
     */
    private List<String> findAwaitedMembers(LocalCluster cluster) {
        NodeRole role = cluster.getNode(nodeId).role();
        List<String> stoppedIds = cluster.getNodes(role).stream()
                .map(Node::id)
                .filter(id -> !id.equals(nodeId) && !cluster.isRunning(id))
                .toList();
        boolean waits = role == NodeRole.REGISTRY
                || (role == NodeRole.FEATURE_STORE
                        && 2 * stoppedIds.size() >= cluster.getNodes(role).size());
        return waits ? stoppedIds : List.of();
    }
}
