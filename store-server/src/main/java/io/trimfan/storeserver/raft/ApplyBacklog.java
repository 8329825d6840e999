package io.trimfan.storeserver.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * The entries that a follower has received and not yet applied. Ratis keeps them in the heap, and a follower that catches up
 * can receive gigabytes ahead of its state machine. Not thread-safe.
 */
final class ApplyBacklog {
    static final long MAX_BYTES = 256 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private record Append(long lastIndex, int byteCount) {}

    private final LongSupplier appliedIndex;
    private final LongSupplier commitIndex;
    private final Deque<Append> appends = new ArrayDeque<>();
    private long byteCount;

    ApplyBacklog(LongSupplier appliedIndex, LongSupplier commitIndex) {
        this.appliedIndex = appliedIndex;
        this.commitIndex = commitIndex;
    }

    /** An append replaces the entries from {@code firstIndex} on. */
    void recordAppend(long firstIndex, long lastIndex, int appendBytes) {
        while (!appends.isEmpty() && appends.getLast().lastIndex >= firstIndex) {
            byteCount -= appends.removeLast().byteCount;
        }
        appends.addLast(new Append(lastIndex, appendBytes));
        byteCount += appendBytes;
    }

    /** Blocks until the follower may take more entries, and returns false after {@code timeout}. */
    boolean awaitCapacity(Duration timeout) {
        long startNanos = System.nanoTime();
        while (isFull()) {
            if (StoreFutures.hasElapsed(startNanos, timeout)) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        return true;
    }

    private boolean isFull() {
        long index = appliedIndex.getAsLong();
        while (!appends.isEmpty() && appends.getFirst().lastIndex <= index) {
            byteCount -= appends.removeFirst().byteCount;
        }
        // Uncommitted entries may need a later one for their commit.
        return byteCount >= MAX_BYTES && index < commitIndex.getAsLong();
    }
}
