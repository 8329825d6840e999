package io.trimfan.leaf;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/**
 * Estimates how long a frame waited in socket buffers, without synchronized clocks. The difference between the leaf's
 * clock on receipt and the root's on sending is a constant offset plus the delay, so its minimum is the offset.
 */
final class QueueDelayEstimator {
    /** The minimum rises by 0.1% of elapsed time, twice the drift that NTP allows. A higher rate would hide a standing queue. */
    private static final int DRIFT_DIVISOR = 1000;

    private boolean calibrated;
    private long offsetNanos;
    private long lastReceivedNanos;

    /** Records a frame's two timestamps and returns a lower bound of its delay. */
    @CanIgnoreReturnValue
    long recordFrame(long sentNanos, long receivedNanos) {
        offsetNanos += (receivedNanos - lastReceivedNanos) / DRIFT_DIVISOR;
        lastReceivedNanos = receivedNanos;
        long delayNanos = receivedNanos - sentNanos - offsetNanos;
        if (calibrated && delayNanos >= 0) {
            return delayNanos;
        }
        calibrated = true;
        offsetNanos = receivedNanos - sentNanos;
        return 0;
    }
}
