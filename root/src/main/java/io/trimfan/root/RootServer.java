package io.trimfan.root;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.node.CompilerThreads;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Metrics;
import io.trimfan.node.NodeOptions;
import io.trimfan.node.TlsFiles;
import io.trimfan.registry.RegistryClient;
import io.trimfan.root.api.ApiServer;
import io.trimfan.root.api.RecentCandidates;
import io.trimfan.root.engine.EngineSettings;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.engine.WorkerRuntime;
import io.trimfan.root.featurelog.FeatureLog;
import io.trimfan.root.featurelog.FeatureLogOptions;
import io.trimfan.root.fetch.CachePreloader;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.root.status.StatusMonitor;
import io.trimfan.root.trace.TraceExporter;
import io.trimfan.root.warmup.RootWarmUp;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.ShardState;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.NettyConnector;
import io.trimfan.transport.netty.SenderPool;
import io.trimfan.transport.netty.ZeroCopyConnector;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A root process: connects the scoring engine to the client API, the registry, the store and real sockets. */
public final class RootServer implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(RootServer.class);

    /** Rows that are fetched before the change feed's first proof must be fetched again, so a root waits this long. */
    private static final Duration FEED_TIMEOUT = Duration.ofSeconds(3);

    /** Bounds how long the preloading of the cache delays the start, after the warm-up that it overlaps. */
    private static final Duration PRELOAD_TIMEOUT = Duration.ofSeconds(3);

    private static final int MAX_PRELOAD_PEER_COUNT = 3;

    private final NodeOptions node;
    private final CongestionControl congestionControl;
    private final PrometheusMeterRegistry meterRegistry = Metrics.createRegistry();
    private final FeatureStore store;
    private final RegistryClient registry;
    private final EventLoops workers;
    private final SenderPool senders;
    private final EngineSettings settings;
    private final ScoringEngine engine;
    private final @Nullable IndexSubscription indexSubscription;
    private final StatusMonitor monitor;
    private final @Nullable TraceExporter traces;
    private final @Nullable FeatureLog featureLog;
    private volatile @Nullable ApiServer apiServer;
    private volatile @Nullable CommitWitness witness;

    public RootServer(RootOptions options) {
        node = options.node();
        congestionControl = options.congestionControl();
        URI otlpEndpoint = options.otlpEndpoint();
        traces = otlpEndpoint == null
                ? null
                : TraceExporter.createOtlp(
                        otlpEndpoint, System.getenv().getOrDefault("OTEL_EXPORTER_OTLP_HEADERS", ""), node.id());
        FeatureLogOptions logOptions = options.featureLog();
        featureLog = logOptions == null ? null : new FeatureLog(logOptions, node.id(), meterRegistry);
        TlsFiles tls = node.credentials().getTls();
        SslContext sslContext = tls == null ? null : tls.createClientContext();
        registry = RegistryClient.connect(node.registry(), node.credentials());
        store = FeatureStore.open(
                options.featureStore(), node.credentials(), node.zone(), registry::watchStoreIdentity);
        workers = new EventLoops("worker", node.threadCount());
        senders = new SenderPool(node.threadCount());
        List<WorkerRuntime> runtimes = workers.getSchedulers().stream()
                .map(scheduler -> new WorkerRuntime(
                        scheduler,
                        ZeroCopyConnector.wrapIfSupported(
                                new NettyConnector(scheduler, sslContext, congestionControl), senders)))
                .toList();
        settings = new EngineSettings(
                node.id(),
                node.zone(),
                node.credentials(),
                (long) options.cacheMegabytes() << 20,
                options.trimming(),
                options.trimming() && options.rowReuse().isEnabled(node.isLoopback()),
                Duration.ofMillis(options.maxBatchWaitMillis()),
                new SplittableRandom().nextLong());
        engine = new ScoringEngine(
                settings,
                runtimes,
                RowSource.of(store),
                () -> registry.isConnected() && registry.getSession().isResponsive(),
                meterRegistry);
        indexSubscription = settings.usesIndex()
                ? new IndexSubscription(
                        engine.getIndex(), engine.getIndexBatches(), store.getIdentity(), node, sslContext)
                : null;
        if (indexSubscription != null) {
            indexSubscription.startSampling(engine.getSampler());
        }
        monitor = new StatusMonitor(
                engine,
                engine.getMetrics(),
                engine.getRowCache(),
                engine.getIndexBatches(),
                store,
                registry,
                indexSubscription == null ? () -> null : indexSubscription::describeIndex,
                meterRegistry);
        meterRegistry.gauge("trimfan.root.registry.connected", registry, client -> client.isConnected() ? 1 : 0);
        for (ShardState.Status status : ShardState.Status.values()) {
            meterRegistry.gauge(
                    "trimfan.root.store.shards",
                    Tags.of("state", status.toString()),
                    store,
                    source -> source.getShardStates().stream()
                            .filter(shard -> shard.status() == status)
                            .count());
        }
    }

    /**
     * Blocks until the root is warm, has read the registry and has reached its leaves. Only then does it listen, so a
     * client that balances by connection never sends to a root that cannot answer.
     */
    public void start() throws InterruptedException {
        // A leaf without the registry may be the only node that remembers a lost change.
        engine.setLeafStateListener(
                state -> registry.checkAdoptedRecords(state.topology(), state.deployment(), state.digests()));
        registry.watchCluster(state -> {
            if (indexSubscription != null) {
                indexSubscription.setPublishers(state.clusterId(), state.publishers());
            }
            engine.updateClusterState(state);
            monitor.updateClusterState(state);
        });
        startWitness();
        boolean hasChangeFeed = store.subscribe(engine.getRowCache());
        long feedDeadlineNanos = System.nanoTime() + (hasChangeFeed ? FEED_TIMEOUT.toNanos() : 0);
        CachePreloader preloader = new CachePreloader(engine.getRowCache());
        Thread preloadThread = Thread.ofPlatform()
                .name("cache-preload")
                .daemon()
                .start(() -> {
                    waitForFeed(feedDeadlineNanos);
                    preloadCache(preloader);
                });
        if (node.warmUp()) {
            RootWarmUp.warmUp(settings, engine, store, senders);
        }
        logger.info("Reading the registry at {}", node.registry());
        while (!engine.isReady() || !store.getAccess().allowsReads()) {
            Thread.sleep(Duration.ofMillis(10));
        }
        waitForFeed(feedDeadlineNanos);
        if (!preloadThread.join(PRELOAD_TIMEOUT)) {
            preloader.cancelLoading();
        }
        if (indexSubscription != null) {
            indexSubscription.waitForIndex();
        }
        monitor.start(hasChangeFeed);
        // Promotes the long-lived objects now, instead of in a long first pause under traffic.
        System.gc();
        // All roots pass the compiler's thresholds together, with their first requests and with each new kind of event.
        CompilerThreads.lowerPriority();
        ApiServer server = ApiServer.start(
                node.bindAddress(),
                congestionControl,
                node.credentials(),
                engine,
                store,
                meterRegistry,
                monitor::fetchReport,
                traces,
                featureLog);
        apiServer = server;
        HostAndPort address = node.resolveAdvertisedAddress(server.getPort());
        registry.registerRoot(new RootRecord(node.id(), address.toString()));
        logger.info("Root {} is serving on {}", node.id(), address);
    }

    /** Precedes every read of rows, which a server that has lost writes would put in the cache. */
    private void startWitness() throws InterruptedException {
        CommitTracker tracker = store.findCommitTracker();
        while (tracker != null && witness == null) {
            try {
                witness = CommitWitness.start(registry.getSession(), tracker);
            } catch (TrimfanException e) {
                logger.info("Waiting for the registry: {}", e.getMessage());
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
    }

    private void waitForFeed(long deadlineNanos) {
        while (engine.getRowCache().getProvenFraction() < 1 && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    /** Only IDs come from the peer, and the rows from the store, so no score depends on the peer's answer. */
    private void preloadCache(CachePreloader preloader) {
        for (RootRecord peer : Iterables.limit(listShuffledPeers(), MAX_PRELOAD_PEER_COUNT)) {
            try {
                Stopwatch stopwatch = Stopwatch.createStarted();
                long[] ids = RecentCandidates.fetchIds(peer.address(), node.credentials());
                if (ids.length > 0) {
                    int rowCount = preloader.loadCandidates(ids);
                    logger.info(
                            "Preloaded {} of the {} recent candidates of root {} in {}",
                            rowCount,
                            ids.length,
                            peer.rootId(),
                            stopwatch);
                    return;
                }
            } catch (IOException e) {
                logger.info("Cannot list the recent candidates of root {}: {}", peer.rootId(), e.toString());
            }
        }
    }

    private List<RootRecord> listShuffledPeers() {
        try {
            List<RootRecord> peers = new ArrayList<>(registry.listRoots());
            peers.removeIf(root -> root.rootId().equals(node.id()));
            Collections.shuffle(peers);
            return peers;
        } catch (TrimfanException e) {
            logger.info("Cannot list the roots, so the feature cache starts empty: {}", e.getMessage());
            return List.of();
        }
    }

    /** Answers the requests in progress, and stops. */
    @Override
    public void close() {
        ApiServer server = apiServer;
        if (server != null) {
            server.close();
        }
        monitor.close();
        CommitWitness startedWitness = witness;
        if (startedWitness != null) {
            startedWitness.close();
        }
        registry.close();
        if (indexSubscription != null) {
            indexSubscription.close();
        }
        workers.close();
        senders.close();
        store.close();
        if (featureLog != null) {
            featureLog.close();
        }
        if (traces != null) {
            traces.close();
        }
    }
}
