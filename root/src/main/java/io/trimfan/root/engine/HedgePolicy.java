package io.trimfan.root.engine;

import io.trimfan.root.replica.LeafConnection;

/** Decides whether an unanswered frame is sent to another replica too. See journal/hedging-and-admission.md. */
record HedgePolicy(Conditions conditions, LeafConnection connection, long sentNanos) {
    /** The share of the timeout after which a frame is late, however slow its replica usually is. */
    private static final int LATE_DIVISOR = 3;

    /** The share of the timeout after which completeness takes precedence over the byte budget. */
    private static final int FAILOVER_DIVISOR = 2;

    /**
     * The state of the request and of the root.
     *
     * @param overloaded whether admission is refusing requests, so that late answers are normal
     */
    record Conditions(long nowNanos, long timeoutNanos, boolean overloaded) {}

    boolean isLate() {
        return getAgeNanos() >= getDelayNanos()
                && (!conditions.overloaded || getSilenceNanos(connection) >= connection.getHedgeDelayNanos());
    }

    boolean isResponsive(LeafConnection other) {
        return getSilenceNanos(other) < getDelayNanos();
    }

    /** Whether the delay is so unusual that it counts as a fault, which the bound on bytes leaves out. */
    boolean allowsFailover(LeafConnection other) {
        long minNanos = Math.max(conditions.timeoutNanos / FAILOVER_DIVISOR, connection.getHedgeDelayNanos());
        return !conditions.overloaded
                && getAgeNanos() >= minNanos
                && (!other.isEjected() || getSilenceNanos(connection) >= minNanos);
    }

    private long getDelayNanos() {
        return Math.min(connection.getHedgeDelayNanos(), conditions.timeoutNanos / LATE_DIVISOR);
    }

    private long getAgeNanos() {
        return conditions.nowNanos - sentNanos;
    }

    private long getSilenceNanos(LeafConnection replica) {
        return replica.getSilenceNanos(conditions.nowNanos);
    }
}
