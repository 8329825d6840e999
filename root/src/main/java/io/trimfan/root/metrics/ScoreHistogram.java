package io.trimfan.root.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Exports sampled scores as cumulative counters with an {@code le} label, because Micrometer's histograms drop negative values. Thread-safe. */
final class ScoreHistogram {
    private static final double[] UPPER_BOUNDS = {
        -10, -1, -0.1, 0, 0.001, 0.01, 0.03, 0.1, 0.2, 0.3, 0.5, 0.7, 0.9, 1, 10, Double.POSITIVE_INFINITY
    };

    private final AtomicLongArray counts = new AtomicLongArray(UPPER_BOUNDS.length);

    ScoreHistogram(MeterRegistry registry, String name, Tags tags) {
        for (int index = 0; index < UPPER_BOUNDS.length; index++) {
            int lastIndex = index;
            FunctionCounter.builder(name, counts, array -> (double) IntStream.rangeClosed(0, lastIndex)
                            .mapToLong(array::get)
                            .sum())
                    .tags(tags.and(
                            "le", Double.isFinite(UPPER_BOUNDS[index]) ? String.valueOf(UPPER_BOUNDS[index]) : "+Inf"))
                    .register(registry);
        }
    }

    /** {@code score} must not be NaN. */
    void recordScore(float score) {
        int index = Arrays.binarySearch(UPPER_BOUNDS, score);
        counts.incrementAndGet(index < 0 ? -index - 1 : index);
    }
}
