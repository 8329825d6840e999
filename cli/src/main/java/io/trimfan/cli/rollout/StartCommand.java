package io.trimfan.cli.rollout;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.RegistryClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Start a canary, or change its share.")
final class StartCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model.")
    private String model;

    @Option(names = "--version", required = true, paramLabel = "V", description = "A published version.")
    private String version;

    @Option(
            names = "--percent",
            required = true,
            paramLabel = "P",
            description = "The share of the model's leaves, rounded to at least one leaf.")
    private double percent;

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
            var change = preflight.applyChange(
                    cluster.readClusterFile(),
                    client,
                    new ModelVersion(model, version),
                    admin -> admin.startCanary(model, version, percent, reason.createRequest()));
            wait.reportChange(client, change, output);
        }
    }
}
