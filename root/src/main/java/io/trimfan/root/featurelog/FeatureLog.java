package io.trimfan.root.featurelog;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.root.ranking.Ranking;
import io.trimfan.root.scoring.ScoreResult;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a sample of the requests to files, for training. One thread formats and writes them, and a request is dropped
 * if that thread is too far behind, so no disk can delay a response. Thread-safe.
 */
public final class FeatureLog implements AutoCloseable {
    private static final int MAX_QUEUED_BYTES =
            (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);
    /** How long a stopping root keeps writing queued requests. It then drops the rest, to finish the open file. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(15);

    private static final Logger logger = LoggerFactory.getLogger(FeatureLog.class);

    private final FeatureLogOptions options;
    private final Semaphore queueBytes = new Semaphore(MAX_QUEUED_BYTES);
    private final ScheduledThreadPoolExecutor writer;
    private final Counter writtenRequests;
    private final Counter queueFullRequests;
    private final Counter failedRequests;
    private final Counter staleRequests;
    private volatile boolean dropsQueuedRequests;

    // Only the writer's thread accesses these.
    private final LogDirectory directory;
    private LogDirectory.@Nullable OpenFile file;
    private @Nullable Future<?> rotationTimer;
    private int unpublishedCount;
    private boolean failing;

    public FeatureLog(FeatureLogOptions options, String rootId, MeterRegistry registry) {
        this(
                options,
                rootId,
                registry,
                new ScheduledThreadPoolExecutor(
                        1, Thread.ofPlatform().name("feature-log").daemon().factory()));
    }

    /** Takes ownership of {@code writer}, which has one thread. */
    FeatureLog(FeatureLogOptions options, String rootId, MeterRegistry registry, ScheduledThreadPoolExecutor writer) {
        this.options = options;
        this.writer = writer;
        writer.setRemoveOnCancelPolicy(true);
        // A call that ends while the root stops may still submit its request.
        writer.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        writtenRequests = registry.counter("trimfan.root.feature.log.requests", "outcome", "WRITTEN");
        queueFullRequests = registry.counter("trimfan.root.feature.log.requests", "outcome", "QUEUE_FULL");
        failedRequests = registry.counter("trimfan.root.feature.log.requests", "outcome", "WRITE_FAILED");
        staleRequests = registry.counter("trimfan.root.feature.log.requests", "outcome", "FETCH_FAILED");
        try {
            directory = new LogDirectory(options, rootId, registry.counter("trimfan.root.feature.log.deleted.files"));
        } catch (IOException e) {
            throw new TrimfanException(
                    Code.INVALID_ARGUMENT, e, "cannot write to feature-log-directory=%s: %s", options.directory(), e);
        }
    }

    /**
     * Decides whether to log a request that is about to be scored. Such a request must keep its values, which may cost
     * reads of the store, so none is selected while the queue is nearly full.
     */
    public boolean selectRequest() {
        if (ThreadLocalRandom.current().nextDouble() >= options.sampleFraction()) {
            return false;
        }
        boolean hasRoom = queueBytes.availablePermits() >= MAX_QUEUED_BYTES / 4;
        if (!hasRoom) {
            queueFullRequests.increment();
        }
        return hasRoom;
    }

    /** Queues a selected request, or drops it. It never blocks. */
    public void submitRequest(
            @Nullable String clientRequestId, ScoreResult result, @Nullable Ranking ranking, Catalog catalog) {
        if (result.snapshot().hasStaleGroups()) {
            staleRequests.increment();
            return;
        }
        ServedRequest view = new ServedRequest(Instant.now(), clientRequestId, result, ranking, catalog);
        int size = Math.clamp(view.estimateHeapBytes(), 0, Integer.MAX_VALUE);
        if (!queueBytes.tryAcquire(size)) {
            queueFullRequests.increment();
            return;
        }
        ServedRequest request = view.copyRows();
        writer.execute(() -> {
            if (dropsQueuedRequests) {
                queueFullRequests.increment();
            } else {
                writeRequest(request);
            }
            queueBytes.release(size);
        });
    }

    private void writeRequest(ServedRequest request) {
        unpublishedCount++;
        try {
            if (file == null) {
                file = directory.openFile();
                rotationTimer = writer.schedule(
                        this::publishFile, options.rotationInterval().toNanos(), NANOSECONDS);
            }
            request.writeLines(file.getOutput(), options.candidates());
            if (file.isFull()) {
                publishFile();
            }
        } catch (IOException | RuntimeException e) {
            discardFile(e);
        }
    }

    private void publishFile() {
        if (file == null) {
            return;
        }
        try {
            file.publish();
            failing = false;
            finishFile(writtenRequests);
        } catch (IOException e) {
            discardFile(e);
        }
    }

    /** The file may end within a line, so all its requests are lost. */
    private void discardFile(Exception cause) {
        try {
            if (file != null) {
                file.discard();
            }
        } catch (IOException e) {
            cause.addSuppressed(e);
        }
        if (!failing) {
            logger.warn("Dropping the feature log until {} can be written: {}", options.directory(), cause.toString());
        }
        failing = true;
        finishFile(failedRequests);
    }

    private void finishFile(Counter outcome) {
        if (rotationTimer != null) {
            rotationTimer.cancel(false);
        }
        outcome.increment(unpublishedCount);
        unpublishedCount = 0;
        file = null;
    }

    @VisibleForTesting
    boolean isDroppingQueuedRequests() {
        return dropsQueuedRequests;
    }

    /** Writes the queued requests and publishes the open file, unless that takes too long. */
    @Override
    public void close() {
        writer.execute(this::publishFile);
        writer.shutdown();
        dropsQueuedRequests = !Uninterruptibles.awaitTerminationUninterruptibly(writer, DRAIN_TIMEOUT);
        if (!Uninterruptibles.awaitTerminationUninterruptibly(writer, CLOSE_TIMEOUT)) {
            logger.warn("Stopping without the feature log's last file, because the writer is still busy");
        }
    }
}
