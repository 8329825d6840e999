package io.trimfan.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Estimates by how much a server delays a request beyond what is harmless. The server keeps one for all its requests and reports it, and a client keeps
 * one for its own requests to that server. Thread-safe.
 */
public final class ExcessDelay {
    /*
     * Recent responses show any cause of delay, but only while the server has traffic. The scheduling delay of its threads shows whether an
     * avoided server is still short of CPU time. journal/slow-roots.md compares the two.
     */

    /** The response header in which a root reports its delay, in microseconds. */
    public static final String HEADER_NAME = "trimfan-delay-us";

    /** Latencies are scaled as if every call had this deadline, so that slow calls with long deadlines do not count. */
    private static final double REFERENCE_DEADLINE_NANOS = (double) MILLISECONDS.toNanos(120);

    private static final double HARMLESS_DEADLINE_SHARE = 1.0 / 3;

    /** A request waits for a thread when it arrives, after its fetch, after its batch, and for its response. */
    private static final int WAITS_PER_REQUEST = 4;

    /** One long pause must not keep a server unused for many seconds after it. */
    private static final long MAX_SCHEDULING_DELAY_NANOS = MILLISECONDS.toNanos(40);

    private static final long TIME_CONSTANT_NANOS = MILLISECONDS.toNanos(1000);

    /** One late response is usually the fault of a leaf, so it counts for a fifth. */
    private static final double ZERO_SAMPLE_COUNT = 4;

    // Guarded by this.
    private final DecayingMean responseExcess;
    private final DecayingMean schedulingDelay;

    public ExcessDelay(long nowNanos) {
        responseExcess = new DecayingMean(TIME_CONSTANT_NANOS, ZERO_SAMPLE_COUNT, nowNanos);
        schedulingDelay = new DecayingMean(TIME_CONSTANT_NANOS, ZERO_SAMPLE_COUNT, nowNanos);
    }

    /** Records a response, or the age of an unanswered call. */
    public synchronized void recordResponse(long latencyNanos, long deadlineNanos, long nowNanos) {
        double deadlineShare =
                Math.clamp((double) latencyNanos / Math.max(1, deadlineNanos), HARMLESS_DEADLINE_SHARE, 1);
        responseExcess.addSample((deadlineShare - HARMLESS_DEADLINE_SHARE) * REFERENCE_DEADLINE_NANOS, nowNanos);
    }

    /** Records a refusal or a useless response, which counts as one that took its whole deadline. */
    public void recordFailure(long nowNanos) {
        recordResponse(/* latencyNanos= */ 1, /* deadlineNanos= */ 1, nowNanos);
    }

    /** Records how late a fixed-rate timer ran that was due at {@code dueNanos}. Each run that a pause delayed must be recorded. */
    public synchronized void recordSchedulingDelay(long delayNanos, long dueNanos) {
        schedulingDelay.addSample((double) Math.clamp(delayNanos, 0, MAX_SCHEDULING_DELAY_NANOS), dueNanos);
    }

    public synchronized long getDelayNanos(long nowNanos) {
        return Math.round(responseExcess.getMean(nowNanos) + WAITS_PER_REQUEST * schedulingDelay.getMean(nowNanos));
    }
}
