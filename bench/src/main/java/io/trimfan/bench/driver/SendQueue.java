package io.trimfan.bench.driver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gives an event loop a few new requests at a time, so that it polls its sockets in between. Thread-safe.
 *
 * <p>An event loop runs queued tasks for up to a second without polling. A driver that is behind its schedule would then neither
 * finish its uploads nor read its responses, and report its own delay as the root's. See journal/admission.md.
 */
final class SendQueue implements Executor {
    /** With one, each request needs a write of its own, and a driver that was short of CPU sent a third as many. */
    static final int MAX_SENDS_PER_POLL = 32;

    private final EventExecutor eventLoop;
    private final Queue<Runnable> sends = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedCount = new AtomicInteger();

    SendQueue(EventExecutor eventLoop) {
        this.eventLoop = eventLoop;
    }

    @Override
    public void execute(Runnable send) {
        sends.add(send);
        if (unfinishedCount.getAndIncrement() == 0) {
            eventLoop.execute(this::runNextBatch);
        }
    }

    private void runNextBatch() {
        int batchSize = Math.min(unfinishedCount.get(), MAX_SENDS_PER_POLL);
        int startedCount = 0;
        try {
            while (startedCount < batchSize) {
                startedCount++;
                sends.remove().run();
            }
        } finally {
            if (unfinishedCount.addAndGet(-startedCount) > 0) {
                // A scheduled task runs after the next poll, but would hide an exception.
                var _ = eventLoop.schedule(() -> eventLoop.execute(this::runNextBatch), 0, NANOSECONDS);
            }
        }
    }
}
