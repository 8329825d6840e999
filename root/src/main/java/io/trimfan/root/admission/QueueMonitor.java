package io.trimfan.root.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Finds the lowest latency of one stage that requests pass through, such as the store or a partition. A queue at the stage
 * delays every answer, so it raises that minimum. A slow replica or a stalled connection does not. Thread-safe.
 */
public final class QueueMonitor {
    /** The answers of one window. Without any, {@code minLatencyNanos} is 0. */
    record Sample(long minLatencyNanos, boolean hasExpiry) {}

    @GuardedBy("this")
    private long minLatencyNanos = Long.MAX_VALUE;

    @GuardedBy("this")
    private boolean hasExpiry;

    QueueMonitor() {}

    /** Records an answer, also one that came after its request had ended. Never record a timeout. */
    public synchronized void recordLatency(long latencyNanos) {
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    }

    /** Records an answer that says that the work expired in a queue. That queue would have grown otherwise. */
    public synchronized void recordExpiry(long latencyNanos) {
        recordLatency(latencyNanos);
        hasExpiry = true;
    }

    synchronized Sample takeSample() {
        Sample sample = new Sample(minLatencyNanos == Long.MAX_VALUE ? 0 : minLatencyNanos, hasExpiry);
        minLatencyNanos = Long.MAX_VALUE;
        hasExpiry = false;
        return sample;
    }
}
