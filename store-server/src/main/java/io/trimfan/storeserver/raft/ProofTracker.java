package io.trimfan.storeserver.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.storeserver.state.ShardReplica.Proof;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Turns confirmed commit indices into proofs, once the replica has applied them. Thread-safe. */
public final class ProofTracker {
    /** A minute of polls. An older proof is of no use. */
    private static final int MAX_PENDING_COUNT = 300;

    private final Runnable progressListener;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition proofChanged = lock.newCondition();
    private final Deque<Proof> pendingProofs = new ArrayDeque<>();
    private volatile @Nullable Proof proof;
    private volatile long appliedIndex = -1;
    private volatile long appliedNanos = System.nanoTime();

    ProofTracker(Runnable progressListener) {
        this.progressListener = progressListener;
    }

    /** Records that every entry committed before {@code nanos} is at or below {@code commitIndex}. */
    void recordCommitIndex(long commitIndex, long nanos) {
        updateProof(() -> {
            Proof newest = pendingProofs.isEmpty() ? proof : pendingProofs.getLast();
            if (newest == null || nanos - newest.nanos() > 0) {
                pendingProofs.addLast(new Proof(commitIndex, nanos));
            }
            if (pendingProofs.size() > MAX_PENDING_COUNT) {
                pendingProofs.removeFirst();
            }
        });
    }

    void recordAppliedIndex(long index) {
        updateProof(() -> {
            appliedIndex = index;
            appliedNanos = System.nanoTime();
        });
    }

    private void updateProof(Runnable mutation) {
        boolean changed;
        lock.lock();
        try {
            mutation.run();
            Proof newest = proof;
            while (!pendingProofs.isEmpty() && pendingProofs.getFirst().index() <= appliedIndex) {
                newest = pendingProofs.removeFirst();
            }
            Proof updated = newest == null ? null : new Proof(appliedIndex, newest.nanos());
            changed = !Objects.equals(updated, proof);
            proof = updated;
            proofChanged.signalAll();
        } finally {
            lock.unlock();
        }
        if (changed) {
            progressListener.run();
        }
    }

    public @Nullable Proof findProof() {
        return proof;
    }

    /** Blocks until there is a proof from {@code minNanos} or later, and returns false after {@code timeout}. */
    public boolean awaitProof(long minNanos, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        lock.lock();
        try {
            while (proof == null || proof.nanos() - minNanos < 0) {
                if (!Uninterruptibles.awaitUninterruptibly(
                        proofChanged, Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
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
