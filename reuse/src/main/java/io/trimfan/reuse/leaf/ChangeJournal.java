package io.trimfan.reuse.leaf;

import io.trimfan.reuse.CacheReport;

/**
 * The latest insertions and evictions of one signature's rows. Each root remembers how far it has read, so a leaf keeps no
 * state per root. Not thread-safe.
 */
final class ChangeJournal {
    /** A root that is further behind catches up over several answers. */
    private static final int MAX_REPORT_LENGTH = 4_096;

    private final long[] changes;
    private final long firstPosition;
    private long endPosition;

    /** With a random {@code firstPosition}, a position in an earlier journal is out of this one's range. */
    ChangeJournal(int capacity, long firstPosition) {
        changes = new long[Integer.highestOneBit(capacity)];
        this.firstPosition = firstPosition;
        endPosition = firstPosition;
    }

    void recordInsertion(long hash) {
        changes[getIndex(endPosition++)] = hash;
    }

    void recordEviction(long hash) {
        changes[getIndex(endPosition++)] = ~hash;
    }

    /** Reports the changes from {@code position}, or none and the end if the journal does not have that position. */
    CacheReport createReport(long position, int duplicateRowCount, boolean storedAllRows) {
        boolean available =
                position >= Math.max(firstPosition, endPosition - changes.length) && position <= endPosition;
        long start = available ? position : endPosition;
        long[] reported = new long[(int) Math.min(endPosition - start, MAX_REPORT_LENGTH)];
        for (int index = 0; index < reported.length; index++) {
            reported[index] = changes[getIndex(start + index)];
        }
        return new CacheReport(start, reported, duplicateRowCount, storedAllRows);
    }

    private int getIndex(long position) {
        return (int) position & (changes.length - 1);
    }
}
