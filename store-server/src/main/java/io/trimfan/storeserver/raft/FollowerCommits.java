package io.trimfan.storeserver.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** The highest commit index that each follower has reported to this node. Thread-safe. */
final class FollowerCommits {
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition indexChanged = lock.newCondition();
    private final Map<Integer, Long> indexesByNodeId = new HashMap<>();

    void recordCommitIndex(int nodeId, long commitIndex) {
        lock.lock();
        try {
            indexesByNodeId.merge(nodeId, commitIndex, Math::max);
            indexChanged.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /**
     * Blocks until a majority of each of {@code voterSets} knows that {@code index} is committed, as {@code leaderId} does.
     * Returns false after {@code timeout}.
     */
    boolean awaitMajority(long index, int leaderId, List<Set<Integer>> voterSets, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        lock.lock();
        try {
            while (!PollRound.hasMajority(
                    voterSets, nodeId -> nodeId == leaderId || indexesByNodeId.getOrDefault(nodeId, -1L) >= index)) {
                if (!Uninterruptibles.awaitUninterruptibly(
                        indexChanged, Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
                    return false;
                }
            }
            return true;
        } finally {
            lock.unlock();
        }
    }
}
