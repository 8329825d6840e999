package io.trimfan.root.engine;

import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.resident.payload.ResidentEncoder;
import io.trimfan.root.admission.AdmissionController;
import io.trimfan.root.admission.LinkBacklog;
import io.trimfan.root.admission.RequestPermit;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.fetch.IndexBatches;
import io.trimfan.root.fetch.OmissionResolver;
import io.trimfan.root.fetch.RequestSampler;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.root.replica.CatalogRelay;
import io.trimfan.root.replica.ClusterView;
import io.trimfan.root.replica.ConnectionPool;
import io.trimfan.root.replica.WorkerContext;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.PartitionStatus;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.transport.Message.DesiredState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A root without its client API. Time, threads, the network and the store are all supplied by the caller. */
public final class ScoringEngine implements ScoringService {

    private final EngineContext context;
    private final BooleanSupplier registryConnected;
    private final CatalogRelay catalogRelay;
    private final List<Worker> workers = new ArrayList<>();

    public ScoringEngine(
            EngineSettings settings,
            List<WorkerRuntime> runtimes,
            RowSource store,
            BooleanSupplier registryConnected,
            MeterRegistry meterRegistry) {
        this.registryConnected = registryConnected;
        LongSupplier clock = runtimes.getFirst().scheduler()::getNanoTime;
        ClusterView view = new ClusterView(clock);
        catalogRelay = new CatalogRelay(view, registryConnected, clock.getAsLong());
        context = new EngineContext(
                settings,
                view,
                new RowCache(
                        new OmissionResolver(store, view::getUnionSignature),
                        settings.cacheBytes(),
                        runtimes.getLast().scheduler(),
                        meterRegistry),
                new ResidentIndex(RootMemory.computeMaxOrdinalCount(settings.cacheBytes()), clock.getAsLong()),
                new PausedLeafShare(clock.getAsLong()),
                new RequestSampler(),
                new AdmissionController(clock, RootMemory.createRowBudget(settings.cacheBytes())),
                new RootMetrics(meterRegistry));
        meterRegistry.gauge("trimfan.root.concurrency.limit", context.admission(), AdmissionController::getLimit);
        meterRegistry.gauge(
                "trimfan.root.link.backlog.bytes", context.admission().getLinkBacklog(), LinkBacklog::getBacklogBytes);
        meterRegistry.gauge("trimfan.root.index.rows", context.index(), ResidentIndex::getRowCount);
        meterRegistry.gauge(
                "trimfan.root.index.age.seconds", context.index(), index -> index.getAgeNanos(clock.getAsLong()) / 1e9);
        SplittableRandom seeds = new SplittableRandom(settings.seed());
        for (WorkerRuntime runtime : runtimes) {
            RandomGenerator random = seeds.split();
            WorkerContext workerContext = new WorkerContext(
                    runtime.scheduler(),
                    runtime.connector(),
                    random,
                    context.view(),
                    context.metrics(),
                    context.admission(),
                    settings.credentials(),
                    settings.rootId(),
                    runtimes.size());
            ConnectionPool connections = new ConnectionPool(workerContext, settings.getReplicaOrder());
            if (workers.isEmpty()) {
                connections.setCatalogRelay(catalogRelay);
            }
            WorkerLoad load = new WorkerLoad(clock.getAsLong());
            BatchPolicy policy = new BatchPolicy(settings.maxBatchWait().toNanos(), clock.getAsLong());
            workers.add(new Worker(
                    runtime.scheduler(),
                    runtime.connector(),
                    connections,
                    new Projector(),
                    new ResidentEncoder(),
                    random,
                    new FanOutBatcher(runtime, random, policy, load, context.metrics()),
                    new StepQueue(runtime.scheduler()),
                    load));
            connections.start();
        }
    }

    /** See {@link ClusterView#setLeafStateListener}. */
    public void setLeafStateListener(Consumer<DesiredState> listener) {
        context.view().setLeafStateListener(listener);
    }

    public RootMetrics getMetrics() {
        return context.metrics();
    }

    public RowCache getRowCache() {
        return context.rowCache();
    }

    /** Frames are plain until an {@link io.trimfan.root.fetch.IndexUpdater} fills this. */
    public ResidentIndex getIndex() {
        return context.index();
    }

    public IndexBatches getIndexBatches() {
        return context.view().getIndexBatches();
    }

    public RequestSampler getSampler() {
        return context.sampler();
    }

    public void updateClusterState(ClusterState state) {
        context.view().updateFromRegistry(state);
    }

    @Override
    public @Nullable Permit tryAdmit() {
        Permit permit = context.admission().tryAdmit();
        if (permit == null) {
            context.metrics().recordRefusal();
        }
        return permit;
    }

    @Override
    public @Nullable Permit tryAdmit(long socketWaitNanos) {
        if (context.admission().allowsSocketWait(socketWaitNanos)) {
            return ScoringService.super.tryAdmit(socketWaitNanos);
        }
        context.metrics().recordRefusal();
        return null;
    }

    @Override
    public CompletableFuture<ScoreResult> score(ScoreQuery query, Permit permit) {
        ScoringRequest request = new ScoringRequest(context, workers, query, (RequestPermit) permit);
        request.submit();
        return request.getResult().whenComplete((_, failure) -> {
            if (failure instanceof TrimfanException error && error.getCode() == Code.RESOURCE_EXHAUSTED) {
                context.metrics().recordRefusal();
            }
            request.releaseSlots();
        });
    }

    @Override
    public @Nullable Feature findFeature(String name) {
        return context.view().getUnionSignature().findFeature(name);
    }

    @Override
    public Topology getTopology() {
        return context.view().getTopology();
    }

    @Override
    public Catalog getCatalog() {
        return context.view().getCatalog();
    }

    @Override
    public boolean isCatalogCurrent() {
        return registryConnected.getAsBoolean();
    }

    @Override
    public boolean isCatalogRecent() {
        return catalogRelay.isCatalogRecent(workers.getFirst().scheduler().getNanoTime());
    }

    @Override
    public void invalidateRows(Scope scope, long[] entityIds) {
        context.rowCache().invalidateRows(scope, entityIds);
        if (scope == Scope.CANDIDATE && context.settings().usesIndex()) {
            context.index()
                    .recordWrites(entityIds, workers.getFirst().scheduler().getNanoTime());
        }
    }

    @Override
    public long[] listRecentCandidateIds(int maxCount) {
        return context.rowCache().listRecentCandidateIds(maxCount);
    }

    @Override
    public boolean isReady() {
        return workers.stream().allMatch(worker -> worker.connections().isConnected());
    }

    @Override
    public List<CanaryReport> getCanaryReports() {
        return context.view().getCanaries().createReports();
    }

    @Override
    public RootStatus getStatus() {
        ClusterView view = context.view();
        Topology topology = view.getTopology();
        List<PartitionStatus> partitions = topology.partitions().stream()
                .map(partition ->
                        new PartitionStatus(partition, topology.findModel(partition), getReplicaStatuses(partition)))
                .toList();
        return new RootStatus(
                context.settings().rootId(),
                view.getClusterId(),
                isReady(),
                isCatalogCurrent(),
                context.metrics().getTraffic(),
                partitions,
                view.getDeployments(),
                context.metrics().getVersionStatuses());
    }

    /** Merges each replica's statuses on all workers. */
    private List<ReplicaStatus> getReplicaStatuses(String partition) {
        Map<String, ReplicaStatus> statusByLeaf = new TreeMap<>();
        for (Worker worker : workers) {
            for (ReplicaStatus status : worker.connections().getReplicaStatuses(partition)) {
                statusByLeaf.merge(
                        status.leafId(), status, BinaryOperator.minBy(Comparator.comparing(ReplicaStatus::health)));
            }
        }
        return List.copyOf(statusByLeaf.values());
    }
}
