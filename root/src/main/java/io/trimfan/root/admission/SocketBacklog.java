package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects a standing queue in the sockets of the root's API threads, which no {@link ThreadBacklog} can count. The queue that a pause
 * leaves is read within milliseconds, so only one that lasts is overload. Not thread-safe.
 */
final class SocketBacklog {
    static final long MIN_DURATION_NANOS = MILLISECONDS.toNanos(250);

    private long firstNanos;
    private long latestNanos;

    SocketBacklog(long nowNanos) {
        latestNanos = nowNanos - AdmissionController.OVERLOAD_NANOS;
    }

    /** Records a request that has waited long in its socket, and returns whether such requests have kept coming. */
    boolean recordLongWait(long nowNanos) {
        if (nowNanos - latestNanos >= AdmissionController.OVERLOAD_NANOS) {
            firstNanos = nowNanos;
        }
        latestNanos = nowNanos;
        return nowNanos - firstNanos >= MIN_DURATION_NANOS;
    }
}
