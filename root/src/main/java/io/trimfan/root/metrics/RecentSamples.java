package io.trimfan.root.metrics;

import io.trimfan.root.scoring.RootStatus.Quantiles;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** The latest samples of a value, for quantiles that follow a change within seconds. Thread-safe. */
final class RecentSamples {
    private static final int CAPACITY = 1024;

    // A racing reader sees a slot's old or new sample, and either is good enough.
    private final float[] samples = new float[CAPACITY];
    private final AtomicLong sampleCount = new AtomicLong();

    void addSample(float sample) {
        samples[(int) (sampleCount.getAndIncrement() % CAPACITY)] = sample;
    }

    Quantiles computeQuantiles() {
        float[] sorted = Arrays.copyOf(samples, Math.clamp(sampleCount.get(), 1, CAPACITY));
        Arrays.sort(sorted);
        int count = sorted.length;
        return new Quantiles(
                sorted[count / 100],
                sorted[count / 10],
                sorted[count / 2],
                sorted[count * 9 / 10],
                sorted[count * 99 / 100]);
    }
}
