package io.trimfan.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Estimates from one peer's requests and answers how soon it answers, and whether it has failed. Each
 * recorded request must be ended by exactly one answer, in any order. Thread-safe: every method holds the monitor.
 */
public final class PeerMonitor {
    /** A busy machine or a garbage collection explains a shorter silence. */
    static final long MIN_SUSPECT_SILENCE_NANOS = MILLISECONDS.toNanos(40);

    /** A peer that gets no requests gives no samples, so its estimate halves until it is tried again. */
    static final long IDLE_HALF_LIFE_NANOS = SECONDS.toNanos(1);

    /** Shorter delays are scheduling noise. */
    static final long NOISE_NANOS = MILLISECONDS.toNanos(2);

    private static final int SUSPECT_LATENCY_FACTOR = 3;

    /** A call is hedged once another peer would have answered it this many times over. */
    private static final int HEDGE_LATENCY_FACTOR = 2;

    // A sample moves an average by this share of their difference. A queue changes within a few calls, so the choice
    // needs a short memory.
    private static final double USUAL_WEIGHT = 1.0 / 8;
    private static final double RECENT_WEIGHT = 1.0 / 4;

    private int pendingCount;

    /** The later of the last answer and the start of the wait for the next. */
    private long lastActivityNanos;

    /** The later of {@code lastActivityNanos} and when the peer last showed that it is working. */
    private long lastProgressNanos;

    /** Of calls only. It does not decay. */
    private double usualLatencyNanos;

    private double recentLatencyNanos;
    private double serviceNanos;
    private long latestLatencyNanos;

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
        latestLatencyNanos = nowNanos - sentNanos;
        usualLatencyNanos += USUAL_WEIGHT * (latencyNanos - usualLatencyNanos);
        recentLatencyNanos += RECENT_WEIGHT * (latencyNanos - recentLatencyNanos);
        recordUntimedAnswer(nowNanos);
    }

    /** Records how long the peer reports that its own work on one call took. */
    public synchronized void recordServiceTime(long callServiceNanos) {
        serviceNanos += RECENT_WEIGHT * ((double) callServiceNanos - serviceNanos);
    }

    /** Records the answer to a heartbeat, which takes no service time. It replaces the estimate, which is outdated or that of a stall. */
    public synchronized void recordProbeAnswer(long sentNanos, long nowNanos) {
        latestLatencyNanos = nowNanos - sentNanos + (long) serviceNanos;
        recentLatencyNanos = (double) latestLatencyNanos;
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

    /** Whether the latest answer ended a stall. Probes can then find the peer's recovery without delaying a call. */
    public synchronized boolean hasStalled() {
        return latestLatencyNanos
                >= Math.max(MIN_SUSPECT_SILENCE_NANOS, (long) (SUSPECT_LATENCY_FACTOR * usualLatencyNanos));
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
     * Returns the cost of a call for {@link PeerSelector}: the expected wait times the calls in flight, to the fourth power, because the share of
     * late calls grows much faster than the mean. The call's own service time is left out, so that a peer whose work differs, such as a
     * canary, keeps its share. See journal/replica-cost.md.
     */
    public synchronized double computeCost(long nowNanos) {
        double waitNanos = NOISE_NANOS
                + Math.max(0, (double) estimateLatencyNanos(nowNanos) - serviceNanos)
                + pendingCount * serviceNanos;
        double load = (1 + pendingCount) * waitNanos;
        return (load * load) * (load * load);
    }

    /**
     * Whether this peer should get the hedge of a call that another has left unanswered for {@code ageNanos}. A delay that the peers share
     * thus causes no hedges, however many callers they have.
     */
    public synchronized boolean acceptsHedge(long ageNanos, long nowNanos) {
        return ageNanos >= HEDGE_LATENCY_FACTOR * estimateLatencyNanos(nowNanos);
    }

    /** Whether this peer's calls have taken at most twice as long as {@code other}'s, apart from stalls and however long ago. */
    public boolean isUsuallyAsQuickAs(PeerMonitor other) {
        return getUsualLatencyNanos() <= 2 * (other.getUsualLatencyNanos() + (double) NOISE_NANOS);
    }

    private synchronized double getUsualLatencyNanos() {
        return usualLatencyNanos;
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
