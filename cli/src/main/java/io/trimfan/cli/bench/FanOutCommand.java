package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import io.trimfan.bench.host.Host;
import io.trimfan.bench.roofline.FanOutCoordinator;
import io.trimfan.bench.roofline.FanOutPlan;
import io.trimfan.bench.roofline.FanOutRoot;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.Json;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan bench fan-out}. */
@Command(
        name = "fan-out",
        description = {
            "Measure the roofline of resident rows on separate machines: roots send fixed frames to leaves that only spin.",
            "One process takes --listen, --roots, --leaves and --rates, and reports. Each root's machine takes --join."
        })
final class FanOutCommand implements Callable<Integer> {
    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Where the roots join.")
    private @Nullable HostAndPort listenAddress;

    @Option(
            names = "--join",
            paramLabel = "HOST:PORT",
            description = "Be a root of the measurement that listens there.")
    private @Nullable HostAndPort leaderAddress;

    @Option(names = "--name", paramLabel = "HOST", description = "This root's name in the report.")
    private String name = "root-" + ProcessHandle.current().pid();

    @Option(names = "--roots", paramLabel = "N", description = "The number of roots. Default: ${DEFAULT-VALUE}.")
    private int rootCount = 1;

    @Option(names = "--partitions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int partitionCount = 40;

    @Option(
            names = "--leaves",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "The 'bench roofline-leaf' processes, which take the partitions in rotation.")
    private HostAndPort[] leaves = {};

    @Option(
            names = "--rates",
            paramLabel = "R",
            split = ",",
            description = "The requests per second of each step, over all roots.")
    private List<Double> rates = new ArrayList<>();

    @Option(names = "--warmup", paramLabel = "DURATION", description = "Default: 8s.")
    private Duration warmup = Duration.ofSeconds(8);

    @Option(names = "--duration", paramLabel = "DURATION", description = "Of each step. Default: 10s.")
    private Duration duration = Duration.ofSeconds(10);

    @Option(
            names = "--subset",
            paramLabel = "N",
            description = "The replicas of a partition that a root uses. Default: ${DEFAULT-VALUE}.")
    private int subsetSize = 3;

    @Option(
            names = "--batch-window",
            paramLabel = "DURATION",
            description = "How long a request waits for others to share its messages. Default: 0ms.")
    private Duration batchWindow = Duration.ZERO;

    @Option(
            names = "--hedge",
            paramLabel = "DURATION",
            description = "The wait before each of two hedges, or 0ms for none. Default: 25ms.")
    private Duration hedgeDelay = Duration.ofMillis(25);

    @Option(names = "--frame-bytes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int frameBytes = 21_000;

    @Option(names = "--reply-bytes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int replyBytes = 3_700;

    @Option(
            names = "--spin-micros",
            paramLabel = "N",
            description = "A leaf's time per frame. Default: ${DEFAULT-VALUE}.")
    private int spinMicros = 150;

    @Option(names = "--hosts", paramLabel = "FILE", description = "Report on these machines, as for 'bench drive'.")
    private @Nullable Path hostsFile;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
    private @Nullable Path reportFile;

    @Option(
            names = "--credentials",
            paramLabel = "FILE",
            description = "With the score token and the leaves' node token.")
    private @Nullable Path credentials;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        if (leaderAddress != null && listenAddress == null) {
            FanOutRoot.joinMeasurement(leaderAddress, name, Credentials.load(credentials));
            return 0;
        }
        if (leaderAddress != null || listenAddress == null) {
            throw invalidArgument("expected either --listen or --join");
        }
        ReportOptions.checkWritable(reportFile);
        FanOutPlan plan = new FanOutPlan(
                rootCount,
                partitionCount,
                Stream.of(leaves).map(HostAndPort::toString).toList(),
                rates,
                warmup.toMillis() / 1000.0,
                duration.toMillis() / 1000.0,
                subsetSize,
                batchWindow.toNanos() / 1e6,
                hedgeDelay.toNanos() / 1e6,
                frameBytes,
                replyBytes,
                spinMicros);
        FanOutCoordinator.Result result = FanOutCoordinator.runMeasurement(
                plan,
                hostsFile == null ? List.of() : Host.readHosts(hostsFile),
                listenAddress,
                Credentials.load(credentials));
        if (reportFile != null) {
            Files.write(reportFile, Json.toBytes(result));
        }
        output.printResult(
                result, () -> output.printLine("%s", result.formatSummary().strip()));
        return 0;
    }
}
