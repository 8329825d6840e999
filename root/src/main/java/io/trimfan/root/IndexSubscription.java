package io.trimfan.root;

import com.google.common.base.Stopwatch;
import io.netty.handler.ssl.SslContext;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.NodeOptions;
import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.root.fetch.IndexBatches;
import io.trimfan.root.fetch.IndexUpdater;
import io.trimfan.root.fetch.RequestSampler;
import io.trimfan.root.status.ClusterReport;
import io.trimfan.stream.RowStream;
import io.trimfan.stream.StreamClient;
import io.trimfan.transport.netty.EventLoopScheduler;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.NettyConnector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a root's index of resident rows current, on a thread of its own. Thread-safe. */
final class IndexSubscription implements AutoCloseable {
    /** A root waits this long for a registered publisher to answer, and then starts with plain frames. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    /** Bounds how long a publisher that is still reading the store delays the start. The launcher waits 3 minutes. */
    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(2);

    private static final Logger logger = LoggerFactory.getLogger(IndexSubscription.class);

    private final ResidentIndex index;
    private final EventLoops eventLoops = new EventLoops("stream", 1);
    private final EventLoopScheduler scheduler = eventLoops.getSchedulers().getFirst();
    private final StreamClient stream;
    private final CompletableFuture<RowStream.Subscription> subscription;
    private volatile boolean hasPublishers;
    private volatile List<ClusterReport.Publisher> publishers = List.of();

    IndexSubscription(
            ResidentIndex index,
            IndexBatches batches,
            StoreIdentity store,
            NodeOptions node,
            @Nullable SslContext sslContext) {
        this.index = index;
        stream = new StreamClient(
                scheduler,
                new NettyConnector(scheduler, sslContext, CongestionControl.SYSTEM),
                node.credentials(),
                node.id(),
                store::hasSameRows);
        subscription = CompletableFuture.supplyAsync(
                () -> stream.subscribeIndex(new IndexUpdater(index, batches, scheduler)), scheduler);
    }

    /** Reports the requests of {@code sampler} whenever the publishers ask for them. */
    void startSampling(RequestSampler sampler) {
        scheduler.execute(() -> sampler.sendSamples(stream.openResidentSetChannel(), scheduler));
    }

    void setPublishers(String clusterId, List<String> addresses) {
        hasPublishers = !addresses.isEmpty();
        scheduler.execute(() -> stream.setPublishers(clusterId, addresses));
    }

    /** Never blocks, so the publishers' states are those of the previous call. */
    ClusterReport.Index describeIndex() {
        scheduler.execute(() -> publishers = ClusterReport.Publisher.listPublishers(stream.copyPublisherStatuses()));
        return new ClusterReport.Index(
                index.getRowCount(), index.getAgeNanos(scheduler.getNanoTime()) / 1e9, publishers);
    }

    /** Blocks until the index has loaded, for as long as a publisher is sending it. Call it after the registry has been read. */
    void waitForIndex() throws InterruptedException {
        Stopwatch waiting = Stopwatch.createStarted();
        Stopwatch disconnected = Stopwatch.createStarted();
        while (!index.isLoaded()
                && hasPublishers
                && waiting.elapsed().compareTo(LOAD_TIMEOUT) < 0
                && disconnected.elapsed().compareTo(CONNECT_TIMEOUT) < 0) {
            if (subscription
                    .thenApplyAsync(RowStream.Subscription::isConnected, scheduler)
                    .join()) {
                disconnected.reset().start();
            }
            Thread.sleep(Duration.ofMillis(20));
        }
        if (index.isLoaded()) {
            logger.info("Loaded the index of {} resident rows", index.getRowCount());
        } else {
            logger.warn(
                    "No publisher has sent the index of resident rows, so frames are plain until one does; start 'trimfan publisher', or pass --row-reuse off");
        }
    }

    @Override
    public void close() {
        eventLoops.close();
    }
}
