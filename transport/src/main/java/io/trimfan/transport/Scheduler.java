package io.trimfan.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.Executor;

/** One thread and its monotonic clock. State machines take time only from here, so a simulation can drive them. */
public interface Scheduler extends Executor {
    long getNanoTime();

    /**
     * Runs {@code task} after the delay, and after the messages that had arrived by then, so that a busy thread does not
     * mistake its own delay for a peer's.
     */
    @CanIgnoreReturnValue
    ScheduledTask schedule(long delayNanos, Runnable task);

    /** A task that has yet to run. */
    interface ScheduledTask {
        /** Call only on the scheduler's thread. */
        void cancel();
    }
}
