package io.trimfan.client;

/** A moving mean and mean deviation of latency, as in TCP's retransmission timer (RFC 6298). Thread-safe. */
final class LatencyEstimate {
    private static final int SMOOTHING_DIVISOR = 16;

    // Guarded by this.
    private long meanNanos;
    private long deviationNanos;

    synchronized void addSample(long latencyNanos) {
        if (meanNanos == 0) {
            meanNanos = latencyNanos;
        }
        deviationNanos += (Math.abs(latencyNanos - meanNanos) - deviationNanos) / SMOOTHING_DIVISOR;
        meanNanos += (latencyNanos - meanNanos) / SMOOTHING_DIVISOR;
    }

    synchronized void clearSamples() {
        meanNanos = 0;
        deviationNanos = 0;
    }

    /** Returns 0 before the first sample. */
    synchronized long getMeanNanos() {
        return meanNanos;
    }

    synchronized long getUpperBoundNanos(int deviationFactor) {
        return meanNanos + deviationFactor * deviationNanos;
    }
}
