package io.trimfan.cli.topology;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.Topology;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.TopologyAdmin;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "remove", description = "Remove partitions that have no model.")
final class RemoveCommand implements Runnable {
    @Parameters(paramLabel = "PARTITION", arity = "1..*", split = ",", description = "The partitions to remove.")
    private List<String> names;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            Topology topology = new TopologyAdmin(client).removePartitions(names);
            output.printResult(topology, () -> output.printLine("Partitions: %s", topology.partitions()));
        }
    }
}
