package io.trimfan.cli.cluster;

import io.trimfan.cli.cluster.ClusterStatus.NodeStatus;
import io.trimfan.cli.option.OutputOption;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "List the cluster's processes.")
final class ClusterStatusCommand implements Runnable {
    @Mixin
    private DirectoryOption directory;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        ClusterStatus status = ClusterStatus.of(directory.openCluster());
        output.printResult(
                status,
                () -> output.printTable(
                        List.of("ID", "ROLE", "PID", "ADDRESS", "PARTITION", "STATE"),
                        status.nodes().stream().map(ClusterStatusCommand::toRow).toList()));
    }

    private static List<@Nullable Object> toRow(NodeStatus node) {
        return Arrays.<@Nullable Object>asList(
                node.id(),
                node.role(),
                node.pid(),
                node.address(),
                node.partition(),
                node.running() ? "running" : "stopped");
    }
}
