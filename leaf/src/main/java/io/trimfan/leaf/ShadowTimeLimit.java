package io.trimfan.leaf;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/** The progress listener of a shadow frame. It interrupts the scorer while the users' calls behind the frame can still be answered. */
public final class ShadowTimeLimit implements Runnable {
    /** A frame that has waited long is still scored if that is quick. */
    private static final long MIN_LIMIT_NANOS = MILLISECONDS.toNanos(2);

    /** Unwinds the scorer. */
    static final class ExceededException extends RuntimeException {
        private ExceededException() {
            super(null, null, false, false);
        }
    }

    private final Runnable reporter;
    private final LongSupplier clock;
    private final long endNanos;

    ShadowTimeLimit(Runnable reporter, LongSupplier clock, long endNanos) {
        this.reporter = reporter;
        this.clock = clock;
        this.endNanos = endNanos;
    }

    /** The limit includes the frame's wait of {@code delayNanos}, so the shadow frames of several roots do not add up. */
    public static long computeLimitNanos(int timeoutMicros, long delayNanos) {
        return Math.max(MIN_LIMIT_NANOS, MICROSECONDS.toNanos(timeoutMicros) / 2 - delayNanos);
    }

    @Override
    public void run() {
        if (clock.getAsLong() - endNanos > 0) {
            throw new ExceededException();
        }
        reporter.run();
    }
}
