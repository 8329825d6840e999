package io.trimfan.cli.model;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.rollout.PreflightOptions;
import io.trimfan.cli.rollout.ReasonOption;
import io.trimfan.cli.rollout.WaitOption;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Topology;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.TopologyAdmin;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "deploy",
        description =
                "Assign a model to partitions, and make a version stable on all of its partitions without a canary.")
final class DeployCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(names = "--version", required = true, paramLabel = "V", description = "A published version.")
    private String version;

    @Option(
            names = "--partitions",
            split = ",",
            paramLabel = "PARTITION",
            description = "Partitions to add to the model's. It replaces any model that they serve, and"
                    + " needs --force to take a model's last partition.")
    private List<String> partitions = new ArrayList<>();

    @Mixin
    private PreflightOptions preflight;

    @Mixin
    private ReasonOption reason;

    @Mixin
    private WaitOption wait;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            Topology previous = new TopologyAdmin(client).getTopology();
            new TopologyAdmin(client).deferPartitions(partitions);
            var change = preflight.applyChange(
                    cluster.readClusterFile(),
                    client,
                    new ModelVersion(model, version),
                    admin -> admin.deployModel(
                            model, version, partitions, preflight.isForced(), reason.createRequest()));
            wait.reportChange(client, change.addWarnings(describeReplacedModels(previous)), output);
        }
    }

    private List<String> describeReplacedModels(Topology previous) {
        return previous.modelByPartition().entrySet().stream()
                .filter(entry ->
                        partitions.contains(entry.getKey()) && !entry.getValue().equals(model))
                .map(entry -> "partition %s stops serving model '%s'%s"
                        .formatted(
                                entry.getKey(),
                                entry.getValue(),
                                partitions.containsAll(previous.findPartitions(entry.getValue()))
                                        ? ", which is undeployed as a result"
                                        : ""))
                .toList();
    }
}
