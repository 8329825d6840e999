package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The latency of one connection, and whether it is ejected. A late answer ejects it for a time that doubles with each
 * repetition; after that, a quick answer to a probe lets it return.
 */
final class ReplicaHealth {
    /** Shorter delays are scheduling noise, which would use up the hedge budget for nothing. */
    static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(10);
    /** Latencies below this count as equal, so that a canary's share of traffic is its share of the leaves. */
    static final long LATENCY_FLOOR_NANOS = MILLISECONDS.toNanos(15);

    private static final long MIN_EJECTION_NANOS = MILLISECONDS.toNanos(25);
    private static final long MAX_EJECTION_NANOS = SECONDS.toNanos(2);

    // TCP's retransmission estimator (RFC 6298), with the same gains.
    private long meanNanos;
    private long deviationNanos;
    private long probeLatencyNanos;
    private long nextEjectionNanos = MIN_EJECTION_NANOS;
    private long ejectionEndNanos;
    private boolean ejected;

    /** Returns the age at which a request counts as late. */
    long getHedgeDelayNanos() {
        return Math.max(MIN_HEDGE_DELAY_NANOS, 2 * meanNanos + 4 * deviationNanos);
    }

    long getExpectedLatencyNanos() {
        return Math.max(LATENCY_FLOOR_NANOS, Math.max(meanNanos, probeLatencyNanos));
    }

    boolean isEjected() {
        return ejected;
    }

    boolean isProbeDue(long nowNanos) {
        return ejected && nowNanos - ejectionEndNanos >= 0;
    }

    void recordReply(long latencyNanos) {
        long hedgeDelayNanos = getHedgeDelayNanos();
        if (latencyNanos <= hedgeDelayNanos) {
            nextEjectionNanos = MIN_EJECTION_NANOS;
            probeLatencyNanos = 0;
        }
        // Clamped, so that one long pause does not postpone the hedges of the following requests.
        long errorNanos = Math.min(latencyNanos, hedgeDelayNanos) - meanNanos;
        meanNanos += errorNanos / 8;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 4;
    }

    void recordProbe(long latencyNanos, long nowNanos) {
        probeLatencyNanos = latencyNanos;
        if (latencyNanos <= getHedgeDelayNanos()) {
            // A replica that is avoided gets no new samples, so its estimate must recover without them.
            meanNanos = Math.min(meanNanos, LATENCY_FLOOR_NANOS);
            ejected &= !isProbeDue(nowNanos);
        }
    }

    void startEjection(long nowNanos) {
        ejected = true;
        ejectionEndNanos = nowNanos + nextEjectionNanos;
        nextEjectionNanos = Math.min(2 * nextEjectionNanos, MAX_EJECTION_NANOS);
    }
}
