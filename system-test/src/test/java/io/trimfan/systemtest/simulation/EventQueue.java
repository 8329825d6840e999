package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Simulated time. Events with equal times run in the order of their scheduling. */
final class EventQueue {
    private record Event(long nanos, long sequenceNumber, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequenceNumber));
    private long nowNanos;
    private long eventCount;

    long getNanoTime() {
        return nowNanos;
    }

    void scheduleAt(long nanos, Runnable action) {
        events.add(new Event(Math.max(nanos, nowNanos), eventCount++, action));
    }

    void scheduleAfterMillis(long delayMillis, Runnable action) {
        scheduleAt(nowNanos + MILLISECONDS.toNanos(delayMillis), action);
    }

    void advanceMillis(long millis) {
        long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
        while (!events.isEmpty() && events.peek().nanos <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos;
            event.action.run();
        }
        nowNanos = endNanos;
    }
}
