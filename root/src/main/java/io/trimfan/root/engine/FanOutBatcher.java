package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Starts a worker's fan-outs in batches. A batch goes to one set of leaves, in one write each, so it costs as many messages as one
 * request. Only the worker's thread accesses it.
 */
final class FanOutBatcher {
    /**
     * The least time between two batches. By default there is none, so a batch has one fan-out: 7,500 microseconds saved at most 8%
     * of the CPU time, and added 2 to 16 ms to the median latency. Set it where messages cost far more than bytes. See
     * journal/leaf-messages.md.
     */
    static final long INTERVAL_NANOS = MICROSECONDS.toNanos(Long.getLong("trimfan.batchIntervalMicros", 0));

    /** A fan-out that is ready to start. */
    interface Member {
        /** Selects the leaves, and returns what sends their frames. Neither throws. */
        Runnable planSends();
    }

    private final Scheduler scheduler;
    private final Connector connector;
    private final RandomGenerator random;
    private final long intervalNanos;
    private final List<Member> members = new ArrayList<>();
    private long nextBatchNanos;
    private long replicaSeed;

    FanOutBatcher(Scheduler scheduler, Connector connector, RandomGenerator random, long intervalNanos) {
        this.scheduler = scheduler;
        this.connector = connector;
        this.random = random;
        this.intervalNanos = intervalNanos;
        nextBatchNanos = scheduler.getNanoTime();
    }

    /** Returns the random part of a request's choice of leaves. Requests that start between the same two batches share it. */
    long drawReplicaSeed() {
        return intervalNanos == 0 ? random.nextLong() : replicaSeed;
    }

    void addMember(Member member) {
        members.add(member);
        if (members.size() == 1) {
            long waitNanos = nextBatchNanos - scheduler.getNanoTime();
            if (waitNanos <= 0) {
                startBatch();
            } else {
                scheduler.schedule(waitNanos, this::startBatch);
            }
        }
    }

    private void startBatch() {
        nextBatchNanos = scheduler.getNanoTime() + intervalNanos;
        replicaSeed = intervalNanos == 0 ? 0 : random.nextLong();
        // All members select before any sends, so that they see the same load and select the same leaves.
        List<Member> batch = List.copyOf(members);
        members.clear();
        List<Runnable> sends = batch.stream().map(Member::planSends).toList();
        connector.deferWrites(() -> sends.subList(0, sends.size() - 1).forEach(Runnable::run), sends.getLast());
    }
}
