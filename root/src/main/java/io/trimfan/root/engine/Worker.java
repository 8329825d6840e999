package io.trimfan.root.engine;

import io.trimfan.core.snapshot.Projector;
import io.trimfan.resident.payload.ResidentEncoder;
import io.trimfan.root.admission.RequestPermit;
import io.trimfan.root.replica.ConnectionPool;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * One thread with its own leaf connections and scratch memory. A request is on one worker at a
 * time, so the request path takes no locks.
 *
 * @param load the only part that other threads access
 */
record Worker(
        Scheduler scheduler,
        Connector connector,
        ConnectionPool connections,
        Projector projector,
        ResidentEncoder residentEncoder,
        RandomGenerator random,
        FanOutBatcher batcher,
        StepQueue steps,
        WorkerLoad load) {
    /** Runs {@code step} once, when {@code future} is done or after {@code maxWaitNanos}. See {@link StepQueue}. */
    void runWhenDone(
            CompletableFuture<?> future,
            long maxWaitNanos,
            long responseDueNanos,
            RequestPermit permit,
            Runnable step) {
        if (future.isDone()) {
            step.run();
            return;
        }
        AtomicBoolean isReady = new AtomicBoolean();
        Runnable enqueueOnce = () -> {
            if (!isReady.getAndSet(true)) {
                permit.setWaiting(true);
                scheduler.execute(() -> steps.addContinuation(responseDueNanos, step));
            }
        };
        Scheduler.ScheduledTask timeout = scheduler.schedule(maxWaitNanos, enqueueOnce);
        var _ = future.whenComplete((_, _) -> {
            enqueueOnce.run();
            scheduler.execute(timeout::cancel);
        });
    }
}
