package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** What a duration is when nothing disturbs it. A preempted thread gives high samples, so the estimate rises slowly and falls quickly. */
final class LowEstimate {
    // A sample moves the estimate by this share of their difference.
    private static final double RISE_WEIGHT = 1.0 / 32;
    private static final double FALL_WEIGHT = 1.0 / 4;

    /** A sample counts as at most twice the estimate and this much. */
    private static final double MARGIN_NANOS = (double) MILLISECONDS.toNanos(1);

    private double nanos;

    /** Returns the new estimate. */
    long recordSample(long sampleNanos) {
        double errorNanos = Math.min((double) sampleNanos, 2 * nanos + MARGIN_NANOS) - nanos;
        nanos += (errorNanos > 0 ? RISE_WEIGHT : FALL_WEIGHT) * errorNanos;
        return getNanos();
    }

    long getNanos() {
        return Math.round(nanos);
    }
}
