package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LongSummaryStatistics;

/** The responses of one measurement period. Not thread-safe. */
final class ResponseWindow {
    private static final long MIN_LENGTH_NANOS = MILLISECONDS.toNanos(50);
    private static final int MIN_RESPONSE_COUNT = 4;

    /** A caller with an unattainable deadline must not lower the limit for everyone else. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(40);

    private final long startNanos;
    private final LongSummaryStatistics completeLatencies = new LongSummaryStatistics();
    private long lengthNanos;
    private int responseCount;
    private double costSum;
    private double weightedLatencySum;
    private double logTimeoutSum;
    private boolean hasArrival;

    ResponseWindow(long startNanos) {
        this.startNanos = startNanos;
    }

    void addResponse(RequestPermit.Share share, boolean complete, long nowNanos) {
        if (complete) {
            completeLatencies.accept(nowNanos - share.startNanos());
        }
        lengthNanos = nowNanos - startNanos;
        responseCount++;
        costSum += (double) share.cost();
        weightedLatencySum += (double) share.cost() * (nowNanos - share.startNanos());
        logTimeoutSum += Math.log((double) Math.max(share.timeoutNanos(), MIN_TIMEOUT_NANOS));
    }

    void recordArrival() {
        hasArrival = true;
    }

    boolean hasArrival() {
        return hasArrival;
    }

    boolean isFull() {
        return lengthNanos >= MIN_LENGTH_NANOS && responseCount >= MIN_RESPONSE_COUNT;
    }

    long getLengthNanos() {
        return lengthNanos;
    }

    /** Whether responses take so long that a longer queue would make them fail. */
    boolean isNearTimeout() {
        return getLatencyNanos() > getTimeoutNanos() / 2;
    }

    /** Returns the mean latency of the complete responses, or 0 if there are none. */
    double getCompleteLatencyNanos() {
        return completeLatencies.getAverage();
    }

    double getCost() {
        return costSum;
    }

    double getMeanCost() {
        return costSum / responseCount;
    }

    /** Returns the cost that was answered per nanosecond. */
    double getThroughput() {
        return costSum / lengthNanos;
    }

    /** Returns the mean latency, weighted by cost. */
    double getLatencyNanos() {
        return weightedLatencySum / costSum;
    }

    /** Returns the geometric mean, which a few very long timeouts hardly change. */
    double getTimeoutNanos() {
        return Math.exp(logTimeoutSum / responseCount);
    }
}
