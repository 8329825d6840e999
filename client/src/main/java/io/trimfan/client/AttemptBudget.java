package io.trimfan.client;

/** A token bucket that limits further attempts to a share of the requests. Not thread-safe. */
final class AttemptBudget {
    /** Covers everything that is in flight to a root when it fails. */
    private static final int MAX_ATTEMPT_COUNT = 256;

    private final int requestsPerAttempt;

    /** Each request adds one credit. */
    private int credits;

    AttemptBudget(int requestsPerAttempt, int initialAttemptCount) {
        this.requestsPerAttempt = requestsPerAttempt;
        credits = initialAttemptCount * requestsPerAttempt;
    }

    void recordRequest() {
        credits = Math.min(credits + 1, MAX_ATTEMPT_COUNT * requestsPerAttempt);
    }

    boolean tryAcquireAttempt() {
        if (credits < requestsPerAttempt) {
            return false;
        }
        credits -= requestsPerAttempt;
        return true;
    }
}
