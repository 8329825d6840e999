package io.trimfan.cli.cluster;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.launcher.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "stop", description = "Drain and stop every process. The data stays in D.")
final class ClusterStopCommand implements Runnable {
    @Mixin
    private DirectoryOption directory;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        LocalCluster cluster = directory.openCluster();
        cluster.stop();
        output.printResult(
                ClusterStatus.of(cluster),
                () -> output.printLine(
                        "All %d processes are stopped.", cluster.getNodes().size()));
    }
}
