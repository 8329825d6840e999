package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Longs;
import io.trimfan.core.Bytes;
import io.trimfan.reuse.RowDigest;
import java.util.BitSet;

/** Finds the rows of a frame in the cache, and proves that they are the right ones. Reusable; not thread-safe. */
final class RowResolver {
    /** Enough rows to overlap their cache misses, and few enough that their slots and headers stay in the CPU cache. */
    private static final int BLOCK_ROW_COUNT = 128;

    private final RowDigest digest = new RowDigest();
    private final BitSet missingRows = new BitSet();
    private final long[] guesses = new long[BLOCK_ROW_COUNT];
    private final long[] lines = new long[BLOCK_ROW_COUNT];

    private long[] descriptors = new long[0];
    private long totalSize;
    private long oldestRow;

    /**
     * Looks up the rows that are not inline, while no row of {@code ring} moves.
     *
     * @throws io.trimfan.core.TrimfanException if the rows together are above the size limit of a payload
     */
    void findRows(ReuseFrame frame, RowRing ring, int tag) {
        int rowCount = frame.getRowCount();
        descriptors = Longs.ensureCapacity(descriptors, rowCount, rowCount / 4);
        missingRows.clear();
        digest.reset(rowCount);
        totalSize = 0;
        oldestRow = RowRing.NO_ROW;
        int cachedCount = rowCount - frame.getInlineCount();
        int row = 0;
        for (int first = 0; first < cachedCount; first += BLOCK_ROW_COUNT) {
            int count = Math.min(BLOCK_ROW_COUNT, cachedCount - first);
            ring.getIndex().guessRows(tag, frame.getHashes(), first, count, guesses);
            prefetchHeaders(count);
            checkGuesses(ring, tag, frame.getHashes(), first, count);
            row = addCachedRows(frame.getInlineRows(), count, row);
        }
        addInlineRows(frame);
        Bytes.checkSize(totalSize);
    }

    /** Returns whether all rows were found and have the frame's digest. If that differs, all that the root did not send are missing. */
    boolean verifyRows(ReuseFrame frame) {
        if (missingRows.isEmpty() && !frame.matchesDigest(digest.computeDigest())) {
            missingRows.set(0, frame.getRowCount());
            missingRows.andNot(frame.getInlineRows());
            missingRows.or(frame.getDerivedRows());
            if (missingRows.isEmpty()) {
                throw invalidArgument("reuse payload has a digest that does not match its inline rows");
            }
        }
        return missingRows.isEmpty();
    }

    BitSet copyMissingRows() {
        return (BitSet) missingRows.clone();
    }

    /** Returns each row as {@link RowPrefetcher#describeRow} gives it. */
    long[] getDescriptors() {
        return descriptors;
    }

    /** Returns the found row that the ring would overwrite first, or {@link RowRing#NO_ROW}. */
    long getOldestRow() {
        return oldestRow;
    }

    private void prefetchHeaders(int count) {
        int lineCount = 0;
        for (int index = 0; index < count; index++) {
            lines[lineCount] = guesses[index];
            lineCount += Long.signum(guesses[index]);
        }
        RowPrefetcher.loadLines(lines, lineCount);
    }

    /** Replaces the wrong ones of a block of guesses, and marks the found rows as referenced. */
    private void checkGuesses(RowRing ring, int tag, long[] hashes, int firstHash, int count) {
        long tailAddress = ring.getTailAddress();
        long oldest = oldestRow;
        for (int index = 0; index < count; index++) {
            long address = guesses[index];
            if (address != 0 && !RowIndex.matchesRow(address, tag, hashes[firstHash + index])) {
                address = ring.getIndex().findRow(tag, hashes[firstHash + index]);
                guesses[index] = address;
            }
            if (address != 0) {
                ring.markReferenced(address);
                // As an unsigned distance, a row before the tail is newer than all rows after it.
                if (oldest == RowRing.NO_ROW || Long.compareUnsigned(address - tailAddress, oldest - tailAddress) < 0) {
                    oldest = address;
                }
            }
        }
        oldestRow = oldest;
    }

    /** Adds a block of checked guesses, which are for the rows from {@code firstRow} that are not inline. Returns the next row. */
    private int addCachedRows(BitSet inlineRows, int count, int firstRow) {
        int row = firstRow;
        int nextInlineRow = inlineRows.nextSetBit(row);
        for (int index = 0; index < count; index++, row++) {
            if (row == nextInlineRow) {
                row = inlineRows.nextClearBit(row);
                nextInlineRow = inlineRows.nextSetBit(row);
            }
            if (guesses[index] == 0) {
                missingRows.set(row);
            } else {
                addRow(row, guesses[index]);
            }
        }
        return row;
    }

    private void addInlineRows(ReuseFrame frame) {
        int row = -1;
        for (int index = 0; index < frame.getInlineCount(); index++) {
            row = frame.getInlineRows().nextSetBit(row + 1);
            addRow(row, frame.getInlineRow(index));
        }
    }

    private void addRow(int row, long address) {
        int size = RowMemory.getSize(address);
        digest.setKey(row, RowMemory.getFirstKeyWord(address), RowMemory.getSecondKeyWord(address));
        descriptors[row] = RowPrefetcher.describeRow(address, size);
        totalSize += size;
    }
}
