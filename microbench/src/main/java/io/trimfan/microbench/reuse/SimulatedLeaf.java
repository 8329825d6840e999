package io.trimfan.microbench.reuse;

import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/** The keys of a leaf's row cache, with CLOCK eviction and a change journal. It has no values. */
final class SimulatedLeaf {
    private static final int JOURNAL_CAPACITY = 1 << 17;
    private static final int HISTORY_CAPACITY = 1 << 25;
    private static final int MAX_REPORT_LENGTH = 4_096;

    private static final int NO_REVISION = 0;

    private final int[] slotIds;
    private final int[] slotRevisions;

    /** Indexed by revision, which identifies a row. */
    private final BitSet cachedRows = new BitSet();

    private final BitSet referencedRows = new BitSet();
    private final long[] journal = new long[HISTORY_CAPACITY];
    private long firstPosition;
    private long endPosition;
    private int clockHand;

    SimulatedLeaf(int slotCount, int revisionLimit) {
        slotIds = new int[slotCount];
        slotRevisions = new int[slotCount];
        // The highest bit stays set, so that BitSet.clear does not scan for the new highest one.
        cachedRows.set(revisionLimit);
        referencedRows.set(revisionLimit);
    }

    /** The rows of the previous signature are evicted first, which the new signature's journal does not show. */
    void changeSignature() {
        firstPosition = endPosition;
        Arrays.fill(slotRevisions, NO_REVISION);
        cachedRows.clear(0, cachedRows.length() - 1);
        referencedRows.clear(0, referencedRows.length() - 1);
    }

    /** Caches the rows of a request, and returns those that were missing. */
    BitSet cacheRows(long[] ids, long[] revisions) {
        BitSet missingRows = new BitSet(ids.length);
        for (int row = 0; row < ids.length; row++) {
            if (cachedRows.get((int) revisions[row])) {
                referencedRows.set((int) revisions[row]);
            } else {
                missingRows.set(row);
            }
        }
        missingRows.stream().forEach(row -> insertRow((int) ids[row], (int) revisions[row]));
        return missingRows;
    }

    /** Without {@code withHistory}, the journal has 131,072 changes, and a new mirror starts at its end. */
    CacheReport createReport(long position, int duplicateRowCount, boolean withHistory) {
        long oldestPosition =
                Math.max(firstPosition, endPosition - (withHistory ? HISTORY_CAPACITY : JOURNAL_CAPACITY));
        long restartPosition = withHistory ? oldestPosition : endPosition;
        long start = position < oldestPosition ? restartPosition : position;
        long[] changes = LongStream.range(start, Math.min(endPosition, start + MAX_REPORT_LENGTH))
                .map(changePosition -> journal[(int) (changePosition % HISTORY_CAPACITY)])
                .toArray();
        return new CacheReport(start, changes, duplicateRowCount, true);
    }

    private void insertRow(int id, int revision) {
        while (referencedRows.get(slotRevisions[clockHand])) {
            referencedRows.clear(slotRevisions[clockHand]);
            advanceClock();
        }
        if (slotRevisions[clockHand] != NO_REVISION) {
            cachedRows.clear(slotRevisions[clockHand]);
            recordChange(~ReuseFormat.hashKey(slotIds[clockHand], slotRevisions[clockHand]));
        }
        slotIds[clockHand] = id;
        slotRevisions[clockHand] = revision;
        cachedRows.set(revision);
        recordChange(ReuseFormat.hashKey(id, revision));
        advanceClock();
    }

    private void advanceClock() {
        clockHand = (clockHand + 1) % slotIds.length;
    }

    private void recordChange(long change) {
        journal[(int) (endPosition++ % HISTORY_CAPACITY)] = change;
    }
}
