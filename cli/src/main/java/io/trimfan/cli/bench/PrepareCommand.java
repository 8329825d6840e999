package io.trimfan.cli.bench;

import io.trimfan.bench.run.PreparedCluster;
import io.trimfan.bench.workload.Workload;
import io.trimfan.cli.option.ClusterOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code trimfan bench prepare}. */
@Command(
        name = "prepare",
        description = "Load a workload's catalog, rows and models into a running cluster that serves nothing else.")
final class PrepareCommand implements Callable<Integer> {
    @Parameters(paramLabel = "WORKLOAD", description = "The workload file.")
    private Path workloadFile;

    @Option(
            names = "--state",
            required = true,
            paramLabel = "FILE",
            description = "Receives the row revisions and model versions, for 'bench drive'.")
    private Path stateFile;

    @Option(
            names = "--no-wait",
            description = "Do not wait for the leaves, so that only the registry and the store need to be running.")
    private boolean noWait;

    @Mixin
    private ClusterOption cluster;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        ReportOptions.checkWritable(stateFile);
        Workload workload = Workload.read(workloadFile);
        PreparedCluster.prepareCluster(cluster.readClusterFile(), workload, stateFile, !noWait);
        command.commandLine()
                .getOut()
                .printf(
                        "The %s ready for workload '%s'.%n",
                        noWait ? "registry and the store are" : "cluster is", workload.name());
        return 0;
    }
}
