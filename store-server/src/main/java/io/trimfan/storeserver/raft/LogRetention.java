package io.trimfan.storeserver.raft;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * What a leader keeps for the members that are behind, so that each needs at most one snapshot. journal/store-catch-up.md has
 * the reasons for the limits.
 *
 * @param maxPurgeIndex the last entry that no such member needs
 * @param pinsSnapshot whether one is receiving the latest snapshot, whose transfer a new one would restart
 */
record LogRetention(long maxPurgeIndex, boolean pinsSnapshot) {
    /** Covers the log since the snapshot, and the writes while a member verifies and loads it. */
    static final long BASE_BYTES = 1L << 30;

    /** Ratis keeps each entry's position in the heap. */
    static final long MAX_ENTRY_COUNT = 1_000_000;

    static final Duration BASE_TIMEOUT = Duration.ofSeconds(5);

    /** A low estimate of the rate at which a snapshot is sent, or synced and verified. */
    private static final long SNAPSHOT_BYTES_PER_SECOND = 25 << 20;

    /**
     * A member as the leader sees it.
     *
     * @param snapshotIndex the index of the snapshot that it is receiving, or null
     * @param silence the time since its last response
     */
    record Member(long nextIndex, @Nullable Long snapshotIndex, Duration silence) {}

    /**
     * A link that is faster than the writes carries the snapshot before the log has grown by its size. A member that lacks much
     * more than that cannot catch up, or does so sooner from a new snapshot.
     *
     * @param segmentBytesByFirstIndex the files of the log
     * @param snapshotBytes the size of the latest snapshot
     */
    static LogRetention compute(
            Collection<Member> members, NavigableMap<Long, Long> segmentBytesByFirstIndex, long snapshotBytes) {
        long minIndex = findMinRetainableIndex(segmentBytesByFirstIndex, BASE_BYTES + snapshotBytes * 3 / 2);
        // Waiting for as long as a new snapshot would take lets a member of a large shard restart without one.
        Duration timeout = BASE_TIMEOUT.plus(estimateSnapshotTime(snapshotBytes));
        long maxPurgeIndex = Long.MAX_VALUE;
        boolean pinsSnapshot = false;
        for (Member member : members) {
            long nextIndex = member.snapshotIndex == null ? member.nextIndex : member.snapshotIndex + 1;
            if (nextIndex >= minIndex && member.silence.compareTo(timeout) < 0) {
                // An append names the term of the entry before its first.
                maxPurgeIndex = Math.min(maxPurgeIndex, nextIndex - 2);
                pinsSnapshot |= member.snapshotIndex != null;
            }
        }
        return new LogRetention(maxPurgeIndex, pinsSnapshot);
    }

    static Duration estimateSnapshotTime(long snapshotBytes) {
        return Duration.ofSeconds(snapshotBytes / SNAPSHOT_BYTES_PER_SECOND);
    }

    /** Returns the first index of the longest suffix of the log within {@code maxBytes} and {@link #MAX_ENTRY_COUNT}. */
    private static long findMinRetainableIndex(NavigableMap<Long, Long> segmentBytesByFirstIndex, long maxBytes) {
        long minIndex = Long.MAX_VALUE;
        long byteCount = 0;
        for (Map.Entry<Long, Long> segment :
                segmentBytesByFirstIndex.descendingMap().entrySet()) {
            byteCount += segment.getValue();
            if (byteCount > maxBytes || segmentBytesByFirstIndex.lastKey() - segment.getKey() > MAX_ENTRY_COUNT) {
                break;
            }
            minIndex = segment.getKey();
        }
        return minIndex;
    }
}
