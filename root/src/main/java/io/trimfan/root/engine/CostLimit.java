package io.trimfan.root.engine;

import static io.trimfan.root.engine.OverloadDetector.LATE_FRACTION;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.root.replica.FrameCounters;
import java.util.function.Supplier;

/**
 * Estimates the total cost of the requests that a root can have in progress at its target latency. At saturation,
 * latency is proportional to that cost, so each response gives an estimate, and the limit is their moving average.
 * Latencies are fractions of the request's timeout.
 */
final class CostLimit {
    /** The share of an idle root's spare time that queues may take. The response waits for the same link afterwards. */
    private static final double QUEUE_SHARE = 0.3;

    private static final double BACKLOG_DRAIN_RATIO = 1.5;
    private static final double MAX_GAIN = 0.25;
    private static final double MAX_GROWTH_FACTOR = 4;
    private static final double IDLE_LATENCY_GAIN = 0.125;
    private static final int SLOW_PARTITION_SAMPLE_COUNT = 4;
    private static final long SLOW_PARTITION_NANOS = SECONDS.toNanos(10);

    /**
     * One response.
     *
     * @param precedingCost the cost of the requests that were in progress at its admission
     * @param alone whether it overlapped with no other request
     * @param medianFraction the latency of its median partition
     */
    record Sample(long precedingCost, long cost, boolean alone, double medianFraction, double responseFraction) {}

    private final Supplier<FrameCounters.Totals> frameTotals;
    private FrameCounters.Totals lastIdleTotals = FrameCounters.Totals.ZERO;
    private double limit = 1;
    private double idleFraction;
    private int slowPartitionSampleCount;
    private long slowPartitionNanos;
    private boolean hasSlowPartition;

    CostLimit(Supplier<FrameCounters.Totals> frameTotals) {
        this.frameTotals = frameTotals;
    }

    /** Returns a positive limit, so that an idle root admits a request of any cost. */
    double getLimit() {
        return limit;
    }

    void recordSample(Sample sample, long nowNanos) {
        if (sample.alone) {
            recordIdleSample(sample, nowNanos);
        }
        hasSlowPartition &= nowNanos - slowPartitionNanos < SLOW_PARTITION_NANOS;
        double fraction = hasSlowPartition ? sample.medianFraction : sample.responseFraction;
        double targetFraction = idleFraction + QUEUE_SHARE * (1 - idleFraction);
        double totalCost = sample.precedingCost + sample.cost;
        double estimate =
                fraction > LATE_FRACTION ? 0 : totalCost * Math.min(MAX_GROWTH_FACTOR, targetFraction / fraction);
        // The gains of concurrent requests add up to 1, since none of them shows the effect of the others' updates.
        double gain = Math.min(MAX_GAIN, sample.cost / totalCost);
        limit = Math.max(1, limit + gain * (estimate - limit));
    }

    // A partition that is late even on an idle root would keep the limit at its minimum, to no effect.
    private void recordIdleSample(Sample sample, long nowNanos) {
        if (sample.responseFraction <= LATE_FRACTION) {
            idleFraction += IDLE_LATENCY_GAIN * (sample.responseFraction - idleFraction);
            slowPartitionSampleCount = 0;
        } else if (sample.medianFraction <= LATE_FRACTION
                && !isBacklogDraining()
                && ++slowPartitionSampleCount == SLOW_PARTITION_SAMPLE_COUNT) {
            slowPartitionSampleCount = 0;
            slowPartitionNanos = nowNanos;
            hasSlowPartition = true;
        }
    }

    /** Whether, since the previous call, the link has been carrying the frames of requests that ended long ago. */
    private boolean isBacklogDraining() {
        FrameCounters.Totals totals = frameTotals.get();
        FrameCounters.Totals frames = totals.subtractTotals(lastIdleTotals);
        lastIdleTotals = totals;
        return frames.answeredBytes() > BACKLOG_DRAIN_RATIO * frames.sentBytes();
    }
}
