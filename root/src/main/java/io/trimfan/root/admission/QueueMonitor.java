package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;

/**
 * Decides whether one stage that requests pass through, such as the store or a partition, gets more work than it can do, and
 * measures its queueing delay. Thread-safe.
 *
 * <p>Such a stage has a <i>standing queue</i>: even its quickest answer is late, for a long time, and ever later. A slow replica
 * or a stalled connection delays only some answers, a pause delays them briefly, a slow stage by a constant time, and a dead
 * one gives none. Answers that no request waited for need not be ever later, since all roots share the store's queue.
 */
public final class QueueMonitor {
    /** Longer than a busy host stalls a machine, and short enough that the backlog of twice the capacity drains in a second. */
    private static final long MIN_STANDING_NANOS = MILLISECONDS.toNanos(400);

    /** A delay of this many timeouts is not observed any longer, because the backlog would take seconds to drain. */
    private static final double MAX_DELAY_TIMEOUTS = 1.5;

    /** A saturated stage keeps answering at its capacity, while a stalled one gives a few very late answers. */
    private static final int MIN_SEVERE_SAMPLE_COUNT = 14;

    /** Successive faults can make a partition's few answers ever later. */
    private static final int MIN_STANDING_SAMPLE_COUNT = 9;

    /** A pause or a slowdown raises the delay in at most two windows. */
    private static final int MIN_GROWTH_COUNT = 3;

    /** A smaller change of the latency, relative to the time that has passed, is noise. */
    private static final double MIN_GROWTH_RATE = 0.05;

    /** A queue's delay grows no faster than time passes, so a jump well above that is a fault. */
    private static final double MAX_GROWTH_RATE = 1.5;

    private static final long BASE_TIME_CONSTANT_NANOS = SECONDS.toNanos(3);

    /** While every answer is overdue, at most this part of the timeout counts as the base latency. */
    private static final double MAX_OVERDUE_BASE_SHARE = 0.125;

    /** Twice the store's read timeout. Refusals drain any queue sooner, so a stage that stays overdue for longer is merely slow. */
    private static final long MAX_DRAIN_NANOS = SECONDS.toNanos(10);

    /** A queue whose delay falls faster than this, relative to the time that passes, is the backlog of a pause. */
    private static final double MIN_DRAIN_RATE = 0.5;

    /** A saturated store fails many fetches, so its overdue answers can be this far apart. A longer gap is an outage. */
    private static final long MAX_GAP_NANOS = SECONDS.toNanos(1);

    /** A stage is also a bottleneck if it has starved this share of the requests in {@link #MIN_STARVED_WINDOW_COUNT} windows. */
    private static final double MIN_STARVED_SHARE = 0.1;

    /** A pause starves the requests of at most two windows. */
    private static final int MIN_STARVED_WINDOW_COUNT = 4;

    /** Bursts leave some windows unaffected, so this many of those cancel one starved window. */
    private static final int STARVED_WINDOW_WEIGHT = 3;

    /** The statistics are those of a window's latest samples. */
    private static final int MAX_SAMPLE_COUNT = 128;

    /** The queueing delay in one window: the median and the lowest latency, less the base latency. */
    record Delay(double medianNanos, double minNanos) {
        static final Delay NONE = new Delay(0, 0);

        Delay max(Delay other) {
            return new Delay(Math.max(medianNanos, other.medianNanos), Math.max(minNanos, other.minNanos));
        }
    }

    /** Whether the samples are times spent waiting, so that even a constant one is a queue. */
    private final boolean measuresWait;

    @GuardedBy("this")
    private final long[] samples = new long[MAX_SAMPLE_COUNT];

    @GuardedBy("this")
    private long sampleCount;

    @GuardedBy("this")
    private boolean hasExpiry;

    @GuardedBy("this")
    private boolean hadExpiryInPreviousWindow;

    @GuardedBy("this")
    private long overdueSampleCount;

    /** The length of the windows without answers since the latest overdue one. */
    @GuardedBy("this")
    private long gapNanos;

    /** For how long answers have been overdue, less the time for which they were not, so that a rare cache hit does not reset it. */
    @GuardedBy("this")
    private long overdueNanos;

    /** The usual latency outside overload. NaN before the first sample. */
    @GuardedBy("this")
    private double baseNanos = Double.NaN;

    @GuardedBy("this")
    private double previousMinNanos;

    @GuardedBy("this")
    private long standingNanos;

    @GuardedBy("this")
    private long standingSampleCount;

    @GuardedBy("this")
    private int growthCount;

    @GuardedBy("this")
    private boolean bottleneck;

    @GuardedBy("this")
    private int starvedCount;

    @GuardedBy("this")
    private int starvationScore;

    QueueMonitor(boolean measuresWait) {
        this.measuresWait = measuresWait;
    }

    /** Records an answer, also one that came after its request had ended. Never record a timeout. */
    public synchronized void recordLatency(long latencyNanos) {
        samples[(int) (sampleCount++ % MAX_SAMPLE_COUNT)] = latencyNanos;
    }

    /** Records an answer that is overdue if {@code latencyNanos} exceeds {@code maxWaitNanos}. */
    public synchronized void recordLatency(long latencyNanos, long maxWaitNanos) {
        recordLatency(latencyNanos);
        overdueSampleCount += latencyNanos > maxWaitNanos ? 1 : 0;
    }

    /** Records an answer that says that the work expired in a queue. That queue would have grown otherwise. */
    public synchronized void recordExpiry(long latencyNanos) {
        recordLatency(latencyNanos);
        hasExpiry = true;
    }

    /**
     * Records that the latest sample's request has failed by waiting. A queue that lets new requests go first, or that empties by
     * expiry, always has some quick samples, so it never looks like a standing one.
     */
    synchronized void recordStarvation() {
        starvedCount++;
    }

    /** Whether the stage has had a standing queue in the latest window, or at any time during the present overload. */
    synchronized boolean isBottleneck() {
        return bottleneck;
    }

    /** {@code limited} tells that the root is overloaded, so that the concurrency limit applies. */
    synchronized Delay closeWindow(ResponseWindow window, boolean limited) {
        bottleneck &= limited;
        if (sampleCount == 0) {
            return closeEmptyWindow(window);
        }
        int keptCount = (int) Math.min(sampleCount, MAX_SAMPLE_COUNT);
        Arrays.sort(samples, 0, keptCount);
        double minNanos = (double) samples[0];
        double medianNanos = (samples[(keptCount - 1) / 2] + samples[keptCount / 2]) / 2.0;
        double growthRate = (minNanos - previousMinNanos) / (gapNanos + window.getLengthNanos());
        baseNanos = measuresWait ? 0 : estimateBaseNanos(window, limited, minNanos, medianNanos, growthRate);
        long netOverdueCount = 2 * overdueSampleCount - sampleCount;
        long changeNanos = (gapNanos + window.getLengthNanos()) * netOverdueCount / sampleCount;
        overdueNanos = Math.clamp(overdueNanos + changeNanos, 0, 2 * MAX_DRAIN_NANOS);
        if (overdueSampleCount == sampleCount && overdueNanos < MAX_DRAIN_NANOS && growthRate > -MIN_DRAIN_RATE) {
            // Other roots may have filled the queue before this one measured its base, and a full queue does not grow.
            baseNanos = Math.min(baseNanos, MAX_OVERDUE_BASE_SHARE * window.getTimeoutNanos());
            hasExpiry = true;
        }
        Delay delay = new Delay(medianNanos - baseNanos, minNanos - baseNanos);
        if (delay.minNanos > window.getStandingDelayNanos()) {
            bottleneck |= extendStandingQueue(window, delay, growthRate);
        } else {
            resetStandingQueue();
        }
        bottleneck |= updateStarvation(window);
        previousMinNanos = minNanos;
        sampleCount = 0;
        overdueSampleCount = 0;
        gapNanos = 0;
        hadExpiryInPreviousWindow = hasExpiry;
        hasExpiry = false;
        return delay;
    }

    @GuardedBy("this")
    private boolean updateStarvation(ResponseWindow window) {
        int maxScore = MIN_STARVED_WINDOW_COUNT * STARVED_WINDOW_WEIGHT;
        // The backlog of a pause drains without arrivals.
        boolean starved = starvedCount >= MIN_STARVED_SHARE * sampleCount && window.hasArrival();
        starvationScore = Math.clamp(starvationScore + (starved ? STARVED_WINDOW_WEIGHT : -1), 0, maxScore);
        starvedCount = 0;
        return starvationScore == maxScore;
    }

    @GuardedBy("this")
    private Delay closeEmptyWindow(ResponseWindow window) {
        gapNanos += window.getLengthNanos();
        if (overdueNanos > 0 && gapNanos < MAX_GAP_NANOS) {
            return new Delay(previousMinNanos - baseNanos, previousMinNanos - baseNanos);
        }
        gapNanos = 0;
        overdueNanos = 0;
        resetStandingQueue();
        return Delay.NONE;
    }

    @GuardedBy("this")
    private double estimateBaseNanos(
            ResponseWindow window, boolean limited, double minNanos, double medianNanos, double growthRate) {
        if (Double.isNaN(baseNanos)) {
            return medianNanos;
        }
        // A lone request met no queue, unless the stage is still working on requests that have timed out.
        boolean hasNoBacklog = !window.hasIncompleteResponse()
                || (!hasExpiry
                        && Math.abs(growthRate) < MIN_GROWTH_RATE
                        && sampleCount <= window.getResponseCount() + 1);
        if (limited && window.hasLoneRequest() && hasNoBacklog) {
            return Math.max(baseNanos, minNanos);
        }
        // Neither a growing queue nor the one that the limit maintains may become the base.
        double errorNanos = Math.min(medianNanos - baseNanos, limited ? 0 : window.getStandingDelayNanos());
        return baseNanos + errorNanos * Math.min(1, (double) window.getLengthNanos() / BASE_TIME_CONSTANT_NANOS);
    }

    /** Adds a window in which every answer was late, and returns whether the evidence now suffices. */
    @GuardedBy("this")
    private boolean extendStandingQueue(ResponseWindow window, Delay delay, double growthRate) {
        standingNanos += window.getLengthNanos();
        standingSampleCount += sampleCount;
        if (!measuresWait && growthRate > MAX_GROWTH_RATE) {
            growthCount = 1;
        } else if (measuresWait || growthRate > MIN_GROWTH_RATE || (hasExpiry && hadExpiryInPreviousWindow)) {
            // A saturated stage keeps expiring work, whereas a stall's backlog expires once.
            growthCount++;
        } else if (!hasExpiry) {
            growthCount = 0;
        }
        boolean isSevere = delay.minNanos > MAX_DELAY_TIMEOUTS * window.getTimeoutNanos()
                && standingSampleCount >= MIN_SEVERE_SAMPLE_COUNT;
        return delay.minNanos > window.getOverloadDelayNanos()
                && growthCount >= MIN_GROWTH_COUNT
                && standingSampleCount >= MIN_STANDING_SAMPLE_COUNT
                && (standingNanos >= MIN_STANDING_NANOS || isSevere);
    }

    @GuardedBy("this")
    private void resetStandingQueue() {
        standingNanos = 0;
        standingSampleCount = 0;
        growthCount = 0;
    }
}
