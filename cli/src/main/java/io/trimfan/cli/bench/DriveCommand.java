package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import io.trimfan.bench.driver.DrivePlan;
import io.trimfan.bench.run.DriverGroup;
import io.trimfan.bench.run.DriverGroupClient;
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
            description = "Write this driver's result, for 'bench merge'. Required with several drivers.")
    private @Nullable Path resultFile;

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
        if (resultFile == null && (driverCount > 1 || leaderAddress != null)) {
            throw invalidArgument("a run with several drivers requires --result FILE");
        }
        reports.checkFiles();
        ReportOptions.checkWritable(resultFile);
        DriverResult result = runTrial(clusterOption.readClusterFile());
        if (resultFile != null) {
            Files.write(resultFile, Json.toBytes(result));
        }
        if (result.driverCount() == 1) {
            return reports.publishReport(DriverResult.mergeResults(List.of(result), untrimmed.isTrimming()), output);
        }
        reports.printProgress("Checked %,d requests. 'bench merge' reports on all drivers' results."
                .formatted(result.tally().outcomes().size()));
        return reports.reportViolations(result.tally().describeViolations());
    }

    private DriverResult runTrial(ClusterFile cluster) throws IOException {
        if (leaderAddress != null && workloadFile == null && stateFile == null && listenAddress == null) {
            try (DriverGroupClient leader = new DriverGroupClient(leaderAddress, cluster)) {
                DrivePlan plan = leader.joinGroup();
                try (TrialRunner runner = new TrialRunner(plan.workload(), reports::printProgress)) {
                    return runner.followTrial(plan, cluster, leader);
                }
            }
        }
        if (leaderAddress != null || workloadFile == null || stateFile == null) {
            throw invalidArgument("expected either WORKLOAD and --state, or --join");
        }
        Workload workload = schedule.readWorkload(workloadFile);
        try (PreparedCluster prepared = PreparedCluster.open(cluster, workload, stateFile)) {
            DrivePlan plan = prepared.getCoordinator().planTrial(workload, driverCount);
            try (DriverGroup group = listenAddress == null
                            ? null
                            : new DriverGroup(plan, listenAddress, cluster.loadCredentials());
                    TrialRunner runner = new TrialRunner(workload, reports::printProgress)) {
                return runner.leadTrial(plan, prepared.getCoordinator(), group);
            }
        }
    }
}
