package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.root.replica.FrameCounters;
import java.util.function.Supplier;

/**
 * Decides whether a root is overloaded. Overload begins when many requests are late for a reason other than a failed
 * partition, or with a refusal.
 *
 * <p>Latency cannot show its end, since the limit then keeps latency low. It ends when arrivals find the limit mostly
 * unused more often than they are refused, which in a bounded queue means that demand is below capacity.
 */
final class OverloadDetector {
    /** The fraction of its timeout after which a request is late. */
    static final double LATE_FRACTION = 0.75;

    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
    private static final int MIN_WINDOW_SAMPLE_COUNT = 16;
    /** One late window is usually a garbage collection or a scheduling stall, which refusals would only make worse. */
    private static final int OVERLOAD_WINDOW_COUNT = 2;
    /** Fewer requests do not distinguish overload from a brief network fault, and leave only a small backlog. */
    private static final int OVERLOAD_SAMPLE_COUNT = 48;

    private static final double MAX_LATE_SHARE = 0.25;
    private static final int DRAIN_RATIO = 3;
    private static final double BACKLOG_GROWTH_RATIO = 1.05;

    // In the units of overloadScore.
    private static final double REFUSAL_SCORE = 2;
    private static final double LATENESS_SCORE = 16;
    private static final double MAX_SCORE = 32;

    private final Supplier<FrameCounters.Totals> frameTotals;

    /** The number of admissions to an idle root that would end the overload. */
    private double overloadScore;

    private long windowStartNanos;
    private FrameCounters.Totals windowStartTotals = FrameCounters.Totals.ZERO;
    private int admissionCount;
    private int sampleCount;
    private int lateMedianCount;
    private int lateResponseCount;
    private int lateWindowCount;
    private long lateWindowSampleCount;

    OverloadDetector(Supplier<FrameCounters.Totals> frameTotals, long nowNanos) {
        this.frameTotals = frameTotals;
        windowStartNanos = nowNanos;
    }

    boolean isOverloaded() {
        return overloadScore > 0;
    }

    void recordRefusal() {
        overloadScore = Math.min(MAX_SCORE, overloadScore + REFUSAL_SCORE);
    }

    /** Records a request that found {@code usedFraction} of the limit in use. */
    void recordAdmission(double usedFraction) {
        admissionCount++;
        double unusedFraction = Math.max(0, 1 - usedFraction);
        overloadScore = Math.max(0, overloadScore - unusedFraction * unusedFraction);
    }

    /** Records the latencies of a request's median partition and of its response, as fractions of its timeout. */
    void recordLatencies(double medianFraction, double responseFraction, long nowNanos) {
        sampleCount++;
        lateMedianCount += medianFraction > LATE_FRACTION ? 1 : 0;
        lateResponseCount += responseFraction > LATE_FRACTION ? 1 : 0;
        if (nowNanos - windowStartNanos < WINDOW_NANOS || sampleCount < MIN_WINDOW_SAMPLE_COUNT) {
            return;
        }
        FrameCounters.Totals totals = frameTotals.get();
        lateWindowCount = isWindowLate(totals.subtractTotals(windowStartTotals)) ? lateWindowCount + 1 : 0;
        lateWindowSampleCount = lateWindowCount == 0 ? 0 : lateWindowSampleCount + sampleCount;
        if (lateWindowCount >= OVERLOAD_WINDOW_COUNT && lateWindowSampleCount >= OVERLOAD_SAMPLE_COUNT) {
            overloadScore = Math.max(overloadScore, LATENESS_SCORE);
        }
        windowStartNanos = nowNanos;
        windowStartTotals = totals;
        admissionCount = 0;
        sampleCount = 0;
        lateMedianCount = 0;
        lateResponseCount = 0;
    }

    private boolean isWindowLate(FrameCounters.Totals frames) {
        // After a stall, its late requests all end at once. The backlog is then gone, and refusals would not help.
        if (sampleCount > DRAIN_RATIO * admissionCount) {
            return false;
        }
        // With fair queuing, a saturated link delays only the largest frames. Unlike a paused partition's they are
        // answered, and unlike a resumed partition's their backlog grows.
        boolean saturated = frames.overdueBytes() > MAX_LATE_SHARE * frames.answeredBytes()
                && frames.sentBytes() > BACKLOG_GROWTH_RATIO * frames.answeredBytes();
        return (saturated ? lateResponseCount : lateMedianCount) > MAX_LATE_SHARE * sampleCount;
    }
}
