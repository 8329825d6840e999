package io.trimfan.publisher;

import com.google.common.net.HostAndPort;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.node.AdminServer;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Metrics;
import io.trimfan.node.NodeOptions;
import io.trimfan.node.TlsFiles;
import io.trimfan.publisher.source.CandidateStore;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.CommitReports;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.transport.netty.EventLoopScheduler;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;
import io.trimfan.transport.netty.NettyConnector;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A publisher process: connects the engine to the store, the registry and real sockets. */
public final class PublisherServer implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(PublisherServer.class);

    /** The heap that the table leaves to fetches, frames and the garbage collector is a tenth of it, and this. */
    private static final long HEAP_RESERVE_BYTES = 256 << 20;

    /** Without the registry's list of peers, a publisher might load the store although another has the table. */
    private static final long REGISTRY_TIMEOUT_SECONDS = 5;

    private final PublisherOptions options;
    private final NodeOptions node;
    private final PrometheusMeterRegistry meterRegistry = Metrics.createRegistry();
    private final FeatureStore store;
    private final RegistryClient registry;
    private final EventLoops tableThread = new EventLoops("table", 1);
    private final EventLoops senders;
    private final PublisherEngine engine;
    private final BlockingQueue<RuntimeException> failures = new LinkedBlockingQueue<>(1);
    private volatile @Nullable AdminServer adminServer;

    public PublisherServer(PublisherOptions options) {
        this.options = options;
        node = options.node();
        registry = RegistryClient.connect(node.registry(), node.credentials());
        store = FeatureStore.open(
                options.featureStore(), node.credentials(), node.zone(), registry::watchStoreIdentity);
        senders = new EventLoops("sender", node.threadCount());
        EventLoopScheduler scheduler = tableThread.getSchedulers().getFirst();
        TlsFiles tls = node.credentials().getTls();
        long heapBytes = Runtime.getRuntime().maxMemory();
        TableLimits limits = new TableLimits(
                Math.max(heapBytes / 4, heapBytes - heapBytes / 10 - HEAP_RESERVE_BYTES),
                TableLimits.DEFAULT_MIN_SPARE_ORDINAL_COUNT);
        engine = new PublisherEngine(
                new PublisherSettings(node.id(), node.credentials(), limits, new SecureRandom().nextLong()),
                scheduler,
                new NettyConnector(scheduler, tls == null ? null : tls.createClientContext(), CongestionControl.SYSTEM),
                CandidateStore.of(store),
                meterRegistry,
                failures::offer);
    }

    /** Listens and registers, and returns while the table is still loading. */
    public void start() throws InterruptedException {
        int port = LinkServer.listen(
                senders, node.bindAddress(), node.credentials().getTls(), engine::createListener);
        AdminServer admin =
                AdminServer.start(node.bindAddress().getHost(), options.adminPort(), meterRegistry, this::isReady);
        adminServer = admin;
        HostAndPort address = node.resolveAdvertisedAddress(port);
        CountDownLatch registryRead = new CountDownLatch(1);
        engine.setPeers("", options.peers());
        registry.watchCluster(state -> {
            engine.setPeers(
                    state.clusterId(),
                    Stream.concat(options.peers().stream(), state.publishers().stream())
                            .toList());
            registryRead.countDown();
        });
        registry.registerPublisher(new PublisherRecord(
                node.id(),
                address.toString(),
                HostAndPort.fromParts(address.getHost(), admin.getPort()).toString()));
        logger.info("Publisher {} is listening on {}", node.id(), address);
        if (!registryRead.await(REGISTRY_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            logger.warn("Only a peer can supply the table until the registry at {} answers", node.registry());
        }
        requireRecordedCommits();
        engine.start();
    }

    /** Blocks until the publisher has stopped for a failure, and throws that. */
    public void awaitFailure() throws InterruptedException {
        throw failures.take();
    }

    /** Whether it has had a whole table, and could take over. */
    public boolean isReady() {
        return engine.isLoaded() && store.getAccess().allowsReads();
    }

    /** Precedes every read of rows: only the registry may know that a Valkey or Redis server has lost writes. */
    private void requireRecordedCommits() throws InterruptedException {
        CommitTracker tracker = store.findCommitTracker();
        RegistrySession session = registry.getSession();
        while (tracker != null) {
            try {
                findRecordedPosition(tracker).ifPresent(tracker::requirePosition);
                tracker.setPositionSource(
                        () -> session.isConnected() ? findRecordedPosition(tracker) : Optional.empty());
                return;
            } catch (TrimfanException e) {
                logger.info("Waiting for the registry: {}", e.getMessage());
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
    }

    private Optional<CommitTracker.Position> findRecordedPosition(CommitTracker tracker) {
        return registry.getSession()
                .runOperation(znodes -> CommitReports.findReport(znodes, tracker.getStoreName()))
                .map(report -> new CommitTracker.Position(report.epoch(), report.commitCount()));
    }

    @Override
    public void close() {
        registry.close();
        store.close();
        tableThread.close();
        senders.close();
        AdminServer startedServer = adminServer;
        if (startedServer != null) {
            startedServer.close();
        }
    }
}
