package io.trimfan.core.hedge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Estimates from one connection's requests and answers how soon its replica answers, and whether it has stopped answering.
 * Thread-safe.
 */
public final class FailureDetector {
    /** A busy machine or a garbage collection explains a shorter silence. */
    static final long MIN_SUSPECT_SILENCE_NANOS = MILLISECONDS.toNanos(40);

    /** An avoided replica gives no samples, so its estimate decays until it is tried again. */
    static final long IDLE_HALF_LIFE_NANOS = SECONDS.toNanos(1);

    private static final int SUSPECT_LATENCY_FACTOR = 3;
    private static final int SMOOTHING_DIVISOR = 8;

    @GuardedBy("this")
    private int pendingCount;

    /** The later of the last answer and the start of the wait for the next. */
    @GuardedBy("this")
    private long lastActivityNanos;

    @GuardedBy("this")
    private long meanLatencyNanos;

    public FailureDetector(long nowNanos) {
        lastActivityNanos = nowNanos;
    }

    /** Records a request, which one call of {@link #recordAnswer} or {@link #recordUntimedAnswer} must follow. */
    public synchronized void recordRequest(long nowNanos) {
        if (pendingCount == 0) {
            meanLatencyNanos = estimateLatencyNanos(nowNanos);
            lastActivityNanos = nowNanos;
        }
        pendingCount++;
    }

    /** Records an answer, also one that its caller no longer waits for. */
    public synchronized void recordAnswer(long sentNanos, long nowNanos) {
        meanLatencyNanos += (nowNanos - sentNanos - meanLatencyNanos) / SMOOTHING_DIVISOR;
        recordUntimedAnswer(nowNanos);
    }

    /** Records an answer whose latency says nothing about that of a call, such as a heartbeat or a rejection. */
    public synchronized void recordUntimedAnswer(long nowNanos) {
        pendingCount--;
        lastActivityNanos = nowNanos;
    }

    /** Returns how long requests have been pending without any answer. */
    public synchronized long getSilenceNanos(long nowNanos) {
        return pendingCount == 0 ? 0 : Math.max(0, nowNanos - lastActivityNanos);
    }

    /** Estimates the latency of a request that is sent now. It is 0 before the first request. */
    public synchronized long estimateLatencyNanos(long nowNanos) {
        if (pendingCount > 0) {
            return Math.max(meanLatencyNanos, getSilenceNanos(nowNanos));
        }
        double halfLifeCount = (double) Math.max(0, nowNanos - lastActivityNanos) / IDLE_HALF_LIFE_NANOS;
        return (long) (meanLatencyNanos * Math.pow(0.5, halfLifeCount));
    }

    /**
     * Whether the replica is presumed to have failed, which lasts until its next answer. It then gets no new calls while there
     * is another, and its pending calls fail over without spending a hedge.
     */
    public synchronized boolean isSuspected(long nowNanos) {
        return getSilenceNanos(nowNanos)
                >= Math.max(MIN_SUSPECT_SILENCE_NANOS, SUSPECT_LATENCY_FACTOR * meanLatencyNanos);
    }
}
