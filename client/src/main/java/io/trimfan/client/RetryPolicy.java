package io.trimfan.client;

/**
 * Decides when a slow request is hedged, and whether a hedge or retry is affordable. Every further attempt sends the
 * request to all leaves again, so they share a budget of 2% of the requests. Thread-safe.
 */
final class RetryPolicy {
    /** Why a call needs another attempt. */
    enum Reason {
        SLOW,
        UNAVAILABLE,
        /** A root answered, but with an error or a degraded response. */
        BAD_ANSWER
    }

    static final int MAX_ATTEMPT_COUNT = 3;
    private static final int REQUESTS_PER_EXTRA_ATTEMPT = 50;
    private static final int INITIAL_EXTRA_ATTEMPTS = 32;
    // Not for requests that a root has answered, so that an overload leaves some budget for a failure.
    private static final int RESERVED_ATTEMPTS = 16;
    // Covers everything that is in flight to a root when it fails.
    private static final int MAX_SAVED_ATTEMPTS = 256;

    private final LatencyEstimate latency = new LatencyEstimate();

    // Guarded by this. Each request earns one credit.
    private int credits = INITIAL_EXTRA_ATTEMPTS * REQUESTS_PER_EXTRA_ATTEMPT;
    private long requestCount;
    private long hedgeCount;
    private long retryCount;
    private long deniedCount;

    synchronized void recordRequest() {
        requestCount++;
        credits = Math.min(credits + 1, MAX_SAVED_ATTEMPTS * REQUESTS_PER_EXTRA_ATTEMPT);
    }

    void recordLatency(long latencyNanos) {
        latency.addSample(latencyNanos);
    }

    /** Returns a time that few responses take, but which leaves a hedge at least half of {@code deadlineNanos}. */
    long getHedgeDelayNanos(long deadlineNanos) {
        return Math.clamp(latency.getUpperBoundNanos(), deadlineNanos / 3, deadlineNanos / 2);
    }

    synchronized boolean tryAcquireAttempt(Reason reason) {
        int requiredAttempts = reason == Reason.BAD_ANSWER ? RESERVED_ATTEMPTS + 1 : 1;
        if (credits < requiredAttempts * REQUESTS_PER_EXTRA_ATTEMPT) {
            deniedCount++;
            return false;
        }
        credits -= REQUESTS_PER_EXTRA_ATTEMPT;
        if (reason == Reason.SLOW) {
            hedgeCount++;
        } else {
            retryCount++;
        }
        return true;
    }

    synchronized ClientCounts getCounts() {
        return new ClientCounts(requestCount, hedgeCount, retryCount, deniedCount);
    }
}
