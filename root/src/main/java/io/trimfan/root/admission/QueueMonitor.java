package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a stage outside the root, the store or a partition, gets more work than it can do, and then keeps a {@link
 * RateLimit} for it. Thread-safe.
 *
 * <p>A stage is <i>saturated</i> in an interval if it reports a long queue itself, or if even its quickest answer was late and it has
 * fallen further behind. A slow replica or a stalled connection delays only some answers, a pause delays them briefly, a slow stage
 * by a constant time, and a dead one gives none. So only overload saturates a stage in many consecutive intervals.
 */
public final class QueueMonitor {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    /** Longer than a busy host stalls a machine, and short enough that the backlog of twice the capacity drains in a second. */
    private static final int MIN_SATURATED_COUNT = 6;

    /** A smaller change of the delay, relative to the time that has passed, is noise. */
    private static final double MIN_GROWTH_RATE = 0.05;

    /** A delay that falls faster than this is that of a backlog which has just drained. */
    private static final double MIN_DRAIN_RATE = 0.25;

    /** A longer timeout does not postpone the detection of overload, whose backlog grows meanwhile. */
    private static final long MAX_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    /** A frame's user features and fixed work cost about as much as this many candidates. */
    private static final int FRAME_COST = 64;

    /** A leaf that reports this much has a queue. One that is preempted between frames reports far less than its real wait. */
    private static final long MIN_REPORTED_NANOS = MILLISECONDS.toNanos(2);

    private static final double SAMPLE_WEIGHT = 0.25;

    /** The answers of one interval. */
    private static final class Interval {
        final long startNanos;
        long minDelayNanos = Long.MAX_VALUE;
        double reportedNanos;
        double totalDelayNanos;
        int answerCount;
        long servedCost;
        boolean hasMiss;
        boolean hasExpiry;

        /** For how long the stage had none of this root's work. */
        long idleNanos;

        Interval(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final String name;
    private final AdmissionController controller;

    @GuardedBy("this")
    private Interval interval;

    @GuardedBy("this")
    private long answerNanos;

    @GuardedBy("this")
    private long previousDelayNanos;

    /** The delay that no refusal can shorten. */
    @GuardedBy("this")
    private double baseNanos;

    /** The moving average of the intervals' mean reported queue time. */
    @GuardedBy("this")
    private double meanReportedNanos;

    /** The highest queue time of the latest few answers. */
    @GuardedBy("this")
    private double peakReportedNanos;

    // The totals of the latest consecutive saturated intervals.
    @GuardedBy("this")
    private int saturatedCount;

    @GuardedBy("this")
    private long saturatedNanos;

    @GuardedBy("this")
    private long saturatedCost;

    @GuardedBy("this")
    private @Nullable RateLimit limit;

    QueueMonitor(String name, AdmissionController controller, long nowNanos) {
        this.name = name;
        this.controller = controller;
        interval = new Interval(nowNanos);
        answerNanos = nowNanos;
    }

    /**
     * Records an answer, also one after its request has ended. Never record a timeout.
     *
     * @param delayNanos the latency, less any service time that the stage reports
     * @param queueNanos the part of the delay that the stage reports as a wait in its own queue, or 0
     */
    public synchronized void recordAnswer(int candidateCount, long delayNanos, long queueNanos, long nowNanos) {
        interval.servedCost += computeCost(candidateCount);
        long idleNanos = nowNanos - delayNanos - answerNanos;
        double sampleNanos = (double) Math.max(0, delayNanos - queueNanos);
        if (idleNanos > 0) {
            // None of this root's work was ahead, and only a reported queue can hold that of other roots.
            baseNanos += SAMPLE_WEIGHT * (sampleNanos - baseNanos);
            interval.idleNanos += idleNanos;
        }
        baseNanos = Math.min(baseNanos, sampleNanos);
        peakReportedNanos = Math.max((double) queueNanos, (1 - SAMPLE_WEIGHT) * peakReportedNanos);
        recordDelay(delayNanos, queueNanos, nowNanos);
    }

    /** Records a request that needed nothing of the stage, which says nothing about its delay. */
    public synchronized void recordBypass(int candidateCount) {
        interval.servedCost += computeCost(candidateCount);
    }

    /** Records an answer that says that the work expired in a queue. That queue would have grown otherwise. */
    public synchronized void recordExpiry(int candidateCount, long delayNanos, long nowNanos) {
        interval.hasExpiry = true;
        // A leaf with a queue drops a frame at no cost. Otherwise the frame has waited for the link, and used its
        // capacity.
        boolean hasUsedLink = peakReportedNanos < MIN_REPORTED_NANOS;
        interval.servedCost += hasUsedLink ? computeCost(candidateCount) : 0;
        recordDelay(delayNanos, hasUsedLink ? 0 : delayNanos, nowNanos);
    }

    /** Records a request that has stopped waiting for the stage's answer. */
    synchronized void recordMiss() {
        interval.hasMiss = true;
    }

    String getName() {
        return name;
    }

    /** Whether the stage is overloaded. */
    synchronized boolean hasLimit(long nowNanos) {
        if (limit != null && limit.hasEnded(controller.getSheddingNanos(), nowNanos)) {
            limit = null;
        }
        return limit != null;
    }

    synchronized boolean allowsRequest(long nowNanos) {
        return limit == null || limit.allowsRequest(nowNanos);
    }

    synchronized void recordRequest(int candidateCount) {
        if (limit != null) {
            limit.recordRequest(computeCost(candidateCount));
        }
    }

    /** Both bytes and CPU time are about proportional to this. */
    private static long computeCost(int candidateCount) {
        return (long) candidateCount + FRAME_COST;
    }

    @GuardedBy("this")
    private void recordDelay(long delayNanos, long queueNanos, long nowNanos) {
        answerNanos = nowNanos;
        interval.minDelayNanos = Math.min(interval.minDelayNanos, delayNanos);
        interval.reportedNanos += Math.min((double) queueNanos, controller.getTimeoutNanos());
        interval.totalDelayNanos += Math.min((double) delayNanos, controller.getTimeoutNanos());
        interval.answerCount++;
        if (nowNanos - interval.startNanos >= INTERVAL_NANOS) {
            closeInterval(nowNanos - interval.startNanos, nowNanos);
            previousDelayNanos = interval.minDelayNanos;
            interval = new Interval(nowNanos);
        }
    }

    @GuardedBy("this")
    private boolean isOverloadProven(double standingNanos) {
        // Without arrivals a burst is draining, although each of its answers is later than the previous one.
        if (!controller.hasArrivalSince(interval.startNanos)) {
            return false;
        }
        // During another stage's overload this is most likely the same bottleneck, such as the link, and an error costs
        // little.
        if (controller.hasOverloadedStage() && interval.hasMiss) {
            return saturatedCount >= MIN_SATURATED_COUNT / 3;
        }
        // A long timeout must not postpone the limit, since the backlog grows meanwhile.
        return saturatedCount >= MIN_SATURATED_COUNT
                && ((interval.hasMiss && controller.hasFrequentMisses()) || standingNanos > MAX_TIMEOUT_NANOS / 2.0);
    }

    @GuardedBy("this")
    private void closeInterval(long lengthNanos, long nowNanos) {
        double timeoutNanos = controller.getTimeoutNanos();
        double targetNanos = AdmissionController.TARGET_SHARE * Math.min(timeoutNanos, (double) MAX_TIMEOUT_NANOS);
        // A queue of other roots' work that the stage does not report would otherwise raise the base without bound.
        double standingNanos = interval.minDelayNanos - Math.min(baseNanos, 3 * targetNanos);
        double growthRate = (double) (interval.minDelayNanos - previousDelayNanos) / lengthNanos;
        double reportedNanos = interval.reportedNanos / interval.answerCount;
        meanReportedNanos += SAMPLE_WEIGHT * (reportedNanos - meanReportedNanos);

        // Expiry bounds a reported queue, so it is judged by the whole timeout.
        boolean reportsQueue = Math.min(reportedNanos, meanReportedNanos) > timeoutNanos / 3;
        boolean isSaturated =
                reportsQueue || (standingNanos > targetNanos && (interval.hasExpiry || growthRate > MIN_GROWTH_RATE));
        saturatedCount = isSaturated ? saturatedCount + 1 : 0;
        saturatedNanos = isSaturated ? saturatedNanos + lengthNanos : 0;
        saturatedCost = isSaturated ? saturatedCost + interval.servedCost : 0;

        RateLimit current = hasLimit(nowNanos) ? limit : null;
        if (current == null) {
            if (saturatedCost == 0 || !isOverloadProven(standingNanos)) {
                return;
            }
            current = new RateLimit((double) saturatedCost / saturatedNanos, nowNanos);
        }
        // The quickest answer hides a queue at one connection or replica, but pauses raise the mean at any load.
        double spreadNanos = interval.totalDelayNanos / interval.answerCount - interval.minDelayNanos;
        double delayNanos = standingNanos + Math.max(0, spreadNanos - (interval.hasMiss ? 0 : targetNanos / 2));
        // Other roots' work fills the gaps between this root's.
        boolean hasOwnQueue = delayNanos < 2 * targetNanos && reportedNanos < targetNanos / 4;
        long busyNanos = Math.max(1, lengthNanos - (hasOwnQueue ? interval.idleNanos : 0));
        current.adjustRate(
                new RateLimit.Sample(
                        lengthNanos, busyNanos, interval.servedCost, delayNanos, growthRate < -MIN_DRAIN_RATE),
                targetNanos,
                nowNanos);
        limit = current;
        controller.addOverloadedStage(this);
    }
}
