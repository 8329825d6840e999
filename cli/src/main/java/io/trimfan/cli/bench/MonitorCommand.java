package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.host.HostMonitor;
import io.trimfan.cli.option.ClusterOption;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trimfan bench monitor}. */
@Command(
        name = "monitor",
        description = "Serve this machine's CPU times and its nodes' readiness, read-only, until stopped.")
final class MonitorCommand implements Runnable {
    private static final double PROBE_SECONDS = 0.5;

    @Parameters(paramLabel = "LOG_DIRECTORY", description = "The log directory of deploy/hosts/start-host.")
    private Path directory;

    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "The address to bind.")
    private HostAndPort address;

    @Mixin
    private ClusterOption cluster;

    @Override
    public void run() {
        if (!Files.isDirectory(directory)) {
            throw invalidArgument("LOG_DIRECTORY=%s is not a directory", directory);
        }
        try (HostMonitor monitor = new HostMonitor(address, directory, cluster.readClusterFile())) {
            while (true) {
                monitor.probeStartingNodes();
                BenchClock.sleepFor(PROBE_SECONDS);
            }
        }
    }
}
