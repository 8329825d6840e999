package io.trimfan.cli.registry;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RecoveryAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Load a backup into a registry that has no deployments, and start a new epoch.")
final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "An archive from 'admin backup'.")
    private Path file;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        try (RegistryClient client = cluster.connectRegistry()) {
            RecoveryAdmin.Summary summary = new RecoveryAdmin(client).restoreBackup(file);
            output.printResult(summary, () -> {
                output.printLine(
                        "Restored %d deployments and %d versions of cluster %s.",
                        summary.deploymentCount(), summary.versionCount(), summary.clusterId());
                output.printLine("Restart any root or leaf that started against the empty registry.");
            });
        }
        return ExitCode.OK;
    }
}
