package io.trimfan.bench.run;

import static java.util.Objects.requireNonNullElse;

import io.trimfan.bench.fault.FaultInjector;
import io.trimfan.bench.report.Report;
import io.trimfan.bench.report.Startup;
import io.trimfan.bench.workload.Workload;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Starts a workload's cluster on this machine, runs trials on it, and stops it. */
public final class BenchRunner {
    private BenchRunner() {}

    public static Report runWorkload(Workload workload, RunOptions options) {
        return runTrials(workload, options, trials -> trials.runTrial(workload, Long.MAX_VALUE));
    }

    /** Gives {@code experiment} a function that runs any schedule of {@code workload} on one prepared cluster. */
    public static <T> T runTrials(Workload workload, RunOptions options, Function<Trials, T> experiment) {
        Consumer<String> progress = options.progressListener();
        // The driver warms up while the cluster starts.
        CompletableFuture<TrialRunner> runner = CompletableFuture.supplyAsync(
                () -> new TrialRunner(workload, progress), Thread.ofPlatform().daemon()::start);
        try (TemporaryDirectory temporary = new TemporaryDirectory();
                FaultInjector injector = FaultInjector.create(
                        workload,
                        createSpec(workload, options, requireNonNullElse(options.directory(), temporary.getPath())))) {
            LocalCluster cluster = injector.getCluster();
            ClusterLoader loader = new ClusterLoader(workload, cluster, progress);
            Startup startup = loader.startCluster();
            try (Coordinator coordinator =
                    new Coordinator(workload, cluster.getClusterFile(), loader.getHistory(), injector)) {
                coordinator.setStartup(startup);
                injector.beginRun();
                T result = experiment.apply((schedule, maxIncompleteCount) ->
                        runner.join().runTrial(schedule, maxIncompleteCount, coordinator, options.trimming()));
                if (options.keepRunning()) {
                    cluster.detach();
                }
                return result;
            }
        } finally {
            runner.thenAccept(TrialRunner::close).join();
        }
    }

    private static ClusterSpec createSpec(Workload workload, RunOptions options, Path directory) {
        ClusterSpec.Builder spec = ClusterSpec.builder(directory, workload.partitionCount())
                .replicaCount(workload.replicaCount())
                .pooled(workload.leafPool())
                .zones(IntStream.range(0, workload.zoneCount())
                        .mapToObj(index -> "zone-" + index)
                        .toList())
                .rootCount(workload.rootCount())
                .cacheMegabytes(workload.rootCacheMegabytes())
                .detached(options.keepRunning());
        if (workload.leafTableMegabytes() != null) {
            spec.addArguments(
                    NodeRole.LEAF,
                    "--row-cache-megabytes",
                    workload.leafTableMegabytes().toString());
        }
        if (!options.trimming()) {
            spec.addArguments(NodeRole.ROOT, "--trimming", "off");
        }
        options.clusterCustomizer().accept(spec);
        return spec.build();
    }
}
