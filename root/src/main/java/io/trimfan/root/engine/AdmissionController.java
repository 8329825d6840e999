package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.root.replica.FrameCounters;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the requests in progress, so that under overload some are refused at once and the rest finish in time.
 * Thread-safe.
 *
 * <p>A request counts towards {@link #MAX_LIMIT} until its median partition has answered, so a failed partition causes
 * no refusals. While the {@link OverloadDetector} reports overload, the {@link CostLimit} applies too. A request counts
 * towards that until its response, because on a saturated link the largest frames are still queued when the median
 * partition answers. See journal/hedging-and-admission.md.
 */
final class AdmissionController {
    static final int MAX_LIMIT = 256;

    /** A frame's user features and fixed work cost about as much as this many candidates. */
    private static final int FRAME_COST = 64;

    private static final double MEAN_COST_GAIN = 1.0 / 32;

    /** Otherwise one stalled upload could fill a low cost limit, which only new responses can raise. */
    private static final long MAX_ADMISSION_GAP_NANOS = SECONDS.toNanos(1);

    /** Slightly above capacity, a random lull ends the overload, and detecting it anew would take 200 ms of late requests. */
    private static final long RECOVERY_NANOS = SECONDS.toNanos(3);

    private static final double RECOVERY_LIMIT_FACTOR = 2;

    private final LongSupplier clock;

    @GuardedBy("this")
    private final OverloadDetector detector;

    @GuardedBy("this")
    private final CostLimit costLimit;

    @GuardedBy("this")
    private int activeCount;

    @GuardedBy("this")
    private long activeCost;

    @GuardedBy("this")
    private long lastAdmissionNanos;

    @GuardedBy("this")
    private long lastRefusalNanos;

    /** The presumed cost of a request whose body has not been read. */
    @GuardedBy("this")
    private double meanCost = FRAME_COST;

    AdmissionController(LongSupplier clock, Supplier<FrameCounters.Totals> frameTotals) {
        this.clock = clock;
        detector = new OverloadDetector(frameTotals, clock.getAsLong());
        costLimit = new CostLimit(frameTotals);
        lastRefusalNanos = clock.getAsLong() - RECOVERY_NANOS;
    }

    synchronized @Nullable RequestPermit tryAdmit() {
        long nowNanos = clock.getAsLong();
        if (activeCount == MAX_LIMIT || activeCost >= getMaxCost(nowNanos)) {
            lastRefusalNanos = nowNanos;
            detector.recordRefusal();
            return null;
        }
        detector.recordAdmission(activeCost / costLimit.getLimit());
        RequestPermit permit = new RequestPermit(nowNanos, activeCost, Math.round(meanCost));
        lastAdmissionNanos = nowNanos;
        activeCount++;
        activeCost += permit.cost;
        return permit;
    }

    /** Whether, under overload, a request has queued for so long that its time is better spent on a newer one. */
    synchronized boolean shouldShed(long queueNanos, long timeoutNanos) {
        return detector.isOverloaded() && queueNanos > timeoutNanos / 2;
    }

    synchronized boolean isOverloaded() {
        return detector.isOverloaded();
    }

    /** Returns the limit in requests of the mean cost. */
    synchronized int getLimit() {
        return detector.isOverloaded()
                ? (int) Math.min(MAX_LIMIT, Math.ceil(costLimit.getLimit() / meanCost))
                : MAX_LIMIT;
    }

    @GuardedBy("this")
    private double getMaxCost(long nowNanos) {
        if (nowNanos - lastAdmissionNanos >= MAX_ADMISSION_GAP_NANOS) {
            return Double.POSITIVE_INFINITY;
        }
        if (detector.isOverloaded()) {
            return costLimit.getLimit();
        }
        return nowNanos - lastRefusalNanos < RECOVERY_NANOS
                ? RECOVERY_LIMIT_FACTOR * costLimit.getLimit()
                : Double.POSITIVE_INFINITY;
    }

    /** One request's share of both limits. The controller's lock guards its mutable fields. */
    final class RequestPermit implements Permit {
        private final long admissionNanos;
        private final long precedingCost;
        private long cost;
        private boolean counted = true;
        private double medianFraction;

        private RequestPermit(long admissionNanos, long precedingCost, long cost) {
            this.admissionNanos = admissionNanos;
            this.precedingCost = precedingCost;
            this.cost = cost;
        }

        @Override
        public long getAdmissionNanos() {
            return admissionNanos;
        }

        /** Replaces the presumed cost. Both bytes and CPU time are about proportional to the number of scores. */
        void recordSize(int candidateCount, int partitionCount) {
            synchronized (AdmissionController.this) {
                long actualCost = (long) (candidateCount + FRAME_COST) * Math.max(1, partitionCount);
                activeCost += actualCost - cost;
                cost = actualCost;
                meanCost += MEAN_COST_GAIN * (cost - meanCost);
            }
        }

        /** Records the latency of the median partition. Only the first call has an effect. */
        void recordMedianLatency(long latencyNanos, long timeoutNanos) {
            synchronized (AdmissionController.this) {
                if (counted) {
                    counted = false;
                    activeCount--;
                    medianFraction = toFraction(latencyNanos, timeoutNanos);
                }
            }
        }

        /** Records the latency of the response, and releases this permit. */
        void recordResponseLatency(long latencyNanos, long timeoutNanos) {
            synchronized (AdmissionController.this) {
                recordMedianLatency(latencyNanos, timeoutNanos);
                double responseFraction = toFraction(latencyNanos, timeoutNanos);
                long nowNanos = clock.getAsLong();
                boolean alone = precedingCost == 0 && admissionNanos == lastAdmissionNanos;
                detector.recordLatencies(medianFraction, responseFraction, nowNanos);
                costLimit.recordSample(
                        new CostLimit.Sample(precedingCost, cost, alone, medianFraction, responseFraction), nowNanos);
                release();
            }
        }

        @Override
        public void release() {
            synchronized (AdmissionController.this) {
                activeCount -= counted ? 1 : 0;
                activeCost -= cost;
                counted = false;
                cost = 0;
            }
        }
    }

    private static double toFraction(long latencyNanos, long timeoutNanos) {
        // A caller with an unattainable deadline must not lower the limit for everyone else.
        return (double) latencyNanos / Math.max(timeoutNanos, ScoreQuery.DEFAULT_TIMEOUT.toNanos());
    }
}
