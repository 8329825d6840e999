package io.trimfan.root.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.root.admission.QueueMonitor.Sample;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses requests only when that lets the others finish in time. Thread-safe.
 *
 * <p>Every window of responses gives one signal, the <i>bottleneck latency</i>: the lowest latency of the slowest stage. The
 * stages are the event loops, the store, each partition, and the whole of a complete response. {@link CostLimit} turns that
 * signal into a limit on the requests in progress. See journal/admission.md.
 */
public final class AdmissionController {
    static final int MAX_REQUEST_COUNT = 1024;

    private final LongSupplier clock;
    private final RowMemory rowMemory;
    private final QueueMonitor eventLoopQueue = new QueueMonitor();
    private final QueueMonitor storeQueue = new QueueMonitor();
    private final Map<String, QueueMonitor> partitionQueues = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final CostLimit limit = new CostLimit();

    @GuardedBy("this")
    private ResponseWindow window;

    @GuardedBy("this")
    private int activeCount;

    @GuardedBy("this")
    private long activeCost;

    public AdmissionController(LongSupplier clock, MemoryBudget rowBudget) {
        this.clock = clock;
        rowMemory = new RowMemory(rowBudget);
        window = new ResponseWindow(clock.getAsLong());
    }

    /** Returns null at the limit. The permit counts only once its request is decoded, since a client can stall the upload. */
    public @Nullable RequestPermit tryAdmit() {
        return hasCapacity() ? new RequestPermit(this, rowMemory) : null;
    }

    /** Returns the monitor for the answers of all leaves of {@code partition}. */
    public QueueMonitor getPartitionQueue(String partition) {
        return partitionQueues.computeIfAbsent(partition, _ -> new QueueMonitor());
    }

    /** Returns the monitor for the time until the store has answered all of a request's lookups. */
    public QueueMonitor getStoreQueue() {
        return storeQueue;
    }

    QueueMonitor getEventLoopQueue() {
        return eventLoopQueue;
    }

    public synchronized boolean isOverloaded() {
        return limit.isActive();
    }

    /** Returns the limit in requests of the mean cost. */
    public synchronized int getLimit() {
        return (int) Math.min(MAX_REQUEST_COUNT, Math.ceil(limit.getRequestCount()));
    }

    long getNanoTime() {
        return clock.getAsLong();
    }

    synchronized boolean hasCapacity() {
        return limit.allowsRequest(activeCost, getNanoTime()) && activeCount < MAX_REQUEST_COUNT;
    }

    synchronized boolean tryStartRequest(long cost) {
        if (!hasCapacity()) {
            return false;
        }
        window.recordArrival();
        activeCount++;
        activeCost += cost;
        return true;
    }

    /** A request that is not {@code complete} may have waited for a timeout, which says nothing about queues. */
    synchronized void finishRequest(RequestPermit.Share share, boolean complete) {
        long nowNanos = getNanoTime();
        activeCount--;
        activeCost -= share.cost();
        if (share.hasSlowUpload()) {
            return;
        }
        window.addResponse(share, complete, nowNanos);
        if (window.isFull()) {
            limit.update(window, sampleBottleneck(), nowNanos);
            window = new ResponseWindow(nowNanos);
        }
    }

    private Sample sampleBottleneck() {
        return Stream.concat(Stream.of(eventLoopQueue, storeQueue), partitionQueues.values().stream())
                .map(QueueMonitor::takeSample)
                .max(Comparator.comparingLong(Sample::minLatencyNanos))
                .orElseThrow();
    }
}
