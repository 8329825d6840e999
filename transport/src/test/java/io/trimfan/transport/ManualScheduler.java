package io.trimfan.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A clock that starts at 0, and runs the due tasks when a test advances it. */
public final class ManualScheduler implements Scheduler {
    private record Task(long nanos, Runnable action) {}

    private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::nanos));
    private long nowNanos;

    public void advanceToMillis(long millis) {
        while (!tasks.isEmpty() && tasks.element().nanos <= MILLISECONDS.toNanos(millis)) {
            Task task = tasks.remove();
            nowNanos = task.nanos;
            task.action.run();
        }
        nowNanos = MILLISECONDS.toNanos(millis);
    }

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public void execute(Runnable action) {
        schedule(0, action);
    }

    @Override
    public ScheduledTask schedule(long delayNanos, Runnable action) {
        Task task = new Task(nowNanos + delayNanos, action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }
}
