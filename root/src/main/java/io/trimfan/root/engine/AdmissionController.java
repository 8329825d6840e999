package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the number of requests in progress, so that under overload some are refused at once and the rest finish in
 * time. Thread-safe.
 *
 * <p>The limit is lifted until requests become late. From then on it follows Little's law: the rate of timely
 * completions times the target latency. A sample is a request's latency as a fraction of its timeout, up to the answer
 * of its median partition and without the wait for a failed fetch, so that a failed partition or store is not mistaken for
 * overload.
 */
final class AdmissionController {
    static final int MAX_LIMIT = 256;

    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);
    private static final int MIN_WINDOW_SAMPLE_COUNT = 16;
    private static final double TARGET_FRACTION = 0.4;
    private static final double LATE_FRACTION = 0.75;
    /** One late window is usually a garbage collection or a scheduling stall, which refusals would only make worse. */
    private static final int OVERLOAD_WINDOW_COUNT = 2;

    /** Lateness that outlasts the first reductions of the limit means that the minimum is too high. */
    private static final int PERSISTENT_OVERLOAD_WINDOW_COUNT = 4;

    private final LongSupplier clock;
    private final int initialMinLimit;
    private final AtomicInteger activeCount = new AtomicInteger();
    private volatile int limit = MAX_LIMIT;

    @GuardedBy("this")
    private Window window;

    @GuardedBy("this")
    private int lateWindowCount;

    @GuardedBy("this")
    private int minLimit;

    private static final class Window {
        final long startNanos;
        int sampleCount;
        int lateCount;
        double fractionSum;
        double timelyTargetNanos;

        Window(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    AdmissionController(LongSupplier clock, int laneCount) {
        this.clock = clock;
        initialMinLimit = Math.max(4, laneCount);
        minLimit = initialMinLimit;
        window = new Window(clock.getAsLong());
    }

    @Nullable
    Permit tryAdmit() {
        if (activeCount.incrementAndGet() > limit) {
            activeCount.decrementAndGet();
            return null;
        }
        long admissionNanos = clock.getAsLong();
        AtomicBoolean released = new AtomicBoolean();
        return new Permit() {
            @Override
            public long getAdmissionNanos() {
                return admissionNanos;
            }

            @Override
            public void release() {
                if (released.compareAndSet(false, true)) {
                    activeCount.decrementAndGet();
                }
            }
        };
    }

    /** Whether, under overload, a request has queued for so long that its time is better spent on a newer one. */
    boolean shouldShed(long queueNanos, long timeoutNanos) {
        return limit < MAX_LIMIT && queueNanos > timeoutNanos / 2;
    }

    int getLimit() {
        return limit;
    }

    synchronized void recordLatency(long latencyNanos, long timeoutNanos) {
        // A caller with an unattainable deadline must not lower the limit for everyone else.
        long budgetNanos = Math.max(timeoutNanos, ScoreQuery.DEFAULT_TIMEOUT.toNanos());
        double fraction = (double) latencyNanos / budgetNanos;
        window.sampleCount++;
        window.fractionSum += fraction;
        if (fraction > LATE_FRACTION) {
            window.lateCount++;
        } else {
            window.timelyTargetNanos += TARGET_FRACTION * budgetNanos;
        }
        long nowNanos = clock.getAsLong();
        if (nowNanos - window.startNanos >= WINDOW_NANOS && window.sampleCount >= MIN_WINDOW_SAMPLE_COUNT) {
            lateWindowCount = 4 * window.lateCount > window.sampleCount ? lateWindowCount + 1 : 0;
            adjustMinLimit();
            limit = Math.clamp(Math.round(computeLimit(nowNanos)), minLimit, MAX_LIMIT);
            window = new Window(nowNanos);
        }
    }

    // One request per lane keeps the CPUs busy, but a slow link cannot carry that many within the timeout.
    @GuardedBy("this")
    private void adjustMinLimit() {
        if (lateWindowCount >= (minLimit < initialMinLimit ? 1 : PERSISTENT_OVERLOAD_WINDOW_COUNT)) {
            minLimit = Math.max(2, minLimit / 2);
        } else if (window.fractionSum <= TARGET_FRACTION * window.sampleCount) {
            minLimit = Math.min(initialMinLimit, minLimit + 1);
        }
    }

    @GuardedBy("this")
    private double computeLimit(long nowNanos) {
        double meanFraction = window.fractionSum / window.sampleCount;
        if (meanFraction <= TARGET_FRACTION) {
            // Towards the target, but at most doubling, because latency rises steeply near saturation.
            return 1 + limit * Math.min(2, Math.sqrt(TARGET_FRACTION / meanFraction));
        }
        if (limit == MAX_LIMIT && lateWindowCount < OVERLOAD_WINDOW_COUNT) {
            return MAX_LIMIT;
        }
        return window.timelyTargetNanos / (nowNanos - window.startNanos);
    }
}
