package io.trimfan.storeserver.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.storeserver.state.ShardReplica.ReadIndex;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Turns confirmed commit indices into read indexes, once the replica has applied them. Thread-safe. */
public final class ReadIndexTracker {
    /** A minute of polls. An older read index is of no use. */
    private static final int MAX_PENDING_COUNT = 300;

    private final Runnable progressListener;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition readIndexChanged = lock.newCondition();
    private final Deque<ReadIndex> pendingReadIndexes = new ArrayDeque<>();
    private volatile @Nullable ReadIndex readIndex;
    private volatile long appliedIndex = -1;
    private volatile long appliedNanos = System.nanoTime();

    ReadIndexTracker(Runnable progressListener) {
        this.progressListener = progressListener;
    }

    /** Records that every entry committed before {@code nanos} is at or below {@code commitIndex}. */
    void recordCommitIndex(long commitIndex, long nanos) {
        updateReadIndex(() -> {
            ReadIndex newest = pendingReadIndexes.isEmpty() ? readIndex : pendingReadIndexes.getLast();
            if (newest == null || nanos - newest.nanos() > 0) {
                pendingReadIndexes.addLast(new ReadIndex(commitIndex, nanos));
            }
            if (pendingReadIndexes.size() > MAX_PENDING_COUNT) {
                pendingReadIndexes.removeFirst();
            }
        });
    }

    void recordAppliedIndex(long index) {
        updateReadIndex(() -> {
            appliedIndex = index;
            appliedNanos = System.nanoTime();
        });
    }

    private void updateReadIndex(Runnable mutation) {
        boolean changed;
        lock.lock();
        try {
            mutation.run();
            ReadIndex newest = readIndex;
            while (!pendingReadIndexes.isEmpty()
                    && pendingReadIndexes.getFirst().index() <= appliedIndex) {
                newest = pendingReadIndexes.removeFirst();
            }
            ReadIndex updated = newest == null ? null : new ReadIndex(appliedIndex, newest.nanos());
            changed = !Objects.equals(updated, readIndex);
            readIndex = updated;
            readIndexChanged.signalAll();
        } finally {
            lock.unlock();
        }
        if (changed) {
            progressListener.run();
        }
    }

    public @Nullable ReadIndex findReadIndex() {
        return readIndex;
    }

    /** Blocks until there is a read index from {@code minNanos} or later, and returns false after {@code timeout}. */
    public boolean awaitReadIndex(long minNanos, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        lock.lock();
        try {
            while (readIndex == null || readIndex.nanos() - minNanos < 0) {
                if (!Uninterruptibles.awaitUninterruptibly(
                        readIndexChanged, Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
                    return false;
                }
            }
            return true;
        } finally {
            lock.unlock();
        }
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    Duration getTimeSinceApply() {
        return Duration.ofNanos(System.nanoTime() - appliedNanos);
    }
}
