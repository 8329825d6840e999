package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.LowQuantile;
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
 * QueueMonitor}, which sets a {@link RateLimit} once the stage is overloaded. A {@link SurgeWindow} covers a rise of the load that is
 * too sudden for either. See journal/overload-goodput.md.
 */
public final class AdmissionController {
    private static final Logger logger = LoggerFactory.getLogger(AdmissionController.class);

    static final int MAX_REQUEST_COUNT = 1024;

    /** With fewer requests in progress, a late response is due to a pause or to its own size, and no refusal would help. */
    static final int MIN_LOADED_REQUEST_COUNT = 8;

    /** The share of the timeout at which overload keeps a stage's queue. A response can wait for the same link again. */
    static final double TARGET_SHARE = 1.0 / 6;

    /** A request that would wait this share of its timeout for the root's threads fails anyway, so its refusal is never a loss. */
    private static final double OVERLOAD_SHARE = 0.75;

    /** From this share on, the {@link SurgeWindow} limits the requests in progress. That alone refuses none below the capacity. */
    private static final double SATURATION_SHARE = 0.4;

    /** The share of the timeout at which overload keeps the wait for the root's threads. It must hold a whole batch. */
    private static final double BACKLOG_SHARE = 0.25;

    /** An overloaded root refuses requests more often than this. */
    static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(100);

    private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

    /** A caller with an unattainable deadline must not lower the limits for everyone else. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);

    private static final int TIMEOUT_SAMPLE_COUNT = 16;

    /** A request is large if its rows have this many times the bytes of a small request's. */
    private static final int LARGE_REQUEST_FACTOR = 16;

    /** While fewer requests fail, or are refused, a stage's limit costs more than it saves. */
    private static final double SIGNIFICANT_SHARE = 0.125;

    private static final double SHARE_WEIGHT = 1.0 / 64;

    static final String SURGE_LIMIT_NAME = "the limit for a surge of requests";

    private final LongSupplier clock;
    private final RowMemory rowMemory;
    private final ThreadBacklog threadBacklog = new ThreadBacklog();
    private final LowQuantile smallRequestBytes = new LowQuantile((double) RowMemory.WORKER_BUFFER_BYTES);
    private final SurgeWindow surgeWindow;
    private final LinkBacklog linkBacklog;
    private final QueueMonitor storeQueue;
    private final Map<String, QueueMonitor> partitionQueues = new ConcurrentHashMap<>();
    private final Set<QueueMonitor> overloadedStages = new CopyOnWriteArraySet<>();

    /** The geometric mean of recent timeouts, which a few very long ones hardly change. */
    private volatile double timeoutNanos = (double) ScoreQuery.DEFAULT_TIMEOUT.toNanos();

    private volatile long arrivalNanos;
    private volatile long sheddingNanos;
    private volatile double missShare;
    private volatile long refusalNanos;
    private volatile long threadRefusalNanos;

    @GuardedBy("this")
    private final SocketBacklog socketBacklog;

    @GuardedBy("this")
    private int activeCount;

    @GuardedBy("this")
    private int timeoutSampleCount;

    private volatile double refusalShare;

    public AdmissionController(LongSupplier clock, MemoryBudget rowBudget) {
        this.clock = clock;
        rowMemory = new RowMemory(rowBudget);
        surgeWindow = new SurgeWindow(this, clock.getAsLong());
        socketBacklog = new SocketBacklog(clock.getAsLong());
        linkBacklog = new LinkBacklog(clock.getAsLong());
        storeQueue = createMonitor("the store");
        arrivalNanos = clock.getAsLong();
        refusalNanos = clock.getAsLong() - LOG_INTERVAL_NANOS;
        threadRefusalNanos = refusalNanos;
        sheddingNanos = refusalNanos;
    }

    /** Returns null at a limit. The permit counts only once its request is decoded, since a client can stall the upload. */
    public synchronized @Nullable RequestPermit tryAdmit() {
        arrivalNanos = getNanoTime();
        boolean isAdmitted = hasCapacity();
        refusalShare = refusalShare + SHARE_WEIGHT * ((isAdmitted ? 0 : 1) - refusalShare);
        if (!isAdmitted && refusalShare > SIGNIFICANT_SHARE) {
            sheddingNanos = arrivalNanos;
        }
        return isAdmitted ? new RequestPermit(this, threadBacklog, rowMemory) : null;
    }

    /** Returns false if a request that has waited {@code waitNanos} in its socket must be refused, to drain a standing queue there. */
    public boolean allowsSocketWait(long waitNanos) {
        if (waitNanos <= BACKLOG_SHARE * timeoutNanos) {
            return true;
        }
        synchronized (this) {
            long nowNanos = getNanoTime();
            if (!socketBacklog.recordLongWait(nowNanos)) {
                return true;
            }
            recordRefusal("the root's sockets", nowNanos);
            return false;
        }
    }

    /** Records which stages a request has stopped waiting for. */
    public void recordOutcome(boolean missedStore, List<String> missedPartitions) {
        if (missedStore) {
            storeQueue.recordMiss();
        }
        missedPartitions.forEach(partition -> getPartitionQueue(partition).recordMiss());
        synchronized (this) {
            missShare = missShare + SHARE_WEIGHT * ((missedStore || !missedPartitions.isEmpty() ? 1 : 0) - missShare);
        }
    }

    /** Returns the monitor for the answers of all leaves of {@code partition}. */
    public QueueMonitor getPartitionQueue(String partition) {
        return partitionQueues.computeIfAbsent(partition, _ -> createMonitor("partition " + partition));
    }

    /** Returns the monitor for the time until the store has answered all of a request's lookups. */
    public QueueMonitor getStoreQueue() {
        return storeQueue;
    }

    public SurgeWindow getSurgeWindow() {
        return surgeWindow;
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
        return getNanoTime() - refusalNanos < OVERLOAD_NANOS || hasOverloadedStage();
    }

    /** Returns about how many requests the root admits at a time. */
    public synchronized int getLimit() {
        return isOverloaded() ? Math.max(1, activeCount) : MAX_REQUEST_COUNT;
    }

    double getRefusalShare() {
        return refusalShare;
    }

    boolean hasArrivalSince(long startNanos) {
        return arrivalNanos - startNanos >= 0;
    }

    /** Returns when the root last refused a significant share of the requests. */
    long getSheddingNanos() {
        return sheddingNanos;
    }

    boolean hasOverloadedStage() {
        return !overloadedStages.isEmpty();
    }

    boolean hasFrequentMisses() {
        return missShare > SIGNIFICANT_SHARE;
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
        if (hasOverloadedStage()) {
            storeQueue.recordRequest(query.candidateIds().length);
            partitions.forEach(partition -> getPartitionQueue(partition).recordRequest(query.candidateIds().length));
        }
        return true;
    }

    /** Refuses much larger requests than the others at a backlog that is too short to refuse those. */
    boolean allowsRows(long byteCount) {
        smallRequestBytes.addSample((double) byteCount);
        return byteCount <= LARGE_REQUEST_FACTOR * smallRequestBytes.getEstimate()
                || (!hasThreadOverload(getNanoTime())
                        && threadBacklog.predictWaitNanos() <= TARGET_SHARE * timeoutNanos);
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
        recordRefusal(bottleneck, nowNanos);
        return false;
    }

    void recordRefusal(String bottleneck, long nowNanos) {
        if (nowNanos - refusalNanos >= LOG_INTERVAL_NANOS) {
            logger.warn("Refusing requests, because of a queue at {}", bottleneck);
        }
        refusalNanos = nowNanos;
    }

    private @Nullable String findBottleneck(long nowNanos) {
        double maxWaitShare = hasThreadOverload(nowNanos) ? BACKLOG_SHARE : OVERLOAD_SHARE;
        double waitNanos = threadBacklog.predictWaitNanos();
        if (waitNanos > Math.min(SATURATION_SHARE, maxWaitShare) * timeoutNanos) {
            surgeWindow.recordBacklog(nowNanos);
        }
        if (waitNanos > maxWaitShare * timeoutNanos) {
            threadRefusalNanos = nowNanos;
            return "the root's threads";
        }
        if (!surgeWindow.allowsRequest(nowNanos)) {
            return SURGE_LIMIT_NAME;
        }
        overloadedStages.removeIf(stage -> !stage.hasLimit(nowNanos));
        for (QueueMonitor stage : overloadedStages) {
            if (!stage.allowsRequest(nowNanos)) {
                return stage.getName();
            }
        }
        return null;
    }

    private boolean hasThreadOverload(long nowNanos) {
        return nowNanos - threadRefusalNanos < OVERLOAD_NANOS;
    }

    private QueueMonitor createMonitor(String name) {
        return new QueueMonitor(name, this, getNanoTime());
    }
}
