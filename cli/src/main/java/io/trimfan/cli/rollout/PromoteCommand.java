package io.trimfan.cli.rollout;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "promote", description = "Make the canary version stable on every leaf.")
final class PromoteCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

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
            Deployment deployment = new RolloutAdmin(client).promoteCanary(model, reason.createRequest());
            wait.reportChange(client, DeploymentChange.of(deployment), output);
        }
    }
}
