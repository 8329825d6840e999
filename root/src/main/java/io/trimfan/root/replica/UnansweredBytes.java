package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.root.admission.LinkBacklog;

/** One connection's share of the root's {@link LinkBacklog}. Only the worker's thread accesses it. */
final class UnansweredBytes {
    /**
     * A leaf has stalled if it is silent for this much more than its idle latency. That is twice the delay that {@link LinkBacklog}
     * allows, so a full link still exceeds its limit, and less than the time for which it tolerates an excess.
     */
    static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(40);

    private final LinkBacklog backlog;
    private long byteCount;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private long idleLatencyNanos;
    private boolean counted = true;
    private long backlogBytes;

    /** The part of the latest answer's latency that was spent in the leaf's queue, and so the part of the bytes that wait there. */
    private double queuedFraction;

    UnansweredBytes(LinkBacklog backlog) {
        this.backlog = backlog;
    }

    void recordSend(int frameLength, long nowNanos) {
        backlog.recordSend(frameLength);
        addBytes(frameLength, nowNanos);
    }

    /** {@code scoringNanos} and {@code queueNanos} are the parts of the latency that the leaf reports as its own, during which the link is free. */
    void recordAnswer(int frameLength, long sentNanos, long scoringNanos, long queueNanos, long nowNanos) {
        long leafNanos = Math.clamp(scoringNanos, 0, Math.max(0, nowNanos - sentNanos));
        minRoundTripNanos = Math.min(minRoundTripNanos, nowNanos - sentNanos - leafNanos);
        idleLatencyNanos = minRoundTripNanos + leafNanos;
        backlog.recordDelivery(frameLength, idleLatencyNanos, nowNanos);
        queuedFraction = Math.clamp((double) queueNanos / Math.max(1, nowNanos - sentNanos), 0, 1);
        addBytes(-frameLength, nowNanos);
    }

    /** Returns the latency that the latest frame would have had without any queue. */
    long getIdleLatencyNanos() {
        return idleLatencyNanos;
    }

    /** Counts this connection's bytes only while its leaf has not stalled, since only then do they wait for the root's link. */
    void recordSilence(long silenceNanos, long nowNanos) {
        setCounted(silenceNanos <= idleLatencyNanos + MAX_SILENCE_NANOS, nowNanos);
    }

    /** Adds this connection's bytes to the backlog, or removes them. */
    void setCounted(boolean newCounted, long nowNanos) {
        if (newCounted != counted) {
            counted = newCounted;
            addBytes(0, nowNanos);
        }
    }

    private void addBytes(int addedCount, long nowNanos) {
        byteCount += addedCount;
        long newBacklogBytes = counted ? Math.round(byteCount * (1 - queuedFraction)) : 0;
        backlog.addBytes(newBacklogBytes - backlogBytes, nowNanos);
        backlogBytes = newBacklogBytes;
    }
}
