package io.trimfan.store.valkey;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits the rows that one server has been asked for and has not sent, and tells a busy server from a silent one. A
 * server runs commands about eight times faster than it sends their replies, so without a limit it spends a backlog on
 * growing its output buffer. See journal/store-overload.md. Thread-safe.
 */
final class ReadWindow {
    /** Allows 680,000 rows per second at a round trip of 3 ms. A larger read is sent alone. */
    static final int MAX_ROW_COUNT = 2048;

    private record Waiter(int rowCount, CompletableFuture<Boolean> admission) {}

    @GuardedBy("this")
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    @GuardedBy("this")
    private int pendingRowCount;

    private volatile long replyNanos = System.nanoTime();

    /** Starts {@code read} after those submitted earlier, once it fits. */
    CompletableFuture<Void> submitRead(int rowCount, Supplier<CompletableFuture<Void>> read) {
        Waiter waiter = new Waiter(rowCount, new CompletableFuture<>());
        CompletableFuture<Void> result = waiter.admission.thenCompose(_ -> read.get());
        synchronized (this) {
            waiters.add(waiter);
        }
        admitReads(0);
        return result.whenComplete((_, failure) -> {
            if (failure == null) {
                replyNanos = System.nanoTime();
                admitReads(rowCount);
            } else {
                // The next reads may fail at once too, and must not nest.
                Thread.startVirtualThread(() -> admitReads(rowCount));
            }
        });
    }

    boolean hasAnsweredWithin(Duration duration) {
        return System.nanoTime() - replyNanos < duration.toNanos();
    }

    private void admitReads(int releasedRowCount) {
        List<Waiter> admitted = new ArrayList<>();
        synchronized (this) {
            pendingRowCount -= releasedRowCount;
            while (!waiters.isEmpty()
                    && (pendingRowCount == 0 || pendingRowCount + waiters.element().rowCount <= MAX_ROW_COUNT)) {
                pendingRowCount += waiters.element().rowCount;
                admitted.add(waiters.remove());
            }
        }
        admitted.forEach(waiter -> waiter.admission.complete(true));
    }
}
