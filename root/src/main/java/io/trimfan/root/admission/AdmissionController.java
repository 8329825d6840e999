package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.root.admission.QueueMonitor.Delay;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the excess under overload, so that the other requests finish in time. Thread-safe.
 *
 * <p>A {@link QueueMonitor} watches each stage: the root's threads, the store, each partition and whole responses. Overload
 * begins when a stage has a standing queue, which makes it a bottleneck. A {@link LinkBacklog} refuses independently of that.
 *
 * <p>Under overload, a limit applies to the total cost of the requests in progress. By Little's law, changing it by the
 * throughput times some duration changes the queueing delay by that duration, so each window moves the bottlenecks' longest
 * delay towards its target. Other stages do not count, because no refusal would shorten their delays. Overload ends when the
 * limit has stopped refusing. See journal/admission.md.
 */
public final class AdmissionController {
    private static final Logger logger = LoggerFactory.getLogger(AdmissionController.class);

    static final int MAX_REQUEST_COUNT = 1024;

    /** Larger requests wait longer than the median, and a response can wait for the same link again. */
    private static final double TARGET_DELAY_SHARE = 0.22;

    /** The part of the error that is corrected within one request's latency. */
    private static final double GAIN = 0.5;

    private static final long RECOVERY_NANOS = SECONDS.toNanos(2);

    /** A request waits for its worker to start, after its fetch, and for its partitions' two round trips. */
    private static final int WORKER_WAITS_PER_REQUEST = 4;

    /** With fewer requests in progress, a late response is due to a pause or to its own size, and no refusal would help. */
    static final int MIN_LOADED_REQUEST_COUNT = 8;

    private final LongSupplier clock;
    private final RowMemory rowMemory;
    private final LinkBacklog linkBacklog;
    private final QueueMonitor workerQueue = new QueueMonitor(/* measuresWait= */ true);
    private final QueueMonitor storeQueue = new QueueMonitor(/* measuresWait= */ false);
    private final QueueMonitor responseQueue = new QueueMonitor(/* measuresWait= */ false);
    private final Map<String, QueueMonitor> partitionQueues = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private ResponseWindow window;

    @GuardedBy("this")
    private int activeCount;

    @GuardedBy("this")
    private long activeCost;

    /** Whether the latest request has overlapped with no other. */
    @GuardedBy("this")
    private boolean lone;

    /** Infinite outside overload. */
    @GuardedBy("this")
    private double costLimit = Double.POSITIVE_INFINITY;

    @GuardedBy("this")
    private double meanCost = 1;

    @GuardedBy("this")
    private long lastRefusalNanos;

    public AdmissionController(LongSupplier clock, MemoryBudget rowBudget) {
        this.clock = clock;
        rowMemory = new RowMemory(rowBudget);
        linkBacklog = new LinkBacklog(clock.getAsLong());
        window = new ResponseWindow(clock.getAsLong());
    }

    /** Returns null at the limit. The permit counts only once its request is decoded, since a client can stall the upload. */
    public synchronized @Nullable RequestPermit tryAdmit() {
        window.recordArrival();
        return hasCapacity() ? new RequestPermit(this, rowMemory) : null;
    }

    /** Returns the monitor for the answers of all leaves of {@code partition}. */
    public QueueMonitor getPartitionQueue(String partition) {
        return partitionQueues.computeIfAbsent(partition, _ -> new QueueMonitor(/* measuresWait= */ false));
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

    public synchronized boolean isOverloaded() {
        return Double.isFinite(costLimit);
    }

    /** Returns the limit in requests of the mean cost. */
    public synchronized int getLimit() {
        return (int) Math.min(MAX_REQUEST_COUNT, Math.ceil(costLimit / meanCost));
    }

    long getNanoTime() {
        return clock.getAsLong();
    }

    synchronized boolean isUnderLoad() {
        return activeCount >= MIN_LOADED_REQUEST_COUNT || isOverloaded();
    }

    synchronized boolean tryStartRequest(long cost) {
        if (!hasCapacity()) {
            return false;
        }
        lone = activeCount == 0;
        activeCount++;
        activeCost += cost;
        return true;
    }

    /** Ends a request whose latency says nothing about queues. */
    synchronized void cancelRequest(RequestPermit.Share share) {
        activeCount--;
        activeCost -= share.cost();
    }

    /**
     * A request that is not {@code complete} may have waited for a timeout, which says nothing about queues.
     *
     * @param encodingNanos the time from the end of scoring until an API thread had encoded the response
     * @param starved whether the request has failed by waiting for the root's threads
     */
    synchronized void finishRequest(
            RequestPermit.Share share, long workerWaitNanos, long encodingNanos, boolean complete, boolean starved) {
        long nowNanos = getNanoTime();
        cancelRequest(share);
        // An API thread that is short of CPU reads bodies late too, so then the upload's time was not the client's.
        if (share.hasSlowUpload() && encodingNanos < share.timeoutNanos() / 4) {
            return;
        }
        workerQueue.recordLatency(Math.max(WORKER_WAITS_PER_REQUEST * workerWaitNanos, encodingNanos));
        if (starved) {
            workerQueue.recordStarvation();
        }
        if (complete) {
            responseQueue.recordLatency(nowNanos - share.startNanos());
        }
        window.addResponse(share, complete, lone, nowNanos);
        if (window.isFull()) {
            closeWindow(nowNanos);
        }
    }

    synchronized boolean hasCapacity() {
        if (activeCost >= costLimit) {
            lastRefusalNanos = getNanoTime();
            return false;
        }
        if (isOverloaded() && getNanoTime() - lastRefusalNanos > RECOVERY_NANOS) {
            costLimit = Double.POSITIVE_INFINITY;
        }
        return activeCount < MAX_REQUEST_COUNT;
    }

    @GuardedBy("this")
    private void closeWindow(long nowNanos) {
        Delay delay = Delay.NONE;
        boolean hasBottleneck = false;
        for (QueueMonitor queue :
                Iterables.concat(List.of(workerQueue, storeQueue, responseQueue), partitionQueues.values())) {
            Delay queueDelay = queue.closeWindow(window, isOverloaded());
            if (queue.isBottleneck()) {
                hasBottleneck = true;
                delay = delay.max(queueDelay);
            }
        }
        // Hedges hide a slow replica, whose late answers then say nothing about the requests.
        if (window.getLatencyNanos() <= window.getOverloadDelayNanos()) {
            hasBottleneck = false;
            delay = new Delay(Math.min(delay.medianNanos(), window.getLatencyNanos()), 0);
        }
        // Without arrivals a backlog is draining, although each of its responses is later than the previous one.
        if ((hasBottleneck && window.hasArrival()) || isOverloaded()) {
            if (!isOverloaded()) {
                logger.warn("Refusing requests, because of a standing queue in {}", listBottlenecks());
            }
            lastRefusalNanos = isOverloaded() ? lastRefusalNanos : nowNanos;
            meanCost = window.getMeanCost();
            costLimit = Math.max(meanCost, computeLimit(delay));
        }
        window = new ResponseWindow(nowNanos);
    }

    private List<String> listBottlenecks() {
        Map<String, QueueMonitor> queues = new TreeMap<>(
                Map.of("the root's threads", workerQueue, "the store", storeQueue, "whole responses", responseQueue));
        partitionQueues.forEach((partition, queue) -> queues.put("partition " + partition, queue));
        return List.copyOf(Maps.filterValues(queues, QueueMonitor::isBottleneck).keySet());
    }

    /** Returns the limit that moves {@code delay} towards its target. */
    @GuardedBy("this")
    private double computeLimit(Delay delay) {
        double throughput = window.getThroughput();
        double timeoutNanos = window.getTimeoutNanos();
        double targetNanos = TARGET_DELAY_SHARE * timeoutNanos;
        double errorNanos = targetNanos - delay.medianNanos();
        // The limit admits whole requests, so it cannot correct less than half of one request's service time.
        double toleranceNanos = Math.min(targetNanos, meanCost / throughput) / 2;
        errorNanos -= Math.clamp(errorNanos, -toleranceNanos, toleranceNanos);

        double estimate = throughput * Math.max(0, window.getLatencyNanos() + errorNanos);
        if (!isOverloaded()) {
            return estimate;
        }
        if (delay.minNanos() > timeoutNanos / 2) {
            // These requests started before the latest corrections, so the error is relative to what was in progress.
            return costLimit + GAIN * Math.min(0, estimate - costLimit);
        }
        double feedbackNanos = window.getLatencyNanos() + Math.max(0, errorNanos);
        double limit =
                costLimit + GAIN * throughput * errorNanos * Math.min(1, window.getLengthNanos() / feedbackNanos);
        // During a lull the limit is not in use, and must not grow beyond what could finish in time.
        return Math.min(limit, Math.max(costLimit, throughput * timeoutNanos));
    }
}
