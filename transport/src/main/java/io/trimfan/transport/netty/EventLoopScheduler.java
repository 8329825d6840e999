package io.trimfan.transport.netty;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.trimfan.transport.Scheduler;
import java.util.concurrent.Future;

/** A Netty event loop as a {@link Scheduler}. */
public record EventLoopScheduler(EventLoop eventLoop) implements Scheduler {
    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    @Override
    public ScheduledTask schedule(long delayNanos, Runnable task) {
        return new TaskAfterPoll(eventLoop, delayNanos, task);
    }

    /** When due, schedules itself once more without delay, which makes the loop poll its sockets in between. */
    private static final class TaskAfterPoll implements ScheduledTask {
        private Future<?> future;

        TaskAfterPoll(EventLoop eventLoop, long delayNanos, Runnable task) {
            Runnable reschedule = () -> future = eventLoop.schedule(task, 0, NANOSECONDS);
            future = eventLoop.schedule(reschedule, delayNanos, NANOSECONDS);
        }

        @Override
        public void cancel() {
            future.cancel(false);
        }
    }
}
