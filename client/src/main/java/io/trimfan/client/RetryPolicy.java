package io.trimfan.client;

/**
 * Decides whether a request is unusually slow, and whether another attempt is affordable. An attempt sends the request
 * to all leaves again, so attempts share a budget of 2% of the requests. Thread-safe.
 */
final class RetryPolicy {
    /** Why a call needs another attempt. */
    enum Reason {
        /** The connection does not even answer a health check. */
        STALLED,
        SLOW,
        UNAVAILABLE,
        /** The refused attempt reached no leaf, so the next one costs no budget. */
        REFUSED,
        /** A root answered, but with an internal error or a degraded response. */
        BAD_ANSWER
    }

    static final int MAX_ATTEMPT_COUNT = 3;
    private static final int REQUESTS_PER_EXTRA_ATTEMPT = 50;
    private static final int INITIAL_EXTRA_ATTEMPTS = 32;
    // Only for stalled and dead connections, so that a busy cluster leaves some budget for a failure.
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

    synchronized void recordDenial() {
        deniedCount++;
    }

    /** Returns whether few responses take {@code elapsedNanos}, and a usual one fits into {@code remainingNanos}. */
    boolean isWorthHedging(long elapsedNanos, long remainingNanos) {
        return elapsedNanos > latency.getUpperBoundNanos() && remainingNanos > latency.getMeanNanos();
    }

    synchronized boolean tryAcquireAttempt(Reason reason) {
        int requiredAttempts = switch (reason) {
            case REFUSED -> 0;
            case STALLED, UNAVAILABLE -> 1;
            case SLOW, BAD_ANSWER -> 1 + RESERVED_ATTEMPTS;
        };
        if (credits < requiredAttempts * REQUESTS_PER_EXTRA_ATTEMPT) {
            return false;
        }
        credits -= reason == Reason.REFUSED ? 0 : REQUESTS_PER_EXTRA_ATTEMPT;
        if (reason == Reason.STALLED || reason == Reason.SLOW) {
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
