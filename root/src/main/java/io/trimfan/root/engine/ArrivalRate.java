package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * The recent fan-outs of all of a root's workers. A worker that was idle gets requests when CPU time is short, so it must batch them
 * from the first one. Thread-safe. See journal/request-batches.md.
 */
final class ArrivalRate {
    private static final long MAX_GAP_NANOS = SECONDS.toNanos(1);

    /** A sample moves an estimate by this share of their difference. */
    private static final double WEIGHT = 1.0 / 32;

    @GuardedBy("this")
    private long lastArrivalNanos;

    @GuardedBy("this")
    private double meanGapNanos = (double) MAX_GAP_NANOS;

    @GuardedBy("this")
    private double meanFrameCount;

    @GuardedBy("this")
    private double peakRequestCount;

    ArrivalRate(long nowNanos) {
        lastArrivalNanos = nowNanos;
    }

    /**
     * Records a fan-out that is ready, while its worker has {@code requestCount} requests in progress. The {@code busyArrivalCount} requests
     * that have found the worker busy count as further arrivals, so that batches begin at a lower rate when CPU time is short.
     */
    synchronized void recordArrival(int frameCount, int requestCount, int busyArrivalCount, long nowNanos) {
        // Workers read the clock before they take the lock, so a gap can be negative.
        long gapNanos = Math.clamp(nowNanos - lastArrivalNanos, 0, MAX_GAP_NANOS) / (1 + busyArrivalCount);
        lastArrivalNanos = nowNanos;
        meanGapNanos += WEIGHT * ((double) gapNanos - meanGapNanos);
        meanFrameCount += WEIGHT * (frameCount - meanFrameCount);
        peakRequestCount = Math.max(requestCount, peakRequestCount - WEIGHT);
    }

    synchronized double getMeanGapNanos() {
        return meanGapNanos;
    }

    synchronized double getFramesPerSecond() {
        return meanFrameCount * (double) SECONDS.toNanos(1) / Math.max(1, meanGapNanos);
    }

    /** Returns the most requests that one worker has lately had in progress. */
    synchronized int getPeakRequestCount() {
        return (int) Math.ceil(peakRequestCount);
    }
}
