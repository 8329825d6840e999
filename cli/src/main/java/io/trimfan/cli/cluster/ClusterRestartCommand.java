package io.trimfan.cli.cluster;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.launcher.LocalCluster;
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
        String state = awaitedMembers.isEmpty() ? "is ready" : "waits for " + String.join(" and ", awaitedMembers);
        output.printResult(ClusterStatus.of(cluster), () -> output.printLine("%s restarted and %s.", nodeId, state));
    }

    /**
     * Returns the stopped voters of the node's group. The registry and a store shard elect a leader only when
     * every voter runs, so waiting for the node could time out.
     */
    private List<String> findAwaitedMembers(LocalCluster cluster) {
        List<String> voterIds = switch (cluster.getNode(nodeId).role()) {
            case REGISTRY -> cluster.getSpec().listNodeIds(NodeRole.REGISTRY);
            case FEATURE_STORE -> cluster.fetchShardVoterIds(nodeId);
            case PUBLISHER, LEAF, ROOT -> List.of();
        };
        return voterIds.contains(nodeId)
                ? voterIds.stream()
                        .filter(id -> !id.equals(nodeId) && !cluster.isRunning(id))
                        .toList()
                : List.of();
    }
}
