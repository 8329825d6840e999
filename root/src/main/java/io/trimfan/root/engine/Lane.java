package io.trimfan.root.engine;

import io.trimfan.core.snapshot.Projector;
import io.trimfan.reuse.root.ReuseEncoder;
import io.trimfan.root.replica.ConnectionPool;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * One thread with its own leaf connections and scratch memory. A request stays on its lane from the fetch to the
 * result, so the request path takes no locks.
 *
 * @param load the only part that other threads access
 */
record Lane(
        Scheduler scheduler,
        Connector connector,
        ConnectionPool connections,
        Projector projector,
        ReuseEncoder reuseEncoder,
        RandomGenerator random,
        FanOutBatcher batcher,
        LaneLoad load) {
    /** Runs {@code step} on the lane, once: when {@code future} is done, or after {@code maxWaitNanos}. In the second case, {@code lateness} first receives how late the timer was. */
    void runWhenDone(CompletableFuture<?> future, long maxWaitNanos, LongConsumer lateness, Runnable step) {
        if (future.isDone()) {
            step.run();
            return;
        }
        AtomicBoolean started = new AtomicBoolean();
        Runnable runOnce = () -> {
            if (!started.getAndSet(true)) {
                step.run();
            }
        };
        long dueNanos = scheduler.getNanoTime() + maxWaitNanos;
        Scheduler.ScheduledTask timeout = scheduler.schedule(maxWaitNanos, () -> {
            lateness.accept(scheduler.getNanoTime() - dueNanos);
            runOnce.run();
        });
        var _ = future.whenCompleteAsync(
                (_, _) -> {
                    timeout.cancel();
                    runOnce.run();
                },
                scheduler);
    }
}
