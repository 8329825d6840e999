package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Fetches changed rows in the background, each after a delay in which its further changes cost nothing. So a row gets at
 * most 2.5 revisions per second, each of which has to be sent to every leaf. A row that finds the queue full becomes a
 * miss. Thread-safe.
 */
final class RefreshQueue {
    /** Leaves time for the fetch within {@link CacheEntry#MAX_CHANGED_AGE_NANOS}, after a proof that is 0.7 s old. */
    static final long DELAY_NANOS = MILLISECONDS.toNanos(400);

    /** Short, because the fetches of requests queue behind a batch. */
    private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

    private record Item(long id, long dueNanos) {}

    private final Scheduler scheduler;
    private final Function<long[], CompletableFuture<?>> fetcher;
    private final int capacity;
    private final Set<Long> queuedIds = ConcurrentHashMap.newKeySet();
    private final AtomicInteger inFlightCount = new AtomicInteger();

    @GuardedBy("this")
    private final Queue<Item> items = new ArrayDeque<>();

    /** At most {@code capacity} rows wait, and half as many are in flight. */
    RefreshQueue(Scheduler scheduler, int capacity, Function<long[], CompletableFuture<?>> fetcher) {
        this.scheduler = scheduler;
        this.capacity = capacity;
        this.fetcher = fetcher;
    }

    /** Adds a row that a request has just used. */
    void addUsedRow(long id) {
        if (!queuedIds.contains(id)) {
            addRow(id, capacity);
        }
    }

    /** Adds rows that will probably be used. They get half of the queue, so that a backfill cannot delay hot rows. */
    void addPopularRows(long[] ids) {
        for (long id : ids) {
            addRow(id, capacity / 2);
        }
    }

    private synchronized void addRow(long id, int sizeLimit) {
        if (items.size() < sizeLimit && queuedIds.add(id)) {
            items.add(new Item(id, scheduler.getNanoTime() + DELAY_NANOS));
            if (items.size() == 1) {
                scheduler.execute(() -> scheduler.schedule(DELAY_NANOS, this::fetchDueRows));
            }
        }
    }

    private void fetchDueRows() {
        long[] ids = removeDueIds();
        if (ids.length > 0) {
            inFlightCount.addAndGet(ids.length);
            var _ = fetcher.apply(ids).whenComplete((_, _) -> inFlightCount.addAndGet(-ids.length));
        }
        LongStream.of(ids).forEach(queuedIds::remove);
    }

    private synchronized long[] removeDueIds() {
        long nowNanos = scheduler.getNanoTime();
        LongStream.Builder ids = LongStream.builder();
        int maxCount = Math.min(capacity / 8, capacity / 2 - inFlightCount.get());
        for (int count = 0; count < maxCount && !items.isEmpty() && nowNanos - items.element().dueNanos >= 0; count++) {
            ids.add(items.remove().id);
        }
        if (!items.isEmpty()) {
            scheduler.schedule(BATCH_INTERVAL_NANOS, this::fetchDueRows);
        }
        return ids.build().toArray();
    }
}
