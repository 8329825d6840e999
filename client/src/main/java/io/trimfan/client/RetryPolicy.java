package io.trimfan.client;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.trimfan.balance.HedgePolicy;
import io.trimfan.balance.LatencyWindow;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Decides whether a request is unusually slow, and whether another attempt is affordable. An attempt sends the request
 * to all leaves again, so each cause has a budget, which no other cause can exhaust. Thread-safe.
 */
final class RetryPolicy {
    /** Why a call needs another attempt. */
    enum Reason {
        /** The connection does not even answer a health check. */
        STALLED,
        SLOW,
        /** Also far slower than earlier requests of its own size, which suggests a fault. */
        SLOW_FOR_SIZE,
        UNAVAILABLE,
        /** The refused attempt reached no leaf, so the next one costs no budget. */
        REFUSED,
        /** A root answered, but with an internal error or a degraded response. */
        BAD_ANSWER;

        /** Whether the earlier attempt is still open. */
        boolean isHedge() {
            return this == STALLED || this == SLOW || this == SLOW_FOR_SIZE;
        }
    }

    /**
     * The calls whose latencies are comparable. Each call to a slower model, or with a longer deadline, would otherwise look unusually slow.
     *
     * @param targetNames the models and partitions that the requests name
     * @param minDeadlineNanos the deadlines' power of two
     * @param minByteCount the sizes' power of two, or 0 for any size
     */
    record CallClass(Set<String> targetNames, long minDeadlineNanos, int minByteCount) {
        static CallClass of(Set<String> targetNames, long deadlineNanos, int byteCount) {
            return new CallClass(targetNames, Long.highestOneBit(deadlineNanos), Integer.highestOneBit(byteCount));
        }

        CallClass withAnySize() {
            return new CallClass(targetNames, minDeadlineNanos, 0);
        }
    }

    static final int MAX_ATTEMPT_COUNT = 3;

    /** Covers everything that is in flight to a root when it fails. */
    static final int MAX_SAVED_ATTEMPT_COUNT = 256;

    /** The slower calls are a little fewer than the budget allows, so that it keeps savings for a slow root. */
    private static final double SLOW_QUANTILE = 0.97;

    /** A hedge needs the time in which this share of the calls ends. When all roots are slow, it would only add load. */
    private static final double HEDGE_DURATION_QUANTILE = 0.25;

    private static final int MAX_CLASS_COUNT = 2048;

    private final LoadingCache<CallClass, LatencyWindow> latencies =
            CacheBuilder.newBuilder().maximumSize(MAX_CLASS_COUNT).build(CacheLoader.from(LatencyWindow::new));

    // Guarded by this. The first budget applies in steady state, so it counts towards the bound on a leaf's bytes.
    private final HedgeBudget slowBudget;
    private final HedgePolicy badAnswerBudget =
            new HedgePolicy(/* callsPerHedge= */ 50, MAX_SAVED_ATTEMPT_COUNT, /* initialHedgeCount= */ 16);
    private final HedgePolicy failureBudget = new HedgePolicy(/* callsPerHedge= */ 5, MAX_SAVED_ATTEMPT_COUNT);
    private long requestCount;
    private long hedgeCount;
    private long retryCount;
    private long deniedCount;

    RetryPolicy(LongSupplier clock) {
        slowBudget = new HedgeBudget(clock);
    }

    synchronized void recordRequest(int byteCount) {
        requestCount++;
        slowBudget.recordRequest(byteCount);
        badAnswerBudget.recordCall();
        failureBudget.recordCall();
    }

    /** Records the latency of the attempt that won. */
    void recordLatency(CallClass callClass, long latencyNanos) {
        latencies.getUnchecked(callClass).addSample(latencyNanos);
        latencies.getUnchecked(callClass.withAnySize()).addSample(latencyNanos);
    }

    synchronized void recordDenial() {
        deniedCount++;
    }

    /**
     * Returns the age above which a new call is slow, which is 0 before the first response. A hedge after two thirds of the deadline rarely ends
     * in time. So if too many calls take longer, a random part of them is slow from then on, and the share of slow calls stays the same.
     */
    long drawSlowAgeNanos(CallClass callClass, long deadlineNanos, RandomGenerator random) {
        LatencyWindow window = latencies.getUnchecked(callClass.withAnySize());
        long quantileNanos = window.getQuantileNanos(SLOW_QUANTILE);
        long usefulNanos = deadlineNanos - deadlineNanos / 3;
        return quantileNanos > usefulNanos
                        && random.nextDouble() * window.getShareAbove(usefulNanos) < 1 - SLOW_QUANTILE
                ? usefulNanos
                : quantileNanos;
    }

    boolean isHedgeLikelyToEnd(CallClass callClass, long remainingNanos) {
        return latencies.getUnchecked(callClass.withAnySize()).getQuantileNanos(HEDGE_DURATION_QUANTILE)
                < remainingNanos;
    }

    /** The sizes of one class differ by up to a factor of 2, and so may their latencies. False if the class has no sample. */
    boolean isSlowForSize(CallClass callClass, long ageNanos) {
        long slowAgeNanos = latencies.getUnchecked(callClass).getQuantileNanos(SLOW_QUANTILE);
        return slowAgeNanos > 0 && ageNanos > 2 * slowAgeNanos;
    }

    synchronized boolean tryAcquireAttempt(Reason reason, int byteCount) {
        boolean acquired = switch (reason) {
            case REFUSED -> true;
            case STALLED, UNAVAILABLE -> failureBudget.tryAcquireHedge();
            case SLOW, SLOW_FOR_SIZE -> slowBudget.tryAcquireHedge(byteCount, reason == Reason.SLOW_FOR_SIZE);
            case BAD_ANSWER -> badAnswerBudget.tryAcquireHedge();
        };
        if (!acquired) {
            return false;
        }
        if (reason.isHedge()) {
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
