package io.trimfan.root.status;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.trace.RequestTiming;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/** Counts the outcomes of a root's client calls in a sliding window of one-second buckets. Thread-safe. */
public final class TrafficWindow {
    /** The window has this many whole seconds, and the current one. */
    static final int WINDOW_SECONDS = 10;

    private static final long NANOS_PER_SECOND = SECONDS.toNanos(1);

    private record Bucket(long second, TrafficCounts counts) {}

    private final LongSupplier clock;
    private final long startNanos;

    @GuardedBy("this")
    private final Deque<Bucket> buckets = new ArrayDeque<>();

    public TrafficWindow(LongSupplier clock) {
        this.clock = clock;
        startNanos = clock.getAsLong();
    }

    public synchronized void recordResponse(ScoreResult result, long latencyNanos, boolean late) {
        advanceWindow().addResponse(result, latencyNanos, late);
    }

    public synchronized void recordStages(RequestTiming timing) {
        advanceWindow().addStages(timing);
    }

    public synchronized void recordFailure(String method, String code) {
        advanceWindow().addFailure(method, code);
    }

    public RecentTraffic summarizeTraffic() {
        TrafficCounts sum = new TrafficCounts();
        Bucket[] bucketsInWindow;
        synchronized (this) {
            sum.addAll(advanceWindow());
            bucketsInWindow = buckets.toArray(Bucket[]::new);
        }
        // Only the last bucket still changes, so calls do not wait for the sum of the others.
        for (int index = 0; index < bucketsInWindow.length - 1; index++) {
            sum.addAll(bucketsInWindow[index].counts());
        }
        long firstSecond = Math.max(0, bucketsInWindow[bucketsInWindow.length - 1].second() - WINDOW_SECONDS);
        return sum.toTraffic((double) (clock.getAsLong() - startNanos) / NANOS_PER_SECOND - firstSecond);
    }

    /** Drops the buckets that have left the window, and returns the counts of the current second. */
    @GuardedBy("this")
    private TrafficCounts advanceWindow() {
        long second = (clock.getAsLong() - startNanos) / NANOS_PER_SECOND;
        if (buckets.isEmpty() || buckets.getLast().second() != second) {
            buckets.removeIf(bucket -> bucket.second() < second - WINDOW_SECONDS);
            buckets.addLast(new Bucket(second, new TrafficCounts()));
        }
        return buckets.getLast().counts();
    }
}
