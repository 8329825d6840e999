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
        name = "backup",
        description = "Copy the catalog, topology, deployments and artifacts of a live registry to a file.")
final class BackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The ZIP archive to create.")
    private Path file;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        try (RegistryClient client = cluster.connectRegistry()) {
            RecoveryAdmin.Summary summary = new RecoveryAdmin(client).createBackup(file);
            output.printResult(
                    summary,
                    () -> output.printLine(
                            "Wrote %d deployments and %d versions to %s.",
                            summary.deploymentCount(), summary.versionCount(), file));
        }
        return ExitCode.OK;
    }
}
