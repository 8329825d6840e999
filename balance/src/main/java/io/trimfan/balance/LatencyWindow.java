package io.trimfan.balance;

import java.util.Arrays;

/** The quantiles of the latest latencies. Thread-safe. */
public final class LatencyWindow {
    private static final int MAX_SAMPLE_COUNT = 1024;

    /** Quantiles are recomputed once this share of the samples is new. */
    private static final int SORT_DIVISOR = 16;

    // Guarded by this. The ring grows, because a client has many windows that get few samples.
    private long[] ring = new long[1];
    private long[] sorted = new long[0];
    private long sampleCount;
    private int unsortedCount;

    public synchronized void addSample(long latencyNanos) {
        if (sampleCount == ring.length && ring.length < MAX_SAMPLE_COUNT) {
            ring = Arrays.copyOf(ring, 2 * ring.length);
        }
        ring[(int) (sampleCount++ % MAX_SAMPLE_COUNT)] = latencyNanos;
        unsortedCount = Math.min(unsortedCount + 1, MAX_SAMPLE_COUNT);
    }

    /** Returns the latency that a share {@code quantile}, from 0 to below 1, does not exceed. It is 0 before the first sample. */
    public synchronized long getQuantileNanos(double quantile) {
        sortSamples();
        return sorted.length == 0 ? 0 : sorted[(int) (quantile * sorted.length)];
    }

    /** Returns the share of the latencies that exceed {@code latencyNanos}. Equal ones may count either way. */
    public synchronized double getShareAbove(long latencyNanos) {
        sortSamples();
        int position = Arrays.binarySearch(sorted, latencyNanos);
        return (double) (sorted.length - Math.abs(position + 1)) / Math.max(1, sorted.length);
    }

    private void sortSamples() {
        if (unsortedCount > sorted.length / SORT_DIVISOR) {
            sorted = Arrays.copyOf(ring, (int) Math.min(sampleCount, MAX_SAMPLE_COUNT));
            Arrays.sort(sorted);
            unsortedCount = 0;
        }
    }
}
