package io.trimfan.client;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Set;
import java.util.function.LongSupplier;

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

    /** The requests with the same targets whose sizes have the same power of two. */
    private record SizeClass(Set<String> targetNames, int minByteCount) {
        static SizeClass of(Set<String> targetNames, int byteCount) {
            return new SizeClass(targetNames, Integer.highestOneBit(byteCount));
        }
    }

    static final int MAX_ATTEMPT_COUNT = 3;

    private static final int DEVIATION_FACTOR = 4;

    private static final int MAX_TARGET_SET_COUNT = 1024;

    // By the models and partitions that a request names, since each call to a slower model would look unusually slow.
    private final LoadingCache<Set<String>, LatencyByDeadline> latencies =
            CacheBuilder.newBuilder().maximumSize(MAX_TARGET_SET_COUNT).build(CacheLoader.from(LatencyByDeadline::new));
    private final LoadingCache<SizeClass, LatencyByDeadline> latenciesBySize =
            CacheBuilder.newBuilder().maximumSize(MAX_TARGET_SET_COUNT).build(CacheLoader.from(LatencyByDeadline::new));

    // Guarded by this. The first budget applies in steady state, so it counts towards the bound on a leaf's bytes.
    private final HedgeBudget slowBudget;
    private final AttemptBudget badAnswerBudget =
            new AttemptBudget(/* requestsPerAttempt= */ 50, /* initialAttemptCount= */ 16);
    private final AttemptBudget failureBudget =
            new AttemptBudget(/* requestsPerAttempt= */ 5, /* initialAttemptCount= */ 256);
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
        badAnswerBudget.recordRequest();
        failureBudget.recordRequest();
    }

    void recordLatency(long latencyNanos, long deadlineNanos, Set<String> targetNames, int byteCount) {
        latencies.getUnchecked(targetNames).addSample(latencyNanos, deadlineNanos);
        latenciesBySize.getUnchecked(SizeClass.of(targetNames, byteCount)).addSample(latencyNanos, deadlineNanos);
    }

    synchronized void recordDenial() {
        deniedCount++;
    }

    boolean isUnusuallySlow(long elapsedNanos, long deadlineNanos, Set<String> targetNames) {
        return elapsedNanos > latencies.getUnchecked(targetNames).getUpperBoundNanos(DEVIATION_FACTOR, deadlineNanos);
    }

    /** The sizes of one class differ by up to a factor of 2, and so may their latencies. False if the class has no sample. */
    boolean isSlowForSize(long elapsedNanos, long deadlineNanos, Set<String> targetNames, int byteCount) {
        long boundNanos = latenciesBySize
                .getUnchecked(SizeClass.of(targetNames, byteCount))
                .getUpperBoundNanos(DEVIATION_FACTOR, deadlineNanos);
        return boundNanos > 0 && elapsedNanos > 2 * boundNanos;
    }

    synchronized boolean tryAcquireAttempt(Reason reason, int byteCount) {
        boolean acquired = switch (reason) {
            case REFUSED -> true;
            case STALLED, UNAVAILABLE -> failureBudget.tryAcquireAttempt();
            case SLOW, SLOW_FOR_SIZE -> slowBudget.tryAcquireHedge(byteCount, reason == Reason.SLOW_FOR_SIZE);
            case BAD_ANSWER -> badAnswerBudget.tryAcquireAttempt();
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
