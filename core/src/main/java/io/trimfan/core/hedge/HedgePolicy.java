package io.trimfan.core.hedge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Decides when an unanswered call is sent to another replica too. There is one for each group of interchangeable replicas, such
 * as a partition or a store shard. Thread-safe.
 */
public final class HedgePolicy {
    /*
     * A token bucket: calls add credits, hedges consume them, and the delay grows as the balance falls. So it settles where
     * both rates are equal, which is at a fixed percentile of the latency, and credits remain for a sudden stall.
     * See journal/hedge-policy.md.
     */

    static final int CALLS_PER_HEDGE = 10;
    static final int MAX_SAVED_HEDGE_COUNT = 64;

    /** Shorter delays are scheduling noise. */
    public static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(5);

    private static final int MAX_CREDITS = MAX_SAVED_HEDGE_COUNT * CALLS_PER_HEDGE;

    @GuardedBy("this")
    private int credits = MAX_CREDITS;

    /** Records a call's first attempt. */
    public synchronized void recordCall() {
        credits = Math.min(credits + 1, MAX_CREDITS);
    }

    /**
     * Returns the age at which a call is hedged, which is at most half of {@code timeoutNanos}.
     *
     * @param alternativeLatencyNanos the expected latency of the replica that would get the hedge. A call waits twice as long,
     *     so that a delay that all replicas share causes no hedges.
     */
    public synchronized long getDelayNanos(long alternativeLatencyNanos, long timeoutNanos) {
        long maxDelayNanos = timeoutNanos / 2;
        long budgetDelayNanos = MIN_DELAY_NANOS + maxDelayNanos / MAX_CREDITS * (MAX_CREDITS - credits);
        return Math.min(maxDelayNanos, Math.max(budgetDelayNanos, 2 * alternativeLatencyNanos));
    }

    /** Consumes the credits of one hedge, if the balance suffices. */
    public synchronized boolean tryAcquireHedge() {
        if (credits < CALLS_PER_HEDGE) {
            return false;
        }
        credits -= CALLS_PER_HEDGE;
        return true;
    }
}
