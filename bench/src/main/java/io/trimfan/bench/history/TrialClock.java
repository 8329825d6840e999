package io.trimfan.bench.history;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** The schedule that the tasks of one trial share. Seconds count from the end of the warm-up. Thread-safe. */
public final class TrialClock {
    private final double origin;
    private final double durationSeconds;
    private final CountDownLatch endedEarly = new CountDownLatch(1);

    /** {@code origin} is the {@link BenchClock} time at which the warm-up ends. */
    public TrialClock(double origin, double durationSeconds) {
        this.origin = origin;
        this.durationSeconds = durationSeconds;
    }

    public double getOrigin() {
        return origin;
    }

    /** Returns the planned duration. */
    public double getDurationSeconds() {
        return durationSeconds;
    }

    public boolean isRunning() {
        return endedEarly.getCount() > 0 && BenchClock.getSeconds() < origin + durationSeconds;
    }

    /** Sleeps until {@code second}. Returns false as soon as it is known that the trial does not include it. */
    public boolean waitForSecond(double second) {
        Duration remaining = Duration.ofNanos((long) ((origin + second - BenchClock.getSeconds()) * 1e9));
        return second <= durationSeconds && !Uninterruptibles.awaitUninterruptibly(endedEarly, remaining);
    }

    public void endEarly() {
        endedEarly.countDown();
    }
}
