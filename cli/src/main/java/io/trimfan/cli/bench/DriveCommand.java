package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.trimfan.bench.check.CheckSharing;
import io.trimfan.bench.driver.DrivePlan;
import io.trimfan.bench.driver.DriverProcess;
import io.trimfan.bench.group.DriverGroup;
import io.trimfan.bench.group.DriverGroupClient;
import io.trimfan.bench.host.Host;
import io.trimfan.bench.run.Coordinator;
import io.trimfan.bench.run.DriverResult;
import io.trimfan.bench.run.PreparedCluster;
import io.trimfan.bench.run.TrialRunner;
import io.trimfan.bench.workload.Workload;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.Json;
import io.trimfan.launcher.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trimfan bench drive}. */
@Command(
        name = "drive",
        description = {
            "Run a workload on a prepared cluster from one or more machines, and check every response.",
            "The first driver takes WORKLOAD and --state, and also runs the updates and rollouts. The others take --join."
        })
final class DriveCommand implements Callable<Integer> {
    /** Another driver may have fewer cores for its check than the first. */
    private static final int MAX_SLOWDOWN = 8;

    @Parameters(paramLabel = "WORKLOAD", arity = "0..1", description = "The workload file.")
    private @Nullable Path workloadFile;

    @Option(names = "--state", paramLabel = "FILE", description = "The file from 'bench prepare'. The run updates it.")
    private @Nullable Path stateFile;

    @Option(
            names = "--drivers",
            paramLabel = "N",
            description = "Share the rate among N drivers, this one included. Default: 1.")
    private int driverCount = 1;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Where the other drivers join.")
    private @Nullable HostAndPort listenAddress;

    @Option(
            names = "--join",
            paramLabel = "HOST:PORT",
            description = "Take part in the run of the driver that listens there.")
    private @Nullable HostAndPort leaderAddress;

    @Option(
            names = "--result",
            paramLabel = "FILE",
            description = "Write this driver's result, for 'bench merge'. Without it, the first driver reports on all.")
    private @Nullable Path resultFile;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "The threads that send and receive. Default: a quarter of the cores, up to 8.")
    private int threadCount = DriverProcess.getDefaultThreadCount();

    @Option(
            names = "--share-check",
            paramLabel = "HOST:PORT",
            description = "Listen there for 'bench check' processes, which check some of this driver's responses.")
    private @Nullable HostAndPort checkAddress;

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description = "Report on these machines. Each line is the HOST:PORT of a 'bench monitor', and a role.")
    private @Nullable Path hostsFile;

    @Option(
            names = "--external-faults",
            description = "Something else injects faults, so check all traffic against the limits during a fault.")
    private boolean hasExternalFaults;

    @Option(
            names = "--name",
            paramLabel = "HOST",
            description = "This driver's name in the report. Default: its index.")
    private @Nullable String name;

    // Makes the requests depend on the seed alone. It is off because a starved driver makes its own requests late.
    // Turn it on to repeat a run exactly on hosts without CPU steal. See journal/benchmark-on-hosts.md.
    @Option(names = "--equal-shares", description = "Do not move load away from drivers whose machines lose CPU time.")
    private boolean hasEqualShares;

    @Mixin
    private UntrimmedOption untrimmed;

    @Mixin
    private ClusterOption clusterOption;

    @Mixin
    private ScheduleOptions schedule;

    @Mixin
    private ReportOptions reports;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        if (driverCount < 1 || (driverCount > 1) != (listenAddress != null)) {
            throw invalidArgument("--listen and --drivers above 1 require each other, got --drivers=%d", driverCount);
        }
        if (threadCount < 1) {
            throw invalidArgument("--threads=%d, expected at least 1", threadCount);
        }
        reports.checkFiles();
        ReportOptions.checkWritable(resultFile);
        List<DriverResult> results = runTrial(clusterOption.readClusterFile());
        DriverResult result = results.getFirst();
        if (resultFile != null) {
            Files.write(resultFile, Json.toBytes(result));
        }
        if (result.driverCount() == 1 || (leaderAddress == null && resultFile == null)) {
            return reports.publishReport(DriverResult.mergeResults(results, untrimmed.isTrimming()), output);
        }
        reports.printProgress("Checked %,d requests. The first driver or 'bench merge' reports on all drivers' results."
                .formatted(result.tally().outcomes().size()));
        return reports.reportViolations(result.tally().describeViolations());
    }

    /** Returns this driver's result, followed on the first driver by all others. */
    private List<DriverResult> runTrial(ClusterFile cluster) throws IOException {
        try (CheckSharing checkSharing =
                checkAddress == null ? null : new CheckSharing(checkAddress, cluster.loadCredentials())) {
            if (leaderAddress != null && workloadFile == null && stateFile == null && listenAddress == null) {
                return List.of(followTrial(cluster, leaderAddress, checkSharing));
            }
            if (leaderAddress != null || workloadFile == null || stateFile == null) {
                throw invalidArgument("expected either WORKLOAD and --state, or --join");
            }
            return leadTrial(cluster, schedule.readWorkload(workloadFile), stateFile, checkSharing);
        }
    }

    private DriverResult followTrial(ClusterFile cluster, HostAndPort address, @Nullable CheckSharing checkSharing) {
        try (DriverGroupClient leader = new DriverGroupClient(address, cluster.loadCredentials())) {
            DrivePlan plan = leader.joinGroup(DrivePlan.class);
            try (TrialRunner runner =
                    new TrialRunner(plan.workload(), name, threadCount, checkSharing, reports::printProgress)) {
                DriverResult result = runner.followTrial(plan, cluster, leader);
                leader.sendResult(result);
                return result;
            }
        }
    }

    private List<DriverResult> leadTrial(
            ClusterFile cluster, Workload workload, Path state, @Nullable CheckSharing checkSharing)
            throws IOException {
        List<Host> hosts = hostsFile == null ? List.of() : Host.readHosts(hostsFile);
        try (PreparedCluster prepared = PreparedCluster.open(cluster, workload, state)) {
            Coordinator coordinator = prepared.getCoordinator();
            coordinator.setHosts(hosts);
            if (hasExternalFaults) {
                coordinator.expectExternalFaults();
            }
            DrivePlan plan = coordinator.planTrial(workload, driverCount);
            try (DriverGroup group = listenAddress == null
                            ? null
                            : new DriverGroup(
                                    driverCount - 1,
                                    index -> new DrivePlan(workload, plan.trialIndex(), index + 1, driverCount),
                                    listenAddress,
                                    cluster.loadCredentials());
                    TrialRunner runner =
                            new TrialRunner(workload, name, threadCount, checkSharing, reports::printProgress)) {
                if (group != null && hasEqualShares) {
                    group.keepSharesEqual();
                }
                Stopwatch stopwatch = Stopwatch.createStarted();
                List<DriverResult> results = new ArrayList<>(List.of(runner.leadTrial(plan, coordinator, group)));
                if (group != null) {
                    reports.printProgress("Waiting for the other drivers' results");
                    results.addAll(group.collectResults(
                            DriverResult.class, stopwatch.elapsed().multipliedBy(MAX_SLOWDOWN)));
                }
                return results;
            }
        }
    }
}
