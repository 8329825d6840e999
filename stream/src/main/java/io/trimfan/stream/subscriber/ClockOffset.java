package io.trimfan.stream.subscriber;

/**
 * A lower bound on the subscriber's clock minus the publisher's. A publisher reads its clock after a ping was sent, so no delay in
 * either direction can make a converted time too late.
 */
final class ClockOffset {
    /** Two monotonic clocks differ in rate by at most one part in this many. */
    private static final long DRIFT_DIVISOR = 1000;

    private boolean hasSample;
    private long offsetNanos;
    private long sampleNanos;

    void addSample(long sentNanos, long publisherNanos, long receivedNanos) {
        long lowerBound = sentNanos - publisherNanos;
        long previous = getOffsetNanos(receivedNanos);
        // The previous bound is wrong if it exceeds this upper bound, as after a suspension that stopped this clock.
        boolean keepsPrevious =
                hasSample && previous - lowerBound > 0 && previous - (receivedNanos - publisherNanos) <= 0;
        if (!keepsPrevious) {
            offsetNanos = lowerBound;
            sampleNanos = sentNanos;
            hasSample = true;
        }
    }

    boolean hasSample() {
        return hasSample;
    }

    long getOffsetNanos(long nowNanos) {
        return offsetNanos - (nowNanos - sampleNanos) / DRIFT_DIVISOR;
    }
}
