package io.trimfan.leaf;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long one serving thread has answered frames without becoming idle. No frame has waited for the thread for longer than that,
 * so the rest of its delay is the network's. Not thread-safe.
 */
final class BusyPeriod {
    /** Reading the next frame from its socket takes less. */
    static final long MIN_IDLE_NANOS = MILLISECONDS.toNanos(1);

    private boolean started;
    private long startNanos;
    private long endNanos;

    /** Returns the duration of the period before a frame that starts at {@code nowNanos}. */
    long startFrame(long nowNanos) {
        if (!started || nowNanos - endNanos >= MIN_IDLE_NANOS) {
            started = true;
            startNanos = nowNanos;
        }
        return nowNanos - startNanos;
    }

    void finishFrame(long nowNanos) {
        endNanos = nowNanos;
    }
}
