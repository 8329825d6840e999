package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides from a worker's recent traffic how long a fan-out waits for others, and how many form a batch. Only the worker's thread
 * accesses it. Delays that come from a lack of CPU time must not shrink the batches, which save CPU time. See journal/request-batches.md.
 */
final class BatchPolicy {
    /** Larger writes take several packets each, so combining them saves none. */
    static final int MAX_WRITE_BYTES = 128 << 10;

    private static final int MAX_SIZE = 8;

    /** A batch saves messages, so the window grows with their rate: by this much for each frame per second. */
    private static final double WINDOW_NANOS_PER_FRAME_RATE = (double) MICROSECONDS.toNanos(4);

    // A request may wait these shares of its remaining time, and of the part that the leaves will not need.
    private static final int REMAINING_TIME_DIVISOR = 8;
    private static final int SPARE_TIME_DIVISOR = 4;

    private static final long MAX_GAP_NANOS = SECONDS.toNanos(1);

    // A sample moves an estimate by this share of their difference.
    private static final double SLOW_WEIGHT = 1.0 / 32;
    private static final double FAST_WEIGHT = 1.0 / 4;

    private final long maxWindowNanos;
    private long lastArrivalNanos;
    private double meanGapNanos = (double) MAX_GAP_NANOS;
    private double meanFrameCount;
    private double meanFrameBytes;
    private double meanFetchNanos;
    private double serialNanos;
    private double peakRequestCount;
    private final LowEstimate sendTime = new LowEstimate();
    private final LowEstimate gatherTime = new LowEstimate();

    /** By partition, because nearly every fan-out to many partitions has one preempted leaf. */
    private final Map<String, LowEstimate> scoringTimes = new HashMap<>();

    BatchPolicy(long maxWindowNanos, long nowNanos) {
        this.maxWindowNanos = maxWindowNanos;
        lastArrivalNanos = nowNanos;
    }

    /**
     * Records a fan-out that is ready, while its worker has {@code requestCount} requests in progress. The {@code declinedCount} requests
     * that the worker has passed on since the last call count as arrivals, because it would take them if it batched.
     */
    void recordArrival(int frameCount, int requestCount, int declinedCount, long nowNanos) {
        long gapNanos = Math.min(nowNanos - lastArrivalNanos, MAX_GAP_NANOS) / (1 + declinedCount);
        meanGapNanos += SLOW_WEIGHT * ((double) gapNanos - meanGapNanos);
        lastArrivalNanos = nowNanos;
        meanFrameCount += SLOW_WEIGHT * (frameCount - meanFrameCount);
        peakRequestCount = Math.max(requestCount, peakRequestCount - SLOW_WEIGHT);
    }

    /** Records how long a fetch took, and returns by how much that exceeds twice the mean. */
    long recordFetch(long fetchNanos) {
        long excessNanos = Math.max(0, fetchNanos - (long) (2 * meanFetchNanos));
        meanFetchNanos += SLOW_WEIGHT * ((double) fetchNanos - meanFetchNanos);
        return excessNanos;
    }

    /** Records how long a leaf of {@code partition} took to score a frame, and returns that partition's usual time. */
    long recordScoring(String partition, long scoringNanos) {
        return scoringTimes.computeIfAbsent(partition, _ -> new LowEstimate()).recordSample(scoringNanos);
    }

    /**
     * Records a finished fan-out. It delays the next member of its batch by {@code sendNanos} or by {@code scoringNanos}, the highest
     * result of {@link #recordScoring} for its partitions. {@code gatherNanos} is how long it waited for the leaves.
     */
    void recordCost(long frameBytes, long sendNanos, long scoringNanos, long gatherNanos) {
        gatherTime.recordSample(gatherNanos);
        meanFrameBytes += FAST_WEIGHT * ((double) frameBytes - meanFrameBytes);
        serialNanos += FAST_WEIGHT * ((double) Math.max(sendTime.recordSample(sendNanos), scoringNanos) - serialNanos);
    }

    /** Returns how long a fan-out may wait for others, if its response is due in {@code remainingNanos}. */
    long computeWindowNanos(long remainingNanos) {
        double frameRate = meanFrameCount * (double) SECONDS.toNanos(1) / Math.max(1, meanGapNanos);
        long affordableNanos = Math.min(
                remainingNanos / REMAINING_TIME_DIVISOR, (remainingNanos - gatherTime.getNanos()) / SPARE_TIME_DIVISOR);
        return Longs.min(maxWindowNanos, affordableNanos, (long) (WINDOW_NANOS_PER_FRAME_RATE * frameRate));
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
