package io.trimfan.root.engine;

import io.trimfan.transport.Scheduler;
import org.jspecify.annotations.Nullable;

/** Runs a task at the earliest of the times that it has been given. Only the scheduler's thread accesses it. */
final class EarliestTimer {
    private final Scheduler scheduler;
    private final Runnable task;
    private Scheduler.@Nullable ScheduledTask timer;
    private long dueNanos;

    /** {@code task} must call {@link #cancel} before this timer is used again. */
    EarliestTimer(Scheduler scheduler, Runnable task) {
        this.scheduler = scheduler;
        this.task = task;
    }

    void runWithin(long delayNanos) {
        long newDueNanos = scheduler.getNanoTime() + delayNanos;
        if (timer == null || newDueNanos - dueNanos < 0) {
            cancel();
            dueNanos = newDueNanos;
            timer = scheduler.schedule(delayNanos, task);
        }
    }

    void cancel() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
