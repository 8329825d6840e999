package io.trimfan.microbench.store;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.trimfan.transport.Scheduler;

/** Simulated time, which starts at 0. */
final class SimulatedScheduler implements Scheduler {
    private final ListMultimap<Long, Runnable> tasksByNanos =
            MultimapBuilder.treeKeys().linkedListValues().build();
    private long nowNanos;

    void advanceTo(long nanos) {
        while (!tasksByNanos.isEmpty() && tasksByNanos.keySet().iterator().next() <= nanos) {
            nowNanos = tasksByNanos.keySet().iterator().next();
            tasksByNanos.removeAll(nowNanos).forEach(Runnable::run);
        }
        nowNanos = nanos;
    }

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public ScheduledTask schedule(long delayNanos, Runnable task) {
        long dueNanos = nowNanos + delayNanos;
        tasksByNanos.put(dueNanos, task);
        return () -> tasksByNanos.remove(dueNanos, task);
    }
}
