package io.trimfan.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Estimates from one peer's requests and answers how soon it answers, whether it has spare capacity, and whether it has failed. Each
 * recorded request must be ended by exactly one answer, in any order. Thread-safe: every method holds the monitor.
 */
public final class PeerMonitor {
    /** A busy machine or a garbage collection explains a shorter silence. */
    static final long MIN_SUSPECT_SILENCE_NANOS = MILLISECONDS.toNanos(40);

    /** A peer that gets no requests gives no samples, so its estimate halves until it is tried again. */
    static final long IDLE_HALF_LIFE_NANOS = SECONDS.toNanos(1);

    /** Shorter delays are scheduling noise. */
    static final long NOISE_NANOS = MILLISECONDS.toNanos(2);

    /** A queue that has not emptied for this long is a lack of capacity, and not a burst or a pause. */
    static final long STANDING_QUEUE_NANOS = MILLISECONDS.toNanos(200);

    private static final int SUSPECT_LATENCY_FACTOR = 3;

    /** A sample moves an average by this share of their difference. */
    private static final double SAMPLE_WEIGHT = 1.0 / 8;

    private int pendingCount;

    /** The later of the last answer and the start of the wait for the next. */
    private long lastActivityNanos;

    /** The later of {@code lastActivityNanos} and when the peer last showed that it is working. */
    private long lastProgressNanos;

    /** Of calls only. It does not decay. */
    private double usualLatencyNanos;

    private double recentLatencyNanos;
    private double serviceNanos;

    /** Whether the latest call waited in the peer's queue, as has every call since {@code queueStartNanos}. */
    private boolean queueing;

    private long queueStartNanos;
    private long queueEndNanos;

    public PeerMonitor(long nowNanos) {
        lastActivityNanos = nowNanos;
        lastProgressNanos = nowNanos;
    }

    /** Records a call or a probe. Its answer must be recorded even if nobody waits for it any more. */
    public synchronized void recordRequest(long nowNanos) {
        if (pendingCount == 0) {
            recentLatencyNanos = getDecayedLatencyNanos(nowNanos);
            lastActivityNanos = nowNanos;
            lastProgressNanos = nowNanos;
        }
        pendingCount++;
    }

    /** Records the answer to a call. For a refusal or a useless answer, an earlier {@code sentNanos} acts as a penalty. */
    public synchronized void recordAnswer(long sentNanos, long nowNanos) {
        // A stall shows as silence while it lasts, and must not keep the peer unused long after it.
        double latencyNanos = Math.min(
                (double) (nowNanos - sentNanos), Math.max((double) MIN_SUSPECT_SILENCE_NANOS, 2 * usualLatencyNanos));
        usualLatencyNanos += SAMPLE_WEIGHT * (latencyNanos - usualLatencyNanos);
        recentLatencyNanos += SAMPLE_WEIGHT * (latencyNanos - recentLatencyNanos);
        recordUntimedAnswer(nowNanos);
    }

    /** Records what the peer reports of one call: how long it waited behind all callers' work, and how long its own work took. */
    public synchronized void recordLoad(long callQueueNanos, long callServiceNanos, long nowNanos) {
        serviceNanos += SAMPLE_WEIGHT * ((double) callServiceNanos - serviceNanos);
        if (!queueing || nowNanos - queueEndNanos > IDLE_HALF_LIFE_NANOS) {
            queueStartNanos = nowNanos;
        }
        queueing = callQueueNanos > NOISE_NANOS;
        queueEndNanos = nowNanos;
    }

    /** Records the answer to a heartbeat, which takes no service time. */
    public synchronized void recordProbeAnswer(long sentNanos, long nowNanos) {
        recentLatencyNanos += SAMPLE_WEIGHT * ((double) (nowNanos - sentNanos) + serviceNanos - recentLatencyNanos);
        recordUntimedAnswer(nowNanos);
    }

    /** Records an answer whose latency says nothing about that of a call, such as a handshake or an error. */
    public synchronized void recordUntimedAnswer(long nowNanos) {
        pendingCount--;
        lastActivityNanos = nowNanos;
        lastProgressNanos = nowNanos;
    }

    /** Records that the peer is working on a long call. That defers its suspicion, but its latency estimate keeps growing. */
    public synchronized void recordProgress(long nowNanos) {
        lastProgressNanos = nowNanos;
    }

    public synchronized int getPendingCount() {
        return pendingCount;
    }

    /** Returns how long requests have been pending without any answer. */
    public synchronized long getSilenceNanos(long nowNanos) {
        return pendingCount == 0 ? 0 : Math.max(0, nowNanos - lastActivityNanos);
    }

    /** Returns how long no request has been pending. */
    public synchronized long getIdleNanos(long nowNanos) {
        return pendingCount > 0 ? 0 : Math.max(0, nowNanos - lastActivityNanos);
    }

    /** Estimates the latency of a call that is sent now. It is 0 before the first request. */
    public synchronized long estimateLatencyNanos(long nowNanos) {
        return Math.max((long) getDecayedLatencyNanos(nowNanos), getSilenceNanos(nowNanos));
    }

    /**
     * Returns the cost of a call for {@link PeerSelector}. It grows with the cube of the expected wait, because the share of late calls
     * grows much faster than the mean.
     */
    public synchronized double computeCost(long nowNanos) {
        double waitNanos = NOISE_NANOS
                + Math.max(0, (double) estimateLatencyNanos(nowNanos) - serviceNanos)
                + pendingCount * serviceNanos;
        return (1 + pendingCount) * waitNanos * waitNanos * waitNanos;
    }

    /** Whether the peer reports a standing queue, so that an extra call would only delay another caller's. */
    public synchronized boolean isSaturated(long nowNanos) {
        return queueing
                && queueEndNanos - queueStartNanos >= STANDING_QUEUE_NANOS
                && nowNanos - queueEndNanos <= IDLE_HALF_LIFE_NANOS;
    }

    /**
     * Whether the peer is presumed to have failed, which lasts until its next answer. It should then get no new calls while there
     * is another, and its pending calls should fail over without spending a hedge.
     */
    public boolean isSuspected(long nowNanos) {
        return isSuspected(nowNanos, Long.MAX_VALUE);
    }

    /** Like {@link #isSuspected(long)}, for a call whose {@code timeoutNanos} may be too short for the usual silence. */
    public synchronized boolean isSuspected(long nowNanos, long timeoutNanos) {
        long minSilenceNanos = Math.min(MIN_SUSPECT_SILENCE_NANOS, timeoutNanos / 2);
        // Only calls correct the usual latency, so after an idle period it may be that of a slowdown which has ended.
        long maxSilenceNanos = Math.max(timeoutNanos / 2, (long) (SUSPECT_LATENCY_FACTOR * recentLatencyNanos));
        return Math.min(getSilenceNanos(nowNanos), nowNanos - lastProgressNanos)
                >= Math.clamp((long) (SUSPECT_LATENCY_FACTOR * usualLatencyNanos), minSilenceNanos, maxSilenceNanos);
    }

    private double getDecayedLatencyNanos(long nowNanos) {
        return recentLatencyNanos * Math.pow(0.5, (double) getIdleNanos(nowNanos) / IDLE_HALF_LIFE_NANOS);
    }
}
