package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Selects the requests that a leaf with a paused stream may get although another replica is current. Only frames can pay for its
 * stream, but each makes the root fetch the rows that it lacks. Thread-safe: a race only selects one more request.
 */
final class PausedLeafShare {
    /** Light traffic is selected in whole. */
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    private static final int SHARE_DIVISOR = 4;

    private volatile long selectionNanos;

    PausedLeafShare(long nowNanos) {
        selectionNanos = nowNanos - INTERVAL_NANOS;
    }

    /** {@code requestId} is random. */
    boolean trySelectRequest(long requestId, long nowNanos) {
        if (nowNanos - selectionNanos < INTERVAL_NANOS && requestId % SHARE_DIVISOR != 0) {
            return false;
        }
        selectionNanos = nowNanos;
        return true;
    }
}
