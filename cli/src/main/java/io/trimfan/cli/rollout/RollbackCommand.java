package io.trimfan.cli.rollout;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "rollback", description = "End the canary, or return to an earlier version.")
final class RollbackCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(
            names = "--to",
            paramLabel = "V",
            description = "A version that was stable before. Required if no canary is running.")
    private @Nullable String targetVersion;

    @Mixin
    private CategoryCodeOption categoryCodes;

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
            Deployment deployment = new RolloutAdmin(client, /* isDryRun= */ false, categoryCodes.createCheck())
                    .rollBack(model, targetVersion, reason.createRequest());
            wait.reportChange(client, DeploymentChange.of(deployment), output);
        }
    }
}
