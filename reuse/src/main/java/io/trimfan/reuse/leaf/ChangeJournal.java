package io.trimfan.reuse.leaf;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;

/**
 * The latest insertions and evictions of one signature's rows. Each root remembers how far it has read, so a leaf keeps no
 * state per root. A root that has read nothing starts in the past, and so learns the rows of a warm leaf. Not thread-safe.
 */
final class ChangeJournal {
    private final long firstPosition;
    private MemorySegment changes;
    private long endPosition;
    private long rowCount;

    /** With a random {@code firstPosition}, a position in an earlier journal is out of this one's range. */
    ChangeJournal(MemorySegment changes, long firstPosition) {
        this.changes = changes;
        this.firstPosition = firstPosition;
        endPosition = firstPosition;
    }

    /** Hands the memory to another journal. A frame in progress may still use this one, which then keeps no changes. */
    MemorySegment releaseMemory() {
        MemorySegment released = changes;
        changes = MemorySegment.NULL;
        return released;
    }

    void recordInsertion(long hash) {
        appendChange(hash);
        rowCount++;
    }

    void recordEviction(long hash) {
        appendChange(~hash);
        rowCount--;
    }

    /** Reports the changes from {@code position}, or none and the end if the journal does not have that position. */
    CacheReport createReport(long position, int duplicateRowCount, boolean storedAllRows) {
        boolean available = position >= Math.max(firstPosition, endPosition - getCapacity()) && position <= endPosition;
        long start = position == ReuseFormat.NO_POSITION ? findHistoryStart() : available ? position : endPosition;
        long[] reported = new long[(int) Math.min(endPosition - start, CacheReport.MAX_CHANGE_COUNT)];
        for (int index = 0; index < reported.length; index++) {
            reported[index] = changes.getAtIndex(JAVA_LONG, (start + index) % getCapacity());
        }
        return new CacheReport(start, reported, duplicateRowCount, storedAllRows);
    }

    /**
     * A full cache evicts about one row per insertion, oldest first, so older changes than twice its rows describe evicted rows.
     * The oldest quarter of the journal is left out, since it may be overwritten before the root has read it.
     */
    private long findHistoryStart() {
        return Math.max(firstPosition, endPosition - Math.min(2 * rowCount, getCapacity() / 4 * 3));
    }

    private void appendChange(long change) {
        if (getCapacity() > 0) {
            changes.setAtIndex(JAVA_LONG, endPosition % getCapacity(), change);
        }
        endPosition++;
    }

    private long getCapacity() {
        return changes.byteSize() / Long.BYTES;
    }
}
