package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Predicts how long a new request would wait for the root's own threads: the number of waiting requests, times the interval at
 * which the root finishes requests while some are waiting. Thread-safe.
 *
 * <p>The age of the waiting requests is no such measure, because after a pause they are all old, and done within milliseconds.
 */
final class ThreadBacklog {
    /** So few requests wait because of their own size or of a pause, and no refusal would help. */
    static final int MIN_WAITING_COUNT = 4;

    private static final double SAMPLE_WEIGHT = 1.0 / 16;

    /** A sample that exceeds the mean by more than this factor and {@link #MAX_SAMPLE_EXCESS_NANOS} includes a pause. */
    private static final int MAX_SAMPLE_FACTOR = 4;

    private static final long MAX_SAMPLE_EXCESS_NANOS = MILLISECONDS.toNanos(10);

    @GuardedBy("this")
    private int waitingCount;

    @GuardedBy("this")
    private long updateNanos;

    /** For how long requests have been waiting since the latest one finished. */
    @GuardedBy("this")
    private long busyNanos;

    @GuardedBy("this")
    private double meanServiceNanos;

    /** {@code count} is 1 when a request becomes ready for a thread, and -1 when it gets one. */
    synchronized void addWaiting(int count, long nowNanos) {
        busyNanos += waitingCount > 0 ? Math.max(0, nowNanos - updateNanos) : 0;
        updateNanos = nowNanos;
        waitingCount += count;
    }

    synchronized void recordCompletion(long nowNanos) {
        addWaiting(0, nowNanos);
        double sampleNanos =
                Math.min((double) busyNanos, MAX_SAMPLE_FACTOR * meanServiceNanos + MAX_SAMPLE_EXCESS_NANOS);
        meanServiceNanos += SAMPLE_WEIGHT * (sampleNanos - meanServiceNanos);
        busyNanos = 0;
    }

    synchronized double predictWaitNanos() {
        return waitingCount < MIN_WAITING_COUNT ? 0 : waitingCount * meanServiceNanos;
    }
}
