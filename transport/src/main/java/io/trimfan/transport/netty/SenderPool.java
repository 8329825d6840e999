package io.trimfan.transport.netty;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Threads that shorten a fan-out by making its socket writes on idle cores. Thread-safe. */
public final class SenderPool implements AutoCloseable {
    /** A worker builds payloads about as fast as this many threads write them. */
    private static final int MAX_THREAD_COUNT = 4;
    /** More simultaneous fan-outs mean that cores are scarce, and a worker would wait for a descheduled sender. */
    private static final int WORKERS_PER_ASSISTED_BATCH = 4;

    private final ExecutorService threads;
    private final int maxAssistedBatchCount;
    private final AtomicInteger openBatchCount = new AtomicInteger();

    public SenderPool(int workerCount) {
        threads = Executors.newFixedThreadPool(
                Math.clamp(workerCount / 2, 1, MAX_THREAD_COUNT),
                Thread.ofPlatform().name("sender-", 0).daemon().factory());
        maxAssistedBatchCount = workerCount / WORKERS_PER_ASSISTED_BATCH;
    }

    void onBatchOpened() {
        openBatchCount.incrementAndGet();
    }

    void onBatchClosed() {
        openBatchCount.decrementAndGet();
    }

    /** Runs {@code write} on a sender thread or, under load, on the caller's. */
    void startWrite(DirectWrite write) {
        if (openBatchCount.get() <= maxAssistedBatchCount) {
            threads.execute(write);
        } else {
            write.run();
        }
    }

    @Override
    public void close() {
        threads.close();
    }
}
