package io.trimfan.bench.run;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.bench.check.CheckQueue;
import io.trimfan.bench.check.CheckSharing;
import io.trimfan.bench.check.Checker;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.driver.DrivePlan;
import io.trimfan.bench.driver.DriverProcess;
import io.trimfan.bench.driver.RateShare;
import io.trimfan.bench.group.DriverGroup;
import io.trimfan.bench.group.DriverGroupClient;
import io.trimfan.bench.group.ShareBalancer;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.host.CpuTimes;
import io.trimfan.bench.report.Observation;
import io.trimfan.bench.report.Report;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import io.trimfan.client.ClientCounts;
import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Runs and checks trials with this machine's driver. */
public final class TrialRunner implements AutoCloseable {
    private static final int SHARE_LEAD_SECONDS = 1;

    private final DriverProcess driver;
    private final TemporaryDirectory directory = new TemporaryDirectory();
    private final Path logFile = directory.getPath().resolve("exchanges.log");
    private final @Nullable String name;
    private final @Nullable CheckSharing checkSharing;
    private final Consumer<String> progressListener;
    private ClientCounts clientCounts = new ClientCounts(0, 0, 0, 0);

    /** Starts a driver that shares its machine with other processes, and returns once it has warmed up. */
    public TrialRunner(Workload workload, Consumer<String> progressListener) {
        this(workload, null, DriverProcess.getDefaultThreadCount(), null, progressListener);
    }

    /** The report calls the driver {@code name}, or else by its index. {@code checkSharing} serves one trial. */
    public TrialRunner(
            Workload workload,
            @Nullable String name,
            int threadCount,
            @Nullable CheckSharing checkSharing,
            Consumer<String> progressListener) {
        this.name = name;
        this.checkSharing = checkSharing;
        this.progressListener = progressListener;
        driver = new DriverProcess(workload, threadCount);
    }

    /** Runs a trial as the only driver. */
    public Report runTrial(Workload schedule, long maxIncompleteCount, Coordinator coordinator, boolean trimming) {
        DrivePlan plan = coordinator.planTrial(schedule, 1).withMaxIncompleteCount(maxIncompleteCount);
        DriverResult result = leadTrial(plan, coordinator, null);
        return DriverResult.mergeResults(List.of(result), trimming);
    }

    /** Runs a trial as the first driver of {@code group}. */
    public DriverResult leadTrial(DrivePlan plan, Coordinator coordinator, @Nullable DriverGroup group) {
        driver.prepareTrial(plan, coordinator.getCluster(), logFile);
        if (group != null) {
            progressListener.accept("Waiting for %d more drivers".formatted(plan.driverCount() - 1));
            group.waitForDrivers();
        }
        Observation observation = coordinator.runTrial(plan, driver.getPid(), origin -> {
            if (group != null) {
                group.publishOrigin(origin);
                startBalancing(plan, origin, group::assignWeight);
            }
            double seconds = sendTraffic(plan, origin);
            if (group != null) {
                group.waitForDrivers();
            }
            return seconds;
        });
        if (group != null) {
            group.publishTrial(observation.trial());
        }
        return DriverResult.of(plan, observation.trial(), checkLog(plan, observation.trial()), observation);
    }

    /** Runs the trial of the driver at the other end of {@code leader}. */
    public DriverResult followTrial(DrivePlan plan, ClusterFile cluster, DriverGroupClient leader) {
        driver.prepareTrial(plan, cluster, logFile);
        double origin = leader.awaitOrigin();
        startBalancing(plan, origin, leader::fetchWeight);
        sendTraffic(plan, origin);
        Trial trial = leader.awaitTrial();
        return DriverResult.of(plan, trial, checkLog(plan, trial), null);
    }

    /** Reports this machine's stolen time in each second of the traffic, and gives the driver its next share. */
    private void startBalancing(DrivePlan plan, double origin, ToDoubleFunction<ShareBalancer.Request> balancer) {
        Traffic traffic = plan.workload().traffic();
        Thread.ofPlatform().name("balancing").daemon().start(() -> {
            CpuTimes previous = CpuTimes.readTimes();
            for (int second = SHARE_LEAD_SECONDS + 1 - (int) traffic.warmupSeconds();
                    second < traffic.getDurationSeconds();
                    second++) {
                BenchClock.sleepUntil(origin + second - SHARE_LEAD_SECONDS);
                CpuTimes times = CpuTimes.readTimes();
                var request =
                        new ShareBalancer.Request(plan.driverIndex(), second, times.computeStolenFraction(previous));
                previous = times;
                try {
                    driver.addShare(new RateShare(second, balancer.applyAsDouble(request)));
                } catch (TrimfanException e) {
                    progressListener.accept(
                            "Keeping this driver's share in second %d: %s".formatted(second, e.getMessage()));
                }
            }
        });
    }

    @CanIgnoreReturnValue
    private double sendTraffic(DrivePlan plan, double origin) {
        Traffic traffic = plan.workload().traffic();
        progressListener.accept("Sending traffic for %.0f s after a warm-up of %.0f s"
                .formatted(traffic.getDurationSeconds(), traffic.warmupSeconds()));
        DriverProcess.TrafficSummary summary = driver.sendTraffic(origin);
        clientCounts = summary.counts();
        return summary.seconds();
    }

    private Tally checkLog(DrivePlan plan, Trial trial) {
        progressListener.accept("Checking every response");
        Tally tally;
        try (CheckQueue queue = new CheckQueue(logFile)) {
            if (checkSharing != null) {
                checkSharing.shareQueue(trial, queue);
            }
            tally = new Checker(trial).checkQueue(queue);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        tally.setDriver(requireNonNullElse(name, Integer.toString(plan.driverIndex())));
        tally.clientCounters()
                .putAll(Map.of(
                        "hedges",
                        clientCounts.hedgeCount(),
                        "retries",
                        clientCounts.retryCount(),
                        "denied",
                        clientCounts.deniedCount()));
        return tally;
    }

    @Override
    public void close() {
        driver.close();
        directory.close();
    }
}
