package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import io.trimfan.bench.roofline.Roofline;
import io.trimfan.bench.workload.Workload;
import io.trimfan.cli.option.OutputOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trimfan bench roofline}. */
@Command(
        name = "roofline",
        description = "Move only a workload's required bytes and scores, between as many processes and sockets.")
final class RooflineCommand implements Runnable {
    @Parameters(paramLabel = "WORKLOAD", description = "The workload file.")
    private Path workloadFile;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Measure latency and CPU time at this rate. Default: the workload's.")
    private @Nullable Double rate;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Of each measurement. Default: 5s.")
    private Duration duration = Duration.ofSeconds(5);

    @Option(names = "--roots", paramLabel = "N", description = "Roots on this machine. Default: the workload's.")
    private @Nullable Integer rootCount;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Threads per root, each connected to every leaf. Default: 8.")
    private int workerCount = 8;

    @Option(
            names = "--congestion-control",
            paramLabel = "NAME",
            description = "A Linux TCP algorithm. Default: reno, as for a root.")
    private String congestionControl = "reno";

    @Option(
            names = "--leaves",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Send to these 'bench roofline-leaf' processes, and start none.")
    private HostAndPort[] leaves = {};

    @Option(names = "--credentials", paramLabel = "FILE", description = "The credentials of the --leaves.")
    private @Nullable Path credentials;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        Workload workload = Workload.read(workloadFile);
        double fixedRate =
                requireNonNullElse(rate, workload.traffic().phases().getFirst().requestsPerSecond());
        Roofline.Options options = new Roofline.Options(
                requireNonNullElse(rootCount, workload.rootCount()),
                workerCount,
                duration.toMillis() / 1000.0,
                Stream.of(leaves).map(HostAndPort::toString).toList(),
                congestionControl,
                leaves.length == 0 ? null : credentials);
        if (!DoubleStream.of(fixedRate, options.seconds(), options.rootCount(), workerCount)
                .allMatch(value -> value > 0)) {
            throw invalidArgument(
                    "--rate=%s, --duration=%ss, --roots=%d and --threads=%d must all be positive",
                    fixedRate, options.seconds(), options.rootCount(), workerCount);
        }
        try (Roofline roofline = new Roofline(workload, options)) {
            Roofline.Result result = roofline.runMeasurements(fixedRate);
            output.printResult(
                    result,
                    () -> output.printTable(
                            List.of("LOAD", "REQUESTS/S", "GB/S", "P50 MS", "P99 MS", "CPU MS/REQUEST"),
                            Stream.concat(result.closedLoop().stream(), Stream.of(result.fixedRate()))
                                    .map(point -> formatRow(point, result.bytesPerRequest()))
                                    .toList()));
        }
    }

    private static List<String> formatRow(Roofline.Point point, long bytesPerRequest) {
        return List.of(
                point.concurrency() == 0 ? "fixed rate" : "closed loop, %d per thread".formatted(point.concurrency()),
                "%.0f".formatted(point.requestsPerSecond()),
                "%.2f".formatted(point.requestsPerSecond() * bytesPerRequest / 1e9),
                "%.1f".formatted(point.latencyMs().p50()),
                "%.1f".formatted(point.latencyMs().p99()),
                point.cpuMsPerRequest().entrySet().stream()
                        .map(cpu -> "%s %.2f".formatted(cpu.getKey(), cpu.getValue()))
                        .collect(joining(", ")));
    }
}
