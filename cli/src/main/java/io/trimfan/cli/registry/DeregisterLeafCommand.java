package io.trimfan.cli.registry;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.TopologyAdmin;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "deregister-leaf",
        description = "Remove offline leaves that will not return, so that rollouts no longer report them.")
final class DeregisterLeafCommand implements Runnable {
    @Parameters(paramLabel = "LEAF", arity = "1..*", description = "The IDs of the leaves.")
    private List<String> leafIds;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            List<String> removedIds = new TopologyAdmin(client).deregisterLeaves(leafIds);
            output.printResult(
                    Map.of("deregistered", removedIds), () -> output.printLine("Deregistered %s.", removedIds));
        }
    }
}
