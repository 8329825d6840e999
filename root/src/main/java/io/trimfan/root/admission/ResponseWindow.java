package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The responses of one measurement period. Not thread-safe. */
final class ResponseWindow {
    private static final long MIN_LENGTH_NANOS = MILLISECONDS.toNanos(50);
    private static final int MIN_RESPONSE_COUNT = 4;

    /** A caller with an unattainable deadline must not lower the limit for everyone else. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);

    /** A longer timeout does not postpone the detection of overload, whose backlog grows meanwhile. */
    private static final long MAX_DETECTION_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    private final long startNanos;
    private long lengthNanos;
    private int responseCount;
    private double costSum;
    private double weightedLatencySum;
    private double logTimeoutSum;
    private boolean hasIncompleteResponse;
    private boolean hasLoneRequest;
    private boolean hasArrival;

    ResponseWindow(long startNanos) {
        this.startNanos = startNanos;
    }

    /** {@code lone} tells that the request overlapped with no other. */
    void addResponse(RequestPermit.Share share, boolean complete, boolean lone, long nowNanos) {
        lengthNanos = nowNanos - startNanos;
        responseCount++;
        costSum += (double) share.cost();
        weightedLatencySum += (double) share.cost() * (nowNanos - share.startNanos());
        logTimeoutSum += Math.log((double) Math.max(share.timeoutNanos(), MIN_TIMEOUT_NANOS));
        hasIncompleteResponse |= !complete;
        hasLoneRequest |= lone;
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

    int getResponseCount() {
        return responseCount;
    }

    boolean hasIncompleteResponse() {
        return hasIncompleteResponse;
    }

    boolean hasLoneRequest() {
        return hasLoneRequest;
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

    /** Returns the queueing delay above which an answer counts as late. */
    double getStandingDelayNanos() {
        return getOverloadDelayNanos() / 2;
    }

    /** Returns the queueing delay that a standing queue must reach for overload to begin. */
    double getOverloadDelayNanos() {
        return Math.min(getTimeoutNanos(), (double) MAX_DETECTION_TIMEOUT_NANOS) / 2;
    }
}
