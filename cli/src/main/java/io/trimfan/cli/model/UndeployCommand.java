package io.trimfan.cli.model;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.rollout.ReasonOption;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "undeploy", description = "Stop serving a model. Its versions and history remain.")
final class UndeployCommand implements Runnable {
    private record Result(String model, List<String> undeployedPartitions) {}

    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(
            names = "--partitions",
            split = ",",
            paramLabel = "PARTITION",
            description = "Default: all of the model's partitions.")
    private @Nullable List<String> partitions;

    @Mixin
    private ReasonOption reason;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            List<String> undeployed = new RolloutAdmin(client).undeployModel(model, partitions, reason.createRequest());
            output.printResult(
                    new Result(model, undeployed), () -> output.printLine("Undeployed %s from %s.", model, undeployed));
        }
    }
}
