package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Comparator;

/**
 * Whether a worker has time for another request. A root fills its workers in order, because a few busy connections have a shorter
 * tail and fewer packets than many idle ones. Thread-safe. See journal/leaf-messages.md.
 */
final class WorkerLoad {
    static final Comparator<WorkerLoad> LEAST_LOADED_FIRST =
            Comparator.comparing(WorkerLoad::hasLargeRows).thenComparingInt(WorkerLoad::getRequestCount);

    /** More requests wait for slow leaves or stalled connections, and another worker has other connections. */
    private static final int MAX_REQUEST_COUNT = 6;

    /** Sending a request's frames is about half of the worker's work on it. */
    private static final int WORK_FACTOR = 2;

    /** Spreads a burst also while the estimate is that of small requests, or of none. */
    private static final long MIN_WORK_NANOS = MILLISECONDS.toNanos(1);

    /** A batch waits while those before it are scored, so each further member adds this many requests in progress. */
    private static final int REQUESTS_PER_MEMBER = 3;

    private static final int SAMPLE_DIVISOR = 8;

    @GuardedBy("this")
    private int requestCount;

    @GuardedBy("this")
    private int largeRequestCount;

    @GuardedBy("this")
    private long meanSendNanos;

    @GuardedBy("this")
    private long meanFrameBytes;

    @GuardedBy("this")
    private long busyUntilNanos;

    @GuardedBy("this")
    private int batchSize = 1;

    @GuardedBy("this")
    private int declinedCount;

    WorkerLoad(long nowNanos) {
        busyUntilNanos = nowNanos;
    }

    /** Adds a request unless it would wait for the work of more earlier ones than its batch has. */
    synchronized boolean tryAddRequest(long nowNanos) {
        // A fan-out of large frames shares no packets, and would only delay the answers to the worker's earlier
        // request.
        int maxRequestCount = meanFrameBytes > BatchPolicy.MAX_WRITE_BYTES
                ? 1
                : MAX_REQUEST_COUNT + REQUESTS_PER_MEMBER * (batchSize - 1);
        boolean available = requestCount == 0
                || (!hasLargeRows()
                        && requestCount < maxRequestCount
                        && busyUntilNanos - nowNanos <= (batchSize - 1) * estimateWorkNanos());
        if (available) {
            addRequest(nowNanos);
        } else {
            declinedCount++;
        }
        return available;
    }

    /** Returns how often {@link #tryAddRequest} has failed since the last call. */
    synchronized int takeDeclinedCount() {
        int count = declinedCount;
        declinedCount = 0;
        return count;
    }

    synchronized void addRequest(long nowNanos) {
        requestCount++;
        long workNanos = estimateWorkNanos();
        busyUntilNanos = nowNanos + Math.clamp(busyUntilNanos - nowNanos, 0, (batchSize - 1) * workNanos) + workNanos;
    }

    /** Sets the number of requests that the worker now collects for one batch. */
    synchronized void setBatchSize(int maxMemberCount) {
        batchSize = maxMemberCount;
    }

    @GuardedBy("this")
    private long estimateWorkNanos() {
        return Math.max(MIN_WORK_NANOS, WORK_FACTOR * meanSendNanos);
    }

    /** Marks one added request as large, which sends new requests to other workers until {@link #removeLargeRows}. */
    synchronized void addLargeRows() {
        largeRequestCount++;
    }

    synchronized void removeLargeRows() {
        largeRequestCount--;
    }

    private synchronized boolean hasLargeRows() {
        return largeRequestCount > 0;
    }

    synchronized void removeRequest() {
        requestCount--;
    }

    synchronized int getRequestCount() {
        return requestCount;
    }

    /** Records the time that one fan-out took to build and send its frames, and their mean size. */
    synchronized void recordSends(long elapsedNanos, long frameBytes) {
        meanFrameBytes += (frameBytes - meanFrameBytes) / SAMPLE_DIVISOR;
        meanSendNanos += (elapsedNanos - meanSendNanos) / SAMPLE_DIVISOR;
    }
}
