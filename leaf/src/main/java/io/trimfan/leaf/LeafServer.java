package io.trimfan.leaf;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.core.BackgroundPriority;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.pool.Assignments;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.leaf.table.FixedTables;
import io.trimfan.leaf.table.ResidentTables;
import io.trimfan.leaf.table.StreamBudget;
import io.trimfan.node.AdminServer;
import io.trimfan.node.CompilerThreads;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Metrics;
import io.trimfan.node.NodeOptions;
import io.trimfan.node.OldGenerationCollector;
import io.trimfan.node.TlsFiles;
import io.trimfan.registry.RegistryClient;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.stream.StreamClient;
import io.trimfan.stream.relay.RelayServer;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.SignatureCodec;
import io.trimfan.transport.netty.EventLoopScheduler;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;
import io.trimfan.transport.netty.NettyConnector;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leaf process: connects the model manager and the sessions to the registry, to sockets and to real threads. */
public final class LeafServer implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(LeafServer.class);

    private final LeafOptions options;
    private final NodeOptions node;
    private final PrometheusMeterRegistry meterRegistry = Metrics.createRegistry();
    private final LeafMetrics metrics = new LeafMetrics(meterRegistry);
    private final ExecutorService loaderThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("model-loader").daemon().factory());
    private final RootConnections roots = new RootConnections();
    private final LeafMemory memory;
    private final RowAssembler rows;
    private final EventLoops streamLoop = new EventLoops("stream", 1);
    private final ResidentTables tables;
    private final AdminServer adminServer;
    private final EventLoops eventLoops;
    private final RegistryClient registry;
    private final EventLoopScheduler scheduler;
    private final LeafPlacement placement;
    private final Set<Long> scorerThreadIds = ConcurrentHashMap.newKeySet();
    private volatile boolean expectsRowReuse;
    private volatile boolean isSpare;
    private volatile @Nullable HostAndPort address;
    private volatile @Nullable LeafRecord publishedRecord;
    private volatile @Nullable RootWait rootWait;
    // Only scheduler accesses this.
    private long registrationNanos;
    // Only loaderThread accesses these.
    private boolean requestPathWarm;
    private boolean decoderWarm;

    /** Starts the health endpoints, which report the leaf as not ready. */
    public LeafServer(LeafOptions options) {
        this.options = options;
        node = options.node();
        expectsRowReuse = options.expectsRowReuse();
        TableMemory tableMemory = new TableMemory(options.rowCacheBytes());
        memory = new LeafMemory(tableMemory, node.threadCount(), this::collectGarbage);
        EventLoopScheduler streamScheduler = streamLoop.getSchedulers().getFirst();
        // A load would otherwise take the cores that frames need.
        streamScheduler.execute(BackgroundPriority::applyToCurrentThread);
        StreamBudget budget = new StreamBudget(streamScheduler.getNanoTime());
        rows = new RowAssembler(tableMemory, budget, meterRegistry);
        TlsFiles tls = node.credentials().getTls();
        Connector connector = new NettyConnector(
                streamScheduler, tls == null ? null : tls.createClientContext(), CongestionControl.SYSTEM);
        StreamClient stream = new StreamClient(streamScheduler, connector, node.credentials(), node.id());
        if (options.allowsRowReuse()) {
            RelayServer relay =
                    new RelayServer(node.credentials(), meterRegistry.counter("trimfan.leaf.relayed.bytes")::increment);
            int relayPort = LinkServer.listen(
                    streamLoop,
                    HostAndPort.fromParts(node.bindAddress().getHost(), options.relayPort()),
                    tls,
                    relay::createListener);
            String relayAddress = HostAndPort.fromParts(
                            node.resolveAdvertisedAddress(relayPort).getHost(), relayPort)
                    .toString();
            streamScheduler.execute(() -> stream.enableRelay(relay, relayAddress));
        }
        tables = new ResidentTables(
                streamScheduler, stream, tableMemory, budget, nullToEmpty(options.partition()), meterRegistry);
        tables.setPlanListener(
                (signature, planned) -> loaderThread.execute(() -> rows.prepareDecoders(signature, planned)));
        adminServer =
                AdminServer.start(node.bindAddress().getHost(), options.adminPort(), meterRegistry, this::isReady);
        eventLoops = new EventLoops("scorer", node.threadCount());
        eventLoops
                .getSchedulers()
                .forEach(each -> each.execute(
                        () -> scorerThreadIds.add(Thread.currentThread().threadId())));
        scheduler = eventLoops.getSchedulers().getFirst();
        registry = RegistryClient.connect(node.registry(), node.credentials());
        placement = new LeafPlacement(
                node.id(),
                scheduler,
                this::watchPartition,
                new ModelLoader() {
                    @Override
                    public CompletableFuture<LoadedModel> loadModel(ModelVersion name) {
                        return loadModel(name, _ -> {});
                    }

                    @Override
                    public CompletableFuture<LoadedModel> loadModel(
                            ModelVersion name, Consumer<Signature> signatureListener) {
                        return startLoad(name, signatureListener);
                    }
                },
                options.allowsRowReuse() ? tables : new FixedTables(Map.of()),
                tableMemory);
        LeafGauges gauges = new LeafGauges(meterRegistry, node.zone());
        streamScheduler.execute(() -> updateMetrics(gauges));
    }

    /** Repeats every second, on the stream's thread. */
    private void updateMetrics(LeafGauges gauges) {
        streamLoop.getSchedulers().getFirst().schedule(TimeUnit.SECONDS.toNanos(1), () -> updateMetrics(gauges));
        ModelManager manager = placement.findManager();
        LeafRecord record = publishedRecord;
        if (manager != null && record != null) {
            gauges.updateGauges(record, manager.getState());
            metrics.removeRetiredVersions(manager.getState(), scheduler.getNanoTime());
        }
    }

    /** Blocks until the leaf has a partition and has read the registry, then starts listening. */
    public void start() {
        OldGenerationCollector.startThread(this::collectGarbage);
        LeafReport initialReport = LeafReport.createInitial(
                node.id(),
                node.resolveAdvertisedAddress(0).getHost(),
                node.zone(),
                node.threadCount(),
                options.partition() == null);
        LeafReporter reporter =
                new LeafReporter(initialReport, scheduler, placement, this::readCounters, registry::reportLeaf);
        tables.setUtilizationSource(reporter::getUtilization);
        Gauge.builder("trimfan.leaf.utilization", reporter::getUtilization).register(meterRegistry);
        Gauge.builder("trimfan.leaf.moving", () -> placement.isMoving() ? 1 : 0).register(meterRegistry);
        CompletableFuture<ModelManager> firstManager = new CompletableFuture<>();
        placement.setListener(() -> {
            reporter.updateStatus();
            ModelManager manager = placement.findManager();
            if (manager != null) {
                firstManager.complete(manager);
                publishState();
            }
        });
        logger.info("Reading the registry at {}", node.registry());
        if (options.partition() == null) {
            registry.joinPool(
                    this::followAssignments,
                    placement::suspendMove,
                    new CostEstimator(registry, memory)::estimateMicros);
        } else {
            placement.assignPartition(options.partition());
        }
        firstManager.join();
        int port = LinkServer.listen(
                eventLoops,
                node.bindAddress(),
                node.credentials().getTls(),
                () -> new LeafSession(
                        getManager(), rows, roots, CatalogSource.of(registry), node.credentials(), metrics));
        address = node.resolveAdvertisedAddress(port);
        scheduler.execute(this::publishState);
    }

    /** Tells the roots to stop sending, answers the frames already on their way, and stops. */
    @Override
    public void close() {
        if (isServing()) {
            placement.stopServing();
            Uninterruptibles.sleepUninterruptibly(ModelManager.DRAIN_PERIOD);
        }
        registry.close();
        eventLoops.close();
        streamLoop.close();
        loaderThread.shutdownNow();
        adminServer.close();
    }

    /** A leaf without an assignment keeps its partition, so serving never depends on the pool's controller. */
    private void followAssignments(Assignments assignments) {
        isSpare = assignments.spareLeafIds().contains(node.id());
        String partition = assignments.partitionByLeaf().get(node.id());
        if (partition != null) {
            placement.assignPartition(partition);
        }
    }

    private Runnable watchPartition(String partition, Consumer<ClusterState> listener) {
        return registry.watchPartition(partition, state -> {
            tables.setPublishers(state.clusterId(), state.publishers());
            if (options.allowsRowReuse() && !state.publishers().isEmpty()) {
                expectsRowReuse = true;
            }
            listener.accept(state);
        });
    }

    private LeafReporter.Counters readCounters() {
        long cpuNanos = scorerThreadIds.stream()
                .mapToLong(ManagementFactory.getThreadMXBean()::getThreadCpuTime)
                .sum();
        return new LeafReporter.Counters(
                metrics.getFrameCount(), metrics.getScoringNanos(), metrics.getQueueNanos(), cpuNanos);
    }

    private ModelManager getManager() {
        return requireNonNull(placement.findManager());
    }

    private boolean isServing() {
        ModelManager manager = placement.findManager();
        return manager != null && manager.getState().activeModel() != null;
    }

    private boolean isReady() {
        LeafRecord current = publishedRecord;
        RootWait wait = rootWait;
        return isSpare
                || (current != null && current.ready() && (current.model() == null || (wait != null && wait.isDone())));
    }

    private void collectGarbage() {
        roots.runPause(System::gc);
    }

    private CompletableFuture<LoadedModel> startLoad(ModelVersion name, Consumer<Signature> signatureListener) {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (isServing()) {
                        BackgroundPriority.applyToCurrentThread();
                    }
                    memory.checkAllocation(registry.estimateFetchBytes(name.model(), name.version()));
                    String digest =
                            registry.fetchManifest(name.model(), name.version()).computeDigest();
                    ModelArtifact artifact = registry.fetchArtifact(name.model(), name.version());
                    memory.checkImport(artifact);
                    LoadedModel model = LoadedModel.importArtifact(artifact, digest);
                    SignatureCodec.encodeSignature(model.getSignature());
                    if (node.warmUp()) {
                        signatureListener.accept(model.getSignature());
                        warmUpModel(model);
                    }
                    return model;
                },
                loaderThread);
    }

    private void warmUpModel(LoadedModel model) {
        boolean isResident = expectsRowReuse;
        if (isResident && !decoderWarm) {
            decoderWarm = LeafWarmUp.warmUpDecoder();
        }
        if (!model.warmUp(isResident)) {
            logger.warn("The warm-up of {} timed out, so its first requests may be slow", model.getName());
        }
        if (!requestPathWarm) {
            requestPathWarm = true;
            LeafWarmUp.warmUpScoring(model, isResident);
            // Promotes the long-lived objects now, instead of in long young collections under traffic.
            collectGarbage();
            // From now on they mostly compile the importer of each new version, which is not urgent.
            CompilerThreads.lowerPriority();
        }
    }

    private void publishState() {
        ModelManager manager = getManager();
        String partition = manager.getIdentity().partition();
        tables.setPartition(partition);
        DesiredState adopted = manager.getState().desiredState();
        registry.checkAdoptedRecords(adopted.topology(), adopted.deployment(), adopted.digests());
        HostAndPort boundAddress = address;
        if (boundAddress != null) {
            publishRecord(partition, manager.getState(), boundAddress);
        }
    }

    private void publishRecord(String partition, ServingState state, HostAndPort boundAddress) {
        LoadedModel model = state.activeModel();
        Topology topology = state.desiredState().topology();
        boolean idle = topology.partitions().contains(partition) && topology.findModel(partition) == null;
        String error = topology.partitions().contains(partition)
                ? state.error()
                : "partition '%s' does not exist; 'trimfan partition add' creates it".formatted(partition);
        LeafRecord current = new LeafRecord(
                node.id(),
                partition,
                boundAddress.toString(),
                HostAndPort.fromParts(boundAddress.getHost(), adminServer.getPort())
                        .toString(),
                model != null || idle,
                model == null ? null : model.getName().model(),
                model == null ? null : model.getName().version(),
                model == null ? null : model.getSignature().getId(),
                state.loadedVersions(),
                error);
        if (!current.equals(publishedRecord)) {
            LeafRecord previous = publishedRecord;
            if (previous == null || !previous.partition().equals(partition)) {
                registrationNanos = System.nanoTime();
            }
            if (model != null && (previous == null || previous.model() == null)) {
                rootWait = new RootWait(roots, registry::listRootIds, registrationNanos, RootWait.TIMEOUT);
            }
            logger.info("{}", current);
            registry.registerLeaf(current, node.zone());
            publishedRecord = current;
        }
    }
}
