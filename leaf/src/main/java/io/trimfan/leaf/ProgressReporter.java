package io.trimfan.leaf;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.transport.Link;
import io.trimfan.transport.Message;
import io.trimfan.transport.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends {@link Message.Progress} on all connections of one serving thread while a long frame keeps it from answering any of them.
 * Only that thread accesses it. See journal/bugs/k70-failover-from-busy-leaf.md.
 */
final class ProgressReporter implements Runnable {
    /** A root suspects a leaf after a silence of 40 ms, or half of the timeout if that is less. */
    static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(12);

    private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final int TIMEOUT_DIVISOR = 6;

    private final Scheduler scheduler;
    private final Set<Link> links = new LinkedHashSet<>();
    private long intervalNanos;
    private long latestNanos;

    ProgressReporter(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void addLink(Link link) {
        links.add(link);
    }

    void removeLink(Link link) {
        links.remove(link);
    }

    void startFrame(int timeoutMicros, long nowNanos) {
        intervalNanos = Math.clamp(
                MICROSECONDS.toNanos(timeoutMicros) / TIMEOUT_DIVISOR, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
        latestNanos = nowNanos;
    }

    /** Reports progress on the current frame, if the interval has passed. */
    @Override
    public void run() {
        if (scheduler.getNanoTime() - latestNanos >= intervalNanos) {
            for (Link link : List.copyOf(links)) {
                link.send(new Message.Progress());
                link.flush();
            }
            latestNanos = scheduler.getNanoTime();
        }
    }
}
