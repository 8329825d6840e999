package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the excess under overload, so that the other requests finish in time. Thread-safe.
 *
 * <p>The root can count what waits for its own threads and link, so a {@link ThreadBacklog} and a {@link LinkBacklog} bound those at
 * all times. It shares the store and the partitions with other roots, and sees only their answers, so each has a {@link
 * QueueMonitor}, which sets a {@link RateLimit} once the stage is overloaded. See journal/overload-goodput.md.
 */
public final class AdmissionController {
    private static final Logger logger = LoggerFactory.getLogger(AdmissionController.class);

    static final int MAX_REQUEST_COUNT = 1024;

    /** With fewer requests in progress, a late response is due to a pause or to its own size, and no refusal would help. */
    static final int MIN_LOADED_REQUEST_COUNT = 8;

    /** The share of the timeout at which overload keeps a queue. A response can wait for the same threads or link again. */
    static final double TARGET_SHARE = 1.0 / 6;

    /** A request that would wait this share of its timeout for the root's threads fails anyway, so its refusal is never a loss. */
    private static final double OVERLOAD_SHARE = 0.75;

    /** An overloaded root refuses requests more often than this. */
    private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(100);

    private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

    /** A caller with an unattainable deadline must not lower the limits for everyone else. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);

    private static final int TIMEOUT_SAMPLE_COUNT = 16;

    private final LongSupplier clock;
    private final RowMemory rowMemory;
    private final ThreadBacklog threadBacklog = new ThreadBacklog();
    private final LinkBacklog linkBacklog;
    private final QueueMonitor storeQueue;
    private final Map<String, QueueMonitor> partitionQueues = new ConcurrentHashMap<>();
    private final Set<QueueMonitor> overloadedStages = new CopyOnWriteArraySet<>();

    /** The geometric mean of recent timeouts, which a few very long ones hardly change. */
    private volatile double timeoutNanos = (double) ScoreQuery.DEFAULT_TIMEOUT.toNanos();

    private volatile long arrivalNanos;
    private volatile long refusalNanos;

    @GuardedBy("this")
    private int activeCount;

    @GuardedBy("this")
    private int timeoutSampleCount;

    public AdmissionController(LongSupplier clock, MemoryBudget rowBudget) {
        this.clock = clock;
        rowMemory = new RowMemory(rowBudget);
        linkBacklog = new LinkBacklog(clock.getAsLong());
        storeQueue = createMonitor("the store");
        arrivalNanos = clock.getAsLong();
        refusalNanos = clock.getAsLong() - LOG_INTERVAL_NANOS;
    }

    /** Returns null at a limit. The permit counts only once its request is decoded, since a client can stall the upload. */
    public @Nullable RequestPermit tryAdmit() {
        arrivalNanos = getNanoTime();
        return hasCapacity() ? new RequestPermit(this, threadBacklog, rowMemory) : null;
    }

    /** Returns the monitor for the answers of all leaves of {@code partition}. */
    public QueueMonitor getPartitionQueue(String partition) {
        return partitionQueues.computeIfAbsent(partition, _ -> createMonitor("partition " + partition));
    }

    /** Returns the monitor for the time until the store has answered all of a request's lookups. */
    public QueueMonitor getStoreQueue() {
        return storeQueue;
    }

    public LinkBacklog getLinkBacklog() {
        return linkBacklog;
    }

    /** Whether the root has the capacity to repeat frames. */
    public boolean allowsHedges() {
        return !isOverloaded() && !linkBacklog.isCongested(getNanoTime());
    }

    /** Whether a queue has just caused a refusal, or a stage has a limit. */
    public boolean isOverloaded() {
        return getNanoTime() - refusalNanos < OVERLOAD_NANOS || !overloadedStages.isEmpty();
    }

    /** Returns about how many requests the root admits at a time. */
    public synchronized int getLimit() {
        return isOverloaded() ? Math.max(1, activeCount) : MAX_REQUEST_COUNT;
    }

    boolean hasArrivalSince(long startNanos) {
        return arrivalNanos - startNanos >= 0;
    }

    long getRefusalNanos() {
        return refusalNanos;
    }

    double getTimeoutNanos() {
        return timeoutNanos;
    }

    long getNanoTime() {
        return clock.getAsLong();
    }

    synchronized boolean isUnderLoad() {
        return activeCount >= MIN_LOADED_REQUEST_COUNT || isOverloaded();
    }

    synchronized boolean tryStartRequest(ScoreQuery query, List<String> partitions) {
        double sampleNanos = (double) Math.max(query.timeout().toNanos(), MIN_TIMEOUT_NANOS);
        timeoutSampleCount = Math.min(timeoutSampleCount + 1, TIMEOUT_SAMPLE_COUNT);
        timeoutNanos = timeoutNanos * Math.pow(sampleNanos / timeoutNanos, 1.0 / timeoutSampleCount);
        if (!hasCapacity()) {
            return false;
        }
        activeCount++;
        if (!overloadedStages.isEmpty()) {
            storeQueue.recordRequest(query.candidateIds().length);
            partitions.forEach(partition -> getPartitionQueue(partition).recordRequest(query.candidateIds().length));
        }
        return true;
    }

    synchronized void finishRequest() {
        activeCount--;
    }

    void addOverloadedStage(QueueMonitor stage) {
        overloadedStages.add(stage);
    }

    synchronized boolean hasCapacity() {
        long nowNanos = getNanoTime();
        String bottleneck = findBottleneck(nowNanos);
        if (bottleneck == null) {
            return activeCount < MAX_REQUEST_COUNT;
        }
        if (nowNanos - refusalNanos >= LOG_INTERVAL_NANOS) {
            logger.warn("Refusing requests, because of a queue at {}", bottleneck);
        }
        refusalNanos = nowNanos;
        return false;
    }

    private @Nullable String findBottleneck(long nowNanos) {
        double maxWaitShare = nowNanos - refusalNanos < OVERLOAD_NANOS ? TARGET_SHARE : OVERLOAD_SHARE;
        if (threadBacklog.predictWaitNanos() > maxWaitShare * timeoutNanos) {
            return "the root's threads";
        }
        overloadedStages.removeIf(stage -> !stage.hasLimit(nowNanos));
        for (QueueMonitor stage : overloadedStages) {
            if (!stage.allowsRequest(nowNanos)) {
                return stage.getName();
            }
        }
        return null;
    }

    private QueueMonitor createMonitor(String name) {
        return new QueueMonitor(name, this, getNanoTime());
    }
}
