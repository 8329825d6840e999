package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the seconds in which a root has called any leaf. Savings age by this clock, so that an idle root keeps them: it would otherwise
 * answer returning traffic with plain frames to all leaves at once. Thread-safe.
 */
final class TrafficClock {
    private final AtomicLong second = new AtomicLong();
    private final AtomicLong latestCallSecond = new AtomicLong();
    private final long startNanos;

    TrafficClock(long startNanos) {
        this.startNanos = startNanos;
    }

    void recordCall(long nowNanos) {
        long callSecond = NANOSECONDS.toSeconds(nowNanos - startNanos);
        long previousSecond = latestCallSecond.get();
        if (callSecond > previousSecond && latestCallSecond.compareAndSet(previousSecond, callSecond)) {
            second.incrementAndGet();
        }
    }

    long getSecond() {
        return second.get();
    }
}
