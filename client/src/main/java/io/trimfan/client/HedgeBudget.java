package io.trimfan.client;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the hedges of slow requests to a share of the recent requests' bytes. Counting requests would not bound what the leaves
 * receive, because the slow requests are the large ones. Not thread-safe.
 */
final class HedgeBudget {
    private static final double HEDGED_SHARE = 0.04;

    /** Savings decay, so that any 30 s at a steady rate hedge at most 5.3%. With a root's own 3%, that is within 1.1. */
    private static final double TIME_CONSTANT_NANOS =
            (double) Duration.ofSeconds(10).toNanos();

    private final LongSupplier clock;
    private double savedBytes;
    private long updateNanos;

    HedgeBudget(LongSupplier clock) {
        this.clock = clock;
        updateNanos = clock.getAsLong();
    }

    void recordRequest(int byteCount) {
        decaySavings();
        savedBytes += HEDGED_SHARE * byteCount;
    }

    boolean tryAcquireHedge(int byteCount) {
        decaySavings();
        if (savedBytes < byteCount) {
            return false;
        }
        savedBytes -= byteCount;
        return true;
    }

    private void decaySavings() {
        long nowNanos = clock.getAsLong();
        savedBytes *= Math.exp((updateNanos - nowNanos) / TIME_CONSTANT_NANOS);
        updateNanos = nowNanos;
    }
}
