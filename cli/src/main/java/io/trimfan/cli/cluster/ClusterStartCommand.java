package io.trimfan.cli.cluster;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.ValkeyMigration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "start",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Start every process on free loopback ports, and write D/cluster.yaml.",
            "With --directory alone, start the stopped processes of the cluster in D, with their data."
        })
final class ClusterStartCommand implements Runnable {
    @Spec
    private CommandSpec command;

    @Mixin
    private DirectoryOption directory;

    @Mixin
    private OutputOption output;

    @ArgGroup(exclusive = false, heading = "%nOptions of a new cluster:%n")
    private @Nullable NewClusterOptions newCluster;

    @Override
    public void run() {
        try (LocalCluster cluster = openOrCreateCluster()) {
            cluster.startAllNodes();
            cluster.detach();
            output.printResult(ClusterStatus.of(cluster), () -> {
                output.printLine(
                        "%d processes are ready. Status page: %s",
                        cluster.getNodes().size(), cluster.getHttpUri("r0", "/"));
                output.printLine("export TRIMFAN_CLUSTER=%s", ShellWords.quoteWord(cluster.getClusterFilePath()));
            });
        }
    }

    private LocalCluster openOrCreateCluster() {
        if (newCluster != null && !LocalCluster.existsIn(directory.getPath())) {
            return LocalCluster.create(newCluster.toSpec(directory.getPath()), Set.of());
        }
        ValkeyMigration.migrateStore(directory.getPath())
                .ifPresent(counts -> command.commandLine()
                        .getErr()
                        .printf(
                                "Copied %,d user rows and %,d candidate rows from Valkey to the replicated feature store.%n",
                                counts.userRowCount(), counts.candidateRowCount()));
        LocalCluster.upgradeLayout(directory.getPath());
        LocalCluster cluster = directory.openCluster();
        if (newCluster != null && !cluster.getSpec().equals(newCluster.toSpec(directory.getPath()))) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "%s already holds a cluster with other options; pass --directory alone to start it, or choose another directory",
                    directory.getPath());
        }
        return cluster;
    }
}
