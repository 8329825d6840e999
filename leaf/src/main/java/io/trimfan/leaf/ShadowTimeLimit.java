package io.trimfan.leaf;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.LowQuantile;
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

    /** Returns an estimator for the short timeouts of users' frames, in microseconds. It starts at that of the default deadline. */
    public static LowQuantile createUserTimeouts() {
        return new LowQuantile((double) MILLISECONDS.toMicros(100));
    }

    /**
     * The frames behind a shadow frame may have shorter timeouts than its own, but a few very short ones must not fail a healthy
     * canary. The limit includes the frame's wait of {@code delayNanos}, so the shadow frames of several roots do not add up.
     */
    public static long computeLimitNanos(int timeoutMicros, LowQuantile userTimeouts, long delayNanos) {
        long shortTimeoutMicros = Math.min(timeoutMicros, (long) userTimeouts.getEstimate());
        return Math.max(MIN_LIMIT_NANOS, MICROSECONDS.toNanos(shortTimeoutMicros) / 2 - delayNanos);
    }

    @Override
    public void run() {
        if (clock.getAsLong() - endNanos > 0) {
            throw new ExceededException();
        }
        reporter.run();
    }
}
