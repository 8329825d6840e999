package io.trimfan.bench.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.node.AdminServer;
import io.trimfan.node.Metrics;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostMonitorTest {
    private static final ClusterFile CLUSTER = ClusterFile.of("registry:1", "sqlite:unused", List.of(), null);

    @TempDir
    private Path directory;

    @Test
    void waitNamesWhatIsNotReady() throws Exception {
        AtomicBoolean isReady = new AtomicBoolean();
        try (AdminServer leaf = AdminServer.start("127.0.0.1", 0, Metrics.createRegistry(), isReady::get);
                HostMonitor monitor = new HostMonitor(HostAndPort.fromParts("127.0.0.1", 0), directory, CLUSTER);
                HostSampler sampler = new HostSampler(
                        List.of(new Host(HostAndPort.fromParts("127.0.0.1", monitor.getPort()), "leaf")))) {
            assertThat(sampler.waitUntilReady(Duration.ZERO).problems())
                    .containsExactly("127.0.0.1: no leaf has started");

            Files.writeString(directory.resolve("p0-0.node"), "leaf 127.0.0.1:" + leaf.getPort());
            Path pidFile = Files.writeString(
                    directory.resolve("p0-0.pid"), ProcessHandle.current().pid() + "\n");
            Files.setLastModifiedTime(pidFile, FileTime.from(Instant.now().minusSeconds(1000)));
            assertThat(sampler.waitUntilReady(Duration.ZERO).problems())
                    .containsExactly("127.0.0.1: p0-0 is not ready");

            isReady.set(true);
            HostSampler.Readiness readiness = sampler.waitUntilReady(Duration.ofMinutes(1));
            assertThat(readiness.problems()).isEmpty();
            assertThat(readiness.hosts().getFirst().readySecondsByNode().get("p0-0"))
                    .isBetween(1000.0, 1100.0);

            Files.writeString(
                    pidFile,
                    Long.toString(
                            new ProcessBuilder("true").start().onExit().join().pid()));
            assertThat(sampler.waitUntilReady(Duration.ofMinutes(1)).problems())
                    .containsExactly("127.0.0.1: p0-0 has exited");
        }
    }

    @Test
    void usageSplitsBusyTimeAndSurvivesARestartAndAReboot() {
        HostUsage usage = HostUsage.summarizeSamples(
                new Host(HostAndPort.fromParts("leaf0", 1), "leaf"),
                List.of(
                        createSample(100, 50, 0, 1, 20),
                        createSample(110, 70, 4, 1, 28),
                        createSample(120, 80, 4, 2, 3),
                        createSample(5, 1, 0, 3, 0)));
        assertThat(usage.seconds()).isEqualTo(20);
        assertThat(usage.computingSeconds()).isEqualTo(8 + 3);
        assertThat(usage.sendingSeconds()).isEqualTo(30 - 11);
        assertThat(usage.maxStolenFraction()).isEqualTo(0.1);
        assertThat(usage.processSecondsByRole()).containsExactly(Map.entry("leaf", 11 * 1.5));
    }

    private static HostSample createSample(double uptime, double busy, double stolen, long pid, double user) {
        return new HostSample(
                uptime,
                4,
                busy,
                0,
                stolen,
                4 * uptime - busy - stolen,
                1000,
                null,
                List.of(new HostSample.NodeSample("p0-0", "leaf", pid, HostSample.State.READY, 1.0, user, user / 2)));
    }
}
