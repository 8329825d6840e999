package io.trimfan.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Moves a server's links from its busiest thread to its least busy one. A root sends nearly everything over one of its connections,
 * so equal numbers of links are not equal loads. See journal/request-batches.md.
 *
 * @param <T> the type of the threads
 */
final class LinkBalancer<T> {
    static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** Below this share of its time, a thread has no queue worth a move. */
    private static final double MIN_LOAD = 0.2;

    /** A move must lower the busiest thread's load by this share, which is above the noise. */
    private static final double MIN_GAIN = 0.06;

    private static final double SAMPLE_WEIGHT = 0.25;

    /** A link that can be moved. Thread-safe. */
    interface Member<T> {
        T getThread();

        /** Returns the total time that its threads have spent on its messages. */
        long getBusyNanos();

        void moveToThread(T thread);
    }

    /** Only the thread of {@link #balanceLoads} accesses it. */
    private static final class Usage {
        long busyNanos;
        double load;
    }

    private final List<T> threads;
    private final Map<Member<T>, Usage> usages = new ConcurrentHashMap<>();

    LinkBalancer(List<T> threads) {
        this.threads = threads;
    }

    void start(ScheduledExecutorService executor) {
        var _ = executor.scheduleWithFixedDelay(this::balanceLoads, INTERVAL_NANOS, INTERVAL_NANOS, NANOSECONDS);
    }

    /** Thread-safe. */
    void addMember(Member<T> member) {
        usages.put(member, new Usage());
    }

    /** Thread-safe. */
    void removeMember(Member<T> member) {
        usages.remove(member);
    }

    /** Moves at most one link. Call once per interval. */
    void balanceLoads() {
        Map<T, Double> loads = new HashMap<>();
        usages.forEach((member, usage) -> {
            long busyNanos = member.getBusyNanos();
            usage.load += SAMPLE_WEIGHT * ((double) (busyNanos - usage.busyNanos) / INTERVAL_NANOS - usage.load);
            usage.busyNanos = busyNanos;
            loads.merge(member.getThread(), usage.load, Double::sum);
        });
        Comparator<T> byLoad = Comparator.comparingDouble(thread -> loads.getOrDefault(thread, 0.0));
        T source = Collections.max(threads, byLoad);
        T target = Collections.min(threads, byLoad);
        double sourceLoad = loads.getOrDefault(source, 0.0);
        double difference = sourceLoad - loads.getOrDefault(target, 0.0);
        Member<T> best = null;
        double bestGain = MIN_GAIN * sourceLoad;
        for (Map.Entry<Member<T>, Usage> entry : usages.entrySet()) {
            double gain = Math.min(entry.getValue().load, difference - entry.getValue().load);
            if (gain > bestGain && entry.getKey().getThread().equals(source)) {
                best = entry.getKey();
                bestGain = gain;
            }
        }
        if (best != null && sourceLoad >= MIN_LOAD) {
            best.moveToThread(target);
        }
    }
}
