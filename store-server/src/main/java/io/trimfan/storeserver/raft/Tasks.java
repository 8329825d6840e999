package io.trimfan.storeserver.raft;

import com.google.common.util.concurrent.RateLimiter;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of blocking calls. Each caller bounds its own number of tasks. */
final class Tasks {
    static final Executor EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("store-task-", 0).daemon().factory());

    private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);

    private Tasks() {}

    /** Returns an executor for a task that is retried periodically. It drops a task while the previous one runs. */
    static Executor createSingleFlight(String description) {
        Semaphore permit = new Semaphore(1);
        RateLimiter warningLimiter = RateLimiter.create(0.1);
        return task -> {
            if (permit.tryAcquire()) {
                EXECUTOR.execute(() -> {
                    try {
                        task.run();
                    } catch (RuntimeException e) {
                        if (warningLimiter.tryAcquire()) {
                            LOG.warn("Cannot {}: {}", description, e.getMessage());
                        }
                    } finally {
                        permit.release();
                    }
                });
            }
        };
    }
}
