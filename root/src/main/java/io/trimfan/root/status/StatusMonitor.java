package io.trimfan.root.status;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.node.VersionMeters;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.root.fetch.IndexBatches;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.store.FeatureStore;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Observes a root's leaves, store and publishers once per second, on a thread of its own, for the page and the gauges. Thread-safe. */
public final class StatusMonitor implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(StatusMonitor.class);

    private final ScoringService service;
    private final RootMetrics metrics;
    private final RowCache cache;
    private final Supplier<ClusterReport.@Nullable Index> indexReader;
    private final RegistryReportCache registryReports;
    private final ClusterGauges gauges;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("status-monitor").daemon().factory());
    private volatile List<LeafEndpoint> endpoints = List.of();
    private volatile ClusterReport report = ClusterReport.EMPTY;

    // Only the monitor's thread accesses these.
    private final StoreProbe storeProbe;
    private final LeafDepartures departures = new LeafDepartures();
    private final LeafTracker leafTracker;

    /** {@code indexReader} returns null if the root has no index. */
    public StatusMonitor(
            ScoringService service,
            RootMetrics metrics,
            RowCache cache,
            IndexBatches batches,
            FeatureStore store,
            RegistryClient registry,
            Supplier<ClusterReport.@Nullable Index> indexReader,
            MeterRegistry meterRegistry) {
        this.service = service;
        this.metrics = metrics;
        this.cache = cache;
        this.indexReader = indexReader;
        registryReports = new RegistryReportCache(
                () -> registry.getSession().runOperation(znodes -> RegistryReport.readReport(new RecordReader(znodes))),
                System::nanoTime);
        storeProbe = new StoreProbe(
                store.getShardCount(),
                key -> store.fetchRecentRows(List.of(key)).getFirst().result());
        leafTracker = new LeafTracker(metrics::getLeafObservation, batches::hasEveryRow);
        gauges = new ClusterGauges(meterRegistry);
    }

    /** Call from one thread. */
    public void updateClusterState(ClusterState state) {
        endpoints = state.leaves();
        gauges.recordRollbacks(state.deployments(), Instant.now());
    }

    /** Blocks for the first observation. */
    public void start(boolean hasChangeFeed) {
        observeCluster(hasChangeFeed);
        var _ = thread.scheduleWithFixedDelay(() -> observeCluster(hasChangeFeed), 1, 1, SECONDS);
    }

    /** Returns the last observation, with the registry's records. Blocks for up to half a second. */
    public ClusterReport fetchReport() {
        RegistryReport records = registryReports.getReport();
        return report.withRegistry(records);
    }

    private void observeCluster(boolean hasChangeFeed) {
        try {
            RootStatus status = service.getStatus();
            List<LeafEndpoint> leaves = endpoints;
            report = new ClusterReport(
                    leafTracker.observeLeaves(leaves, status),
                    departures.updateLeaves(leaves, service.getTopology().partitions(), Instant.now()),
                    storeProbe.checkShards(hasChangeFeed, cache::isShardProven),
                    indexReader.get(),
                    RegistryReport.EMPTY);
            gauges.updateGauges(PartitionSummary.summarizePartitions(status, report), report);
            metrics.removeRetiredVersions(key -> isSelected(status, key), System.nanoTime());
        } catch (RuntimeException e) {
            // The executor would otherwise end the schedule, and the page would keep its last state.
            logger.warn("Cannot observe the cluster for the status page", e);
        }
    }

    /** The root keeps the deployment of a model that no partition serves any more. */
    private static boolean isSelected(RootStatus status, VersionMeters.Key key) {
        return status.partitions().stream().anyMatch(partition -> key.model().equals(partition.model()))
                && status.deployments().stream().anyMatch(deployment -> isSelected(deployment, key));
    }

    private static boolean isSelected(Deployment deployment, VersionMeters.Key key) {
        Canary canary = deployment.canary();
        return deployment.model().equals(key.model())
                && (key.version().equals(deployment.stableVersion())
                        || (canary != null && key.version().equals(canary.version())));
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
