package io.trimfan.root.engine;

import io.trimfan.root.metrics.AttemptKind;
import io.trimfan.root.replica.ByteBudget;
import io.trimfan.root.replica.LeafConnection;
import org.jspecify.annotations.Nullable;

/** Decides whether an unanswered frame is sent to another replica too. See journal/hedging-and-admission.md. */
record HedgePolicy(Conditions conditions, LeafConnection connection, long sentNanos) {
    /** The share of the timeout after which a frame is late, however slow its replica usually is. */
    private static final int LATE_DIVISOR = 3;

    /** The share of the timeout after which a silent replica is presumed to have failed. */
    private static final int SILENCE_DIVISOR = 5;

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

    /** Returns how a frame of {@code size} bytes to {@code other} is paid for, or null if it must not be sent. */
    @Nullable
    AttemptKind selectKind(LeafConnection other, long size) {
        boolean presumedFailed = getSilenceNanos(connection) >= conditions.timeoutNanos / SILENCE_DIVISOR;
        ByteBudget budget = other.getByteBudget();
        if (presumedFailed ? budget.canBorrow((double) size) : budget.canSpend((double) size)) {
            return AttemptKind.HEDGE;
        }
        // Bounded all the same: the late replica is ejected, and gets no new requests.
        return !conditions.overloaded
                        && getAgeNanos() >= conditions.timeoutNanos / FAILOVER_DIVISOR
                        && !other.isEjected()
                ? AttemptKind.FAILOVER
                : null;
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
