package io.trimfan.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when an unanswered call is sent to another peer too. There is one for each group of interchangeable peers. Thread-safe:
 * every method holds the monitor.
 */
public final class HedgePolicy {
    /*
     * A token bucket: calls add credits, hedges consume them, and the delay grows as the balance falls. So it settles where
     * both rates are equal, which is at a fixed percentile of the latency, and credits remain for a sudden stall.
     * See journal/hedge-policy.md.
     */

    /** The earliest age at which a call is hedged. */
    public static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(5);

    static final int DEFAULT_CALLS_PER_HEDGE = 10;
    static final int DEFAULT_MAX_SAVED_HEDGE_COUNT = 64;

    private final int callsPerHedge;
    private final int maxCredits;
    private int credits;

    public HedgePolicy() {
        this(DEFAULT_CALLS_PER_HEDGE, DEFAULT_MAX_SAVED_HEDGE_COUNT);
    }

    /** Earns one hedge per {@code callsPerHedge} calls, and starts with {@code maxSavedHedgeCount}. */
    public HedgePolicy(int callsPerHedge, int maxSavedHedgeCount) {
        this(callsPerHedge, maxSavedHedgeCount, maxSavedHedgeCount);
    }

    public HedgePolicy(int callsPerHedge, int maxSavedHedgeCount, int initialHedgeCount) {
        this.callsPerHedge = callsPerHedge;
        maxCredits = callsPerHedge * maxSavedHedgeCount;
        credits = callsPerHedge * initialHedgeCount;
    }

    /** Records a call's first attempt. */
    public synchronized void recordCall() {
        credits = Math.min(credits + 1, maxCredits);
    }

    /**
     * Takes the place of {@link #recordCall} if peers report how long a call waited for them. The share of calls that need not wait is the
     * share of the peers' time that is free, and only those earn credits. So all callers' hedges together use a fraction of the spare capacity.
     */
    public void recordAnswer(long queueNanos) {
        if (queueNanos < PeerMonitor.NOISE_NANOS) {
            recordCall();
        }
    }

    /**
     * Returns the age at which a call is hedged, which is at most half of {@code timeoutNanos}.
     *
     * @param alternativeLatencyNanos the expected latency of the peer that would get the hedge. A call waits twice as long,
     *     so that a delay that all peers share causes no hedges.
     */
    public synchronized long getDelayNanos(long alternativeLatencyNanos, long timeoutNanos) {
        long maxDelayNanos = timeoutNanos / 2;
        long budgetDelayNanos = MIN_DELAY_NANOS + maxDelayNanos / maxCredits * (maxCredits - credits);
        return Math.min(maxDelayNanos, Math.max(budgetDelayNanos, 2 * alternativeLatencyNanos));
    }

    /** Consumes the credits of one hedge, if the balance suffices. */
    public synchronized boolean tryAcquireHedge() {
        if (credits < callsPerHedge) {
            return false;
        }
        credits -= callsPerHedge;
        return true;
    }
}
