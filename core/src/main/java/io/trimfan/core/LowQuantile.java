package io.trimfan.core;

/** Follows about the tenth percentile of recent positive values, in constant memory. Thread-safe. */
public final class LowQuantile {
    /** One step down cancels nine steps up. */
    private static final double DOWN_FACTOR = 0.8;

    private static final double UP_FACTOR = 1.025;

    /** A lost update only delays the estimate by one step. */
    private volatile double estimate;

    public LowQuantile(double initialEstimate) {
        estimate = initialEstimate;
    }

    public void addSample(double value) {
        double current = estimate;
        double sample = Math.max(1, value);
        estimate = Math.clamp(sample, DOWN_FACTOR * current, UP_FACTOR * current);
    }

    public double getEstimate() {
        return estimate;
    }
}
