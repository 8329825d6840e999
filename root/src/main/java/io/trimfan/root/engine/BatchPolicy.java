package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides from a worker's recent traffic how long a fan-out waits for others, and how many form a batch. Only the worker's thread
 * accesses it. See journal/request-batches.md.
 */
final class BatchPolicy {
    /** Larger writes take several packets each, so combining them saves none. */
    static final int MAX_WRITE_BYTES = 128 << 10;

    private static final int MAX_SIZE = 8;

    /** A batch saves messages, so the window grows with their rate: by this much for each frame per second. */
    private static final double WINDOW_NANOS_PER_FRAME_RATE = (double) MICROSECONDS.toNanos(4);

    /** The share of its spare time that a request may wait. */
    private static final int SPARE_TIME_DIVISOR = 8;

    private static final long MAX_GAP_NANOS = SECONDS.toNanos(1);

    // A sample moves an estimate by this share of their difference.
    private static final double SLOW_WEIGHT = 1.0 / 32;
    private static final double FAST_WEIGHT = 1.0 / 4;

    private final long maxWindowNanos;
    private long lastArrivalNanos;
    private double meanGapNanos = (double) MAX_GAP_NANOS;
    private double meanFrameCount;
    private double meanFrameBytes;
    private double serialNanos;
    private double meanGatherNanos;
    private double peakRequestCount;

    BatchPolicy(long maxWindowNanos, long nowNanos) {
        this.maxWindowNanos = maxWindowNanos;
        lastArrivalNanos = nowNanos;
    }

    /** Records a fan-out that is ready, while its worker has {@code requestCount} requests in progress. */
    void recordArrival(int frameCount, int requestCount, long nowNanos) {
        meanGapNanos += SLOW_WEIGHT * ((double) Math.min(nowNanos - lastArrivalNanos, MAX_GAP_NANOS) - meanGapNanos);
        lastArrivalNanos = nowNanos;
        meanFrameCount += SLOW_WEIGHT * (frameCount - meanFrameCount);
        peakRequestCount = Math.max(requestCount, peakRequestCount - SLOW_WEIGHT);
    }

    /**
     * Records a finished fan-out. {@code longestStepNanos} is the longer of the root's sending and the slowest leaf's scoring, by which
     * it delays the next member of its batch. {@code gatherNanos} is how long it waited for the leaves.
     */
    void recordCost(long frameBytes, long longestStepNanos, long gatherNanos) {
        meanGatherNanos += SLOW_WEIGHT * ((double) gatherNanos - meanGatherNanos);
        meanFrameBytes += FAST_WEIGHT * ((double) frameBytes - meanFrameBytes);
        // A preempted thread gives a high sample, and must not shrink the batches just when CPU time is scarce.
        double errorNanos = Math.min((double) longestStepNanos, 2 * serialNanos + 1e6) - serialNanos;
        serialNanos += (errorNanos > 0 ? SLOW_WEIGHT : FAST_WEIGHT) * errorNanos;
    }

    /** Returns how long a fan-out may wait for others, if its response is due in {@code remainingNanos}. */
    long computeWindowNanos(long remainingNanos) {
        double frameRate = meanFrameCount * (double) SECONDS.toNanos(1) / Math.max(1, meanGapNanos);
        double spareNanos = (double) remainingNanos - meanGatherNanos;
        double windowNanos = Math.min(WINDOW_NANOS_PER_FRAME_RATE * frameRate, spareNanos / SPARE_TIME_DIVISOR);
        return Math.min(maxWindowNanos, (long) windowNanos);
    }

    /** Returns the size at which a batch starts before the end of its window. It is 1 unless waiting would pay. */
    int computeMaxSize(long windowNanos) {
        if (windowNanos <= meanGapNanos) {
            return 1;
        }
        double size =
                Math.min(MAX_WRITE_BYTES / Math.max(1, meanFrameBytes), windowNanos / 2.0 / Math.max(1, serialNanos));
        // Callers that await each response before their next request send no more once all of them are in the batch.
        return Math.clamp((long) Math.min(size, Math.ceil(peakRequestCount)), 1, MAX_SIZE);
    }
}
