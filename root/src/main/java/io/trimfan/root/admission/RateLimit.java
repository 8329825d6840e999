package io.trimfan.root.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Paces a root's requests to an overloaded stage: at the rate at which the stage answers this root while it has a queue, less what
 * drains that queue to the target delay. Not thread-safe.
 *
 * <p>Each root thus scales its own share by the same factor, so any number of roots need no coordination. A limit on concurrency
 * would also depend on the time that requests spend elsewhere, such as in a batch or at a paused partition.
 */
final class RateLimit {
    /** An error of the delay is corrected in this time, which must exceed the time until answers show the correction. */
    private static final double CORRECTION_NANOS = (double) MILLISECONDS.toNanos(200);

    /** The share of the capacity that is admitted at any delay, whose answers show when the queue has drained. */
    private static final double MIN_CAPACITY_SHARE = 0.1;

    /** Without a queue, the estimate of the capacity grows ever faster: by 40% in this time, and 14-fold in twice that. */
    private static final double PROBE_NANOS = (double) SECONDS.toNanos(1);

    /** The limit ends if the root has refused little for this long, or an answer is overdue by this much. */
    private static final long RECOVERY_NANOS = SECONDS.toNanos(2);

    /** Twice the store's read timeout. Refusals drain any queue sooner, so a stage that stays late for longer is merely slow. */
    private static final long MAX_DRAIN_NANOS = SECONDS.toNanos(10);

    /**
     * What a stage did in one interval.
     *
     * @param busyNanos the part of {@code lengthNanos} in which the stage may have worked for this root
     * @param hasDrained whether a backlog has ended, so that the stage was idle for an unknown time
     */
    record Sample(long lengthNanos, long busyNanos, long servedCost, double delayNanos, boolean hasDrained) {}

    private final long startNanos;

    /** The cost per nanosecond that the stage serves for this root. */
    private double capacity;

    /** The highest throughput that the stage has kept up with a queue within the target. */
    private double provenCapacity;

    private double rate;

    /** The admitted cost that is ahead of the rate. It may add the target delay to the queue. */
    private double debt;

    private double maxDebt;
    private long debtNanos;
    private long probeNanos;
    private long answerDueNanos;
    private long drainedNanos;

    RateLimit(double capacity, long nowNanos) {
        this.capacity = capacity;
        startNanos = nowNanos;
        debtNanos = nowNanos;
        drainedNanos = nowNanos;
    }

    /** Sets the rate that moves the queue's delay towards {@code targetNanos}. */
    void adjustRate(Sample sample, double targetNanos, long nowNanos) {
        payDebt(nowNanos);
        estimateCapacity(sample, targetNanos);
        answerDueNanos = nowNanos + (long) sample.delayNanos;
        if (sample.delayNanos <= targetNanos) {
            drainedNanos = nowNanos;
        }
        rate = capacity * Math.max(MIN_CAPACITY_SHARE, 1 + (targetNanos - sample.delayNanos) / CORRECTION_NANOS);
        maxDebt = rate * targetNanos;
    }

    boolean allowsRequest(long nowNanos) {
        payDebt(nowNanos);
        return debt <= maxDebt;
    }

    void recordRequest(long cost) {
        debt += (double) cost;
    }

    /** A stage that is slow at any load serves ever less as the rate falls. If its capacity did fall, that is detected anew. */
    boolean hasEnded(long sheddingNanos, long nowNanos) {
        return Math.min(nowNanos - startNanos, nowNanos - sheddingNanos) > RECOVERY_NANOS
                || nowNanos - answerDueNanos > RECOVERY_NANOS
                || nowNanos - drainedNanos > MAX_DRAIN_NANOS
                || capacity < provenCapacity / 2;
    }

    private void estimateCapacity(Sample sample, double targetNanos) {
        double throughput = (double) sample.servedCost / sample.busyNanos;
        if (sample.delayNanos <= targetNanos / 4) {
            probeNanos += sample.lengthNanos;
            capacity *= 1 + Math.pow(probeNanos / PROBE_NANOS, 2) * sample.lengthNanos / PROBE_NANOS;
            return;
        }
        // Only a stage with a queue shows its capacity.
        double error = sample.hasDrained ? Math.max(0, throughput - capacity) : throughput - capacity;
        capacity += error * Math.min(1, sample.busyNanos / (2 * CORRECTION_NANOS));
        // A short queue can be chance, so the probe keeps its pace.
        if (sample.delayNanos > targetNanos / 2) {
            probeNanos = 0;
        }
        if (sample.delayNanos <= targetNanos) {
            provenCapacity = Math.max(provenCapacity, Math.min(capacity, throughput));
        }
    }

    private void payDebt(long nowNanos) {
        debt = Math.max(0, debt - rate * (nowNanos - debtNanos));
        debtNanos = nowNanos;
    }
}
