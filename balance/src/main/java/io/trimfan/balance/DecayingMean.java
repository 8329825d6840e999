package io.trimfan.balance;

/** A mean whose samples lose weight with age, so that it returns to 0 when they stop. Not thread-safe. */
final class DecayingMean {
    private final double timeConstantNanos;
    private final double zeroSampleCount;
    private double sum;
    private double sampleCount;
    private long updateNanos;

    /** The mean always includes {@code zeroSampleCount} samples of 0, which limits the effect of a few real ones. */
    DecayingMean(long timeConstantNanos, double zeroSampleCount, long nowNanos) {
        this.timeConstantNanos = (double) timeConstantNanos;
        this.zeroSampleCount = zeroSampleCount;
        updateNanos = nowNanos;
    }

    void addSample(double value, long nowNanos) {
        double factor = getDecayFactor(nowNanos);
        sum = sum * factor + value;
        sampleCount = sampleCount * factor + 1;
        updateNanos += Math.max(0, nowNanos - updateNanos);
    }

    double getMean(long nowNanos) {
        if (sum == 0) {
            return 0;
        }
        double factor = getDecayFactor(nowNanos);
        return sum * factor / (sampleCount * factor + zeroSampleCount);
    }

    /** Two threads can read the clock in one order and arrive in the other. */
    private double getDecayFactor(long nowNanos) {
        return Math.exp(Math.min(0, updateNanos - nowNanos) / timeConstantNanos);
    }
}
