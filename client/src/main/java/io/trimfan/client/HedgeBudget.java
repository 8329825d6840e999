package io.trimfan.client;

import io.trimfan.balance.HedgePolicy;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the hedges of slow requests. Those of a usual size are counted, with savings for the time in which a root is slow. A larger one
 * is slow without any fault, so it needs a share of the recent requests' bytes, unless its size cannot explain its delay. Not thread-safe.
 */
final class HedgeBudget {
    private static final double HEDGED_SHARE = 0.04;

    /** Saved bytes decay, so that large requests add at most 5.3% in any 30 s at a steady rate. */
    private static final double TIME_CONSTANT_NANOS =
            (double) Duration.ofSeconds(10).toNanos();

    private static final double MAX_USUAL_SIZE_FACTOR = 1.5;
    /** Exceeds a burst of large requests, whose size would otherwise become the usual one. */
    private static final int MEAN_SAMPLE_COUNT = 4096;

    private final HedgePolicy usualSizeBudget =
            new HedgePolicy(/* callsPerHedge= */ 25, RetryPolicy.MAX_SAVED_ATTEMPT_COUNT, /* initialHedgeCount= */ 64);
    private final LongSupplier clock;
    private int sampleCount;
    private double meanBytes;
    private double savedBytes;
    private long updateNanos;

    HedgeBudget(LongSupplier clock) {
        this.clock = clock;
        updateNanos = clock.getAsLong();
    }

    void recordRequest(int byteCount) {
        decaySavings();
        savedBytes += HEDGED_SHARE * byteCount;
        usualSizeBudget.recordCall();
        sampleCount = Math.min(sampleCount + 1, MEAN_SAMPLE_COUNT);
        meanBytes += (byteCount - meanBytes) / sampleCount;
    }

    boolean tryAcquireHedge(int byteCount, boolean isSlowForItsSize) {
        decaySavings();
        boolean isAffordable = byteCount <= MAX_USUAL_SIZE_FACTOR * meanBytes
                ? usualSizeBudget.tryAcquireHedge()
                : savedBytes >= byteCount || (isSlowForItsSize && usualSizeBudget.tryAcquireHedge());
        if (isAffordable) {
            savedBytes = Math.max(0, savedBytes - byteCount);
        }
        return isAffordable;
    }

    private void decaySavings() {
        long nowNanos = clock.getAsLong();
        savedBytes *= Math.exp((updateNanos - nowNanos) / TIME_CONSTANT_NANOS);
        updateNanos = nowNanos;
    }
}
