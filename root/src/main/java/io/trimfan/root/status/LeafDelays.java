package io.trimfan.root.status;

import java.util.Arrays;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * One leaf's delay: the median of its mean delays in each of the last seconds. So one pause does not make a leaf slow, and many quick
 * answers between long pauses do not make it quick. Not thread-safe.
 */
final class LeafDelays {
    private static final int MIN_SAMPLE_COUNT = 2;

    /** NaN for a second without an answer. */
    private final double[] meansMs = new double[TrafficWindow.WINDOW_SECONDS];

    private int nextIndex;

    LeafDelays() {
        Arrays.fill(meansMs, Double.NaN);
    }

    void addSecond(OptionalDouble meanMs) {
        meansMs[nextIndex] = meanMs.orElse(Double.NaN);
        nextIndex = (nextIndex + 1) % meansMs.length;
    }

    @Nullable
    Double computeDelayMs() {
        double[] sorted =
                Arrays.stream(meansMs).filter(Double::isFinite).sorted().toArray();
        return sorted.length < MIN_SAMPLE_COUNT ? null : sorted[(sorted.length - 1) / 2];
    }
}
