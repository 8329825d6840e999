package io.trimfan.cli.bench;

import com.google.common.net.HostAndPort;
import io.trimfan.bench.check.CheckSharing;
import io.trimfan.cli.option.ClusterOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code trimfan bench check}. */
@Command(
        name = "check",
        description = "Wait for a driver's traffic to end, and check some of its responses on this machine.")
final class CheckCommand implements Runnable {
    @Parameters(paramLabel = "HOST:PORT", description = "The driver's --share-check address.")
    private HostAndPort driverAddress;

    @Mixin
    private ClusterOption cluster;

    @Spec
    private CommandSpec command;

    @Override
    public void run() {
        long requestCount = CheckSharing.checkRemoteLog(
                driverAddress, cluster.readClusterFile().loadCredentials());
        command.commandLine().getOut().printf("Checked %,d requests.%n", requestCount);
    }
}
