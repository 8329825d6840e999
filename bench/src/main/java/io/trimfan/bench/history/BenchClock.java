package io.trimfan.bench.history;

import java.time.Instant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;

/** Unix time in seconds that never steps, because it reads the wall clock only once per process. */
public final class BenchClock {
    @SuppressWarnings("TimeInStaticInitializer") // The offset between the two clocks is the same at any time.
    private static final double OFFSET_SECONDS = toSeconds(Instant.now()) - System.nanoTime() / 1e9;

    private BenchClock() {}

    public static double getSeconds() {
        return OFFSET_SECONDS + System.nanoTime() / 1e9;
    }

    /** Sleeps until {@link #getSeconds} reaches {@code seconds}. Throws {@link CancellationException} on interrupt. */
    public static void sleepUntil(double seconds) {
        do {
            if (Thread.currentThread().isInterrupted()) {
                throw new CancellationException("the benchmark was interrupted");
            }
            LockSupport.parkNanos((long) ((seconds - getSeconds()) * 1e9));
        } while (getSeconds() < seconds);
    }

    public static void sleepFor(double durationSeconds) {
        sleepUntil(getSeconds() + durationSeconds);
    }

    public static double toSeconds(Instant time) {
        return time.getEpochSecond() + time.getNano() / 1e9;
    }
}
