package io.trimfan.root.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;

/**
 * Measures the queueing delay of one stage that requests pass through, such as the store or a partition. That is its
 * median latency in a window, less its base latency, which it has without load. Thread-safe.
 */
public final class QueueMonitor {
    /** A smaller change of the latency, relative to the time that has passed, is noise. */
    private static final double MIN_GROWTH_RATE = 0.05;

    /** A queue's delay grows no faster than time passes, so a jump well above that is a fault. */
    private static final double MAX_GROWTH_RATE = 1.5;

    /** How fast the base latency follows a rise on a root that is never idle: 1 ms per second. */
    private static final double BASE_DRIFT_RATE = 0.001;

    /** The median is that of a window's latest samples. */
    private static final int MAX_SAMPLE_COUNT = 128;
    /** With fewer samples, one late answer moves the median, so the window is only weak evidence of growth. */
    private static final int MIN_SAMPLE_COUNT = 3;

    /**
     * The queueing delay in one window.
     *
     * @param excessCount the consecutive windows in which it was above its target
     * @param growthCount the consecutive windows in which it was also growing
     * @param growthWeight the same windows, of which those with few samples count only in part
     */
    record Delay(double nanos, int excessCount, int growthCount, double growthWeight) {}

    /** Whether the samples are times spent waiting, so that even a constant one is a queue. */
    private final boolean measuresWait;

    @GuardedBy("this")
    private final long[] samples = new long[MAX_SAMPLE_COUNT];

    @GuardedBy("this")
    private long sampleCount;

    @GuardedBy("this")
    private boolean hasExpiry;

    @GuardedBy("this")
    private double baseNanos = Double.POSITIVE_INFINITY;

    @GuardedBy("this")
    private double previousNanos;

    @GuardedBy("this")
    private int excessCount;

    @GuardedBy("this")
    private int growthCount;

    @GuardedBy("this")
    private double growthWeight;

    QueueMonitor(boolean measuresWait) {
        this.measuresWait = measuresWait;
    }

    /** Records an answer, also one that came after its request had ended. Never record a timeout. */
    public synchronized void recordLatency(long latencyNanos) {
        samples[(int) (sampleCount++ % MAX_SAMPLE_COUNT)] = latencyNanos;
    }

    /** Records an answer that says that the work expired in a queue. That queue would have grown otherwise. */
    public synchronized void recordExpiry(long latencyNanos) {
        recordLatency(latencyNanos);
        hasExpiry = true;
    }

    /** {@code limited} tells that the concurrency limit applies, whose standing queue must not become the base. */
    synchronized Delay closeWindow(ResponseWindow window, double targetNanos, boolean limited) {
        if (sampleCount == 0) {
            growthCount = 0;
            excessCount = 0;
            return new Delay(0, 0, 0, 0);
        }
        int keptCount = (int) Math.min(sampleCount, MAX_SAMPLE_COUNT);
        Arrays.sort(samples, 0, keptCount);
        double medianNanos = (samples[(keptCount - 1) / 2] + samples[keptCount / 2]) / 2.0;
        // A lone request met no queue, unless the stage is still answering the requests of earlier windows.
        if (window.hasLoneRequest() && sampleCount <= window.getResponseCount() + 1) {
            baseNanos = (double) samples[0];
        } else {
            baseNanos = Math.min(medianNanos, baseNanos + (limited ? 0 : BASE_DRIFT_RATE * window.getLengthNanos()));
        }
        double delayNanos = measuresWait ? medianNanos : medianNanos - baseNanos;
        double growthRate = (medianNanos - previousNanos) / window.getLengthNanos();
        boolean growing = measuresWait || growthRate > (hasExpiry ? -MIN_GROWTH_RATE : MIN_GROWTH_RATE);
        int previousCount = !measuresWait && growthRate > MAX_GROWTH_RATE ? 0 : growthCount;
        excessCount = delayNanos > targetNanos ? excessCount + 1 : 0;
        growthCount = growing && excessCount > 0 ? previousCount + 1 : 0;
        double windowWeight = Math.min(1, (double) keptCount / MIN_SAMPLE_COUNT);
        growthWeight = growthCount > 1 ? growthWeight + windowWeight : growthCount * windowWeight;
        previousNanos = medianNanos;
        sampleCount = 0;
        hasExpiry = false;
        return new Delay(delayNanos, excessCount, growthCount, growthWeight);
    }
}
