package io.trimfan.core.hedge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Estimates from one connection's requests and answers how soon its replica answers, and whether it has stopped answering. A new
 * connection needs a new detector, since the old one's pending requests are never answered. Thread-safe.
 */
public final class FailureDetector {
    /** A busy machine or a garbage collection explains a shorter silence. */
    static final long MIN_SUSPECT_SILENCE_NANOS = MILLISECONDS.toNanos(40);

    /** A replica that gets neither calls nor probes gives no samples, so its estimate halves until it is tried again. */
    static final long IDLE_HALF_LIFE_NANOS = SECONDS.toNanos(1);

    private static final int SUSPECT_LATENCY_FACTOR = 3;

    // A sample moves an average by this share of their difference.
    private static final int USUAL_DIVISOR = 8;
    private static final int RECENT_DIVISOR = 4;
    private static final int PROBE_DIVISOR = 2;

    @GuardedBy("this")
    private int pendingCount;

    /** The later of the last answer and the start of the wait for the next. */
    @GuardedBy("this")
    private long lastActivityNanos;

    /** The later of {@code lastActivityNanos} and when the replica last showed that it is working. */
    @GuardedBy("this")
    private long lastProgressNanos;

    /** Of calls only, and without the effect of stalls. */
    @GuardedBy("this")
    private long usualLatencyNanos;

    @GuardedBy("this")
    private long recentLatencyNanos;

    public FailureDetector(long nowNanos) {
        lastActivityNanos = nowNanos;
        lastProgressNanos = nowNanos;
    }

    /** Records a call or a probe. Its answer must be recorded once, even if nobody waits for it any more. */
    public synchronized void recordRequest(long nowNanos) {
        if (pendingCount == 0) {
            recentLatencyNanos = estimateLatencyNanos(nowNanos);
            lastActivityNanos = nowNanos;
            lastProgressNanos = nowNanos;
        }
        pendingCount++;
    }

    public synchronized void recordAnswer(long sentNanos, long nowNanos) {
        // A stall shows as silence while it lasts, and must not keep the replica unused long after it.
        long latencyNanos = Math.min(nowNanos - sentNanos, Math.max(MIN_SUSPECT_SILENCE_NANOS, 2 * usualLatencyNanos));
        usualLatencyNanos += (latencyNanos - usualLatencyNanos) / USUAL_DIVISOR;
        recentLatencyNanos += (latencyNanos - recentLatencyNanos) / RECENT_DIVISOR;
        recordUntimedAnswer(nowNanos);
    }

    /** Records the answer to a heartbeat, by which an avoided replica can recover without delaying any call. */
    public synchronized void recordProbeAnswer(long sentNanos, long nowNanos) {
        recentLatencyNanos += (nowNanos - sentNanos - recentLatencyNanos) / PROBE_DIVISOR;
        recordUntimedAnswer(nowNanos);
    }

    /** Records an answer whose latency says nothing about that of a call, such as a handshake or an error. */
    public synchronized void recordUntimedAnswer(long nowNanos) {
        pendingCount--;
        lastActivityNanos = nowNanos;
        lastProgressNanos = nowNanos;
    }

    /** Records that the replica is working on a long call. That defers its suspicion, but its latency estimate keeps growing. */
    public synchronized void recordProgress(long nowNanos) {
        lastProgressNanos = nowNanos;
    }

    /** Returns how long requests have been pending without any answer. */
    public synchronized long getSilenceNanos(long nowNanos) {
        return pendingCount == 0 ? 0 : Math.max(0, nowNanos - lastActivityNanos);
    }

    /** Returns how long no request has been pending. */
    public synchronized long getIdleNanos(long nowNanos) {
        return pendingCount > 0 ? 0 : Math.max(0, nowNanos - lastActivityNanos);
    }

    /** Estimates the latency of a request that is sent now. It is 0 before the first request. */
    public synchronized long estimateLatencyNanos(long nowNanos) {
        long halvingCount = Math.min(getIdleNanos(nowNanos) / IDLE_HALF_LIFE_NANOS, Long.SIZE - 1);
        return Math.max(recentLatencyNanos >> halvingCount, getSilenceNanos(nowNanos));
    }

    /**
     * Whether the replica is presumed to have failed, which lasts until its next answer. It then gets no new calls while there
     * is another, and its pending calls fail over without spending a hedge.
     */
    public boolean isSuspected(long nowNanos) {
        return isSuspected(nowNanos, Long.MAX_VALUE);
    }

    /** Like {@link #isSuspected(long)}, for a call whose {@code timeoutNanos} may be too short for the usual silence. */
    public synchronized boolean isSuspected(long nowNanos, long timeoutNanos) {
        long minSilenceNanos = Math.min(MIN_SUSPECT_SILENCE_NANOS, timeoutNanos / 2);
        // Only calls correct the usual latency, so after an idle period it may be that of a slowdown which has ended.
        long maxSilenceNanos = Math.max(timeoutNanos / 2, SUSPECT_LATENCY_FACTOR * recentLatencyNanos);
        return Math.min(getSilenceNanos(nowNanos), nowNanos - lastProgressNanos)
                >= Math.clamp(SUSPECT_LATENCY_FACTOR * usualLatencyNanos, minSilenceNanos, maxSilenceNanos);
    }
}
