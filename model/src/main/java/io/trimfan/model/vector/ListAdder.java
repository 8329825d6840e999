package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.model.vector.Species.LONGS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import io.trimfan.core.Bytes;
import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.LongVector;

/** Adds the bucket weights of each row's ID list to its sum, in order. Not thread-safe. */
final class ListAdder {
    /*
     * A loop over each short list would mispredict its end. So one pass lists the first IDs of 64 rows without a branch, and one
     * loop adds those. An item is the address of an ID, with the offset of its row's sum in the highest byte.
     */

    private static final int MAX_LISTED_ID_COUNT = 8;
    private static final int SUM_OFFSET_SHIFT = Long.SIZE - Byte.SIZE;
    private static final LongVector ID_OFFSETS = LongVector.zero(LONGS).addIndex(Long.BYTES);

    private final MemorySegment items =
            NativeMemory.allocateAligned((long) Long.SIZE * MAX_LISTED_ID_COUNT * Long.BYTES);

    /** The rows of the latest {@link #listIds} that have further IDs. */
    private long longRows;

    void addLists(ColumnTile tile, LinearTerm term, long sums) {
        BucketWeights weights = requireNonNull(term.bucketWeights);
        int featureIndex = term.featureIndex;
        int firstValue = 0;
        for (int firstRow = 0; firstRow < tile.getRowCount(); firstRow += Long.SIZE) {
            long wordSums = sums + (long) firstRow * Float.BYTES;
            long presence = tile.getPresenceWord(featureIndex, firstRow / Long.SIZE);
            addListedIds(weights, listIds(tile, featureIndex, firstValue, presence), wordSums);
            for (long rows = longRows; rows != 0; rows &= rows - 1) {
                int value = firstValue + Long.bitCount(presence & (Long.lowestOneBit(rows) - 1));
                long sum = wordSums + (long) Long.numberOfTrailingZeros(rows) * Float.BYTES;
                long address = tile.getListAddress(featureIndex, value) + (long) MAX_LISTED_ID_COUNT * Long.BYTES;
                int length = tile.getListLength(featureIndex, value) - MAX_LISTED_ID_COUNT;
                ALL.set(FLOAT, sum, weights.addList(address, length, ALL.get(FLOAT, sum)));
            }
            for (long rows = ~presence & Bytes.getLowMask(tile.getRowCount() - firstRow); rows != 0; rows &= rows - 1) {
                long sum = wordSums + (long) Long.numberOfTrailingZeros(rows) * Float.BYTES;
                ALL.set(FLOAT, sum, ALL.get(FLOAT, sum) + term.nullValue);
            }
            firstValue += Long.bitCount(presence);
        }
    }

    /** Returns the end of the items. */
    private long listIds(ColumnTile tile, int featureIndex, int firstValue, long presence) {
        long end = items.address();
        long rowsWithMoreIds = 0;
        int value = firstValue;
        for (long rows = presence; rows != 0; rows &= rows - 1, value++) {
            long row = Long.numberOfTrailingZeros(rows);
            long firstItem = tile.getListAddress(featureIndex, value) + ((row * Float.BYTES) << SUM_OFFSET_SHIFT);
            for (int offset = 0; offset < MAX_LISTED_ID_COUNT * Long.BYTES; offset += LONGS.vectorByteSize()) {
                ID_OFFSETS.add(firstItem + offset).intoMemorySegment(ALL, boundAddress(end) + offset, LITTLE_ENDIAN);
            }
            int length = tile.getListLength(featureIndex, value);
            rowsWithMoreIds |= (long) ((MAX_LISTED_ID_COUNT - length) >>> (Integer.SIZE - 1)) << row;
            end += (long) Math.min(length, MAX_LISTED_ID_COUNT) * Long.BYTES;
        }
        longRows = rowsWithMoreIds;
        return end;
    }

    private void addListedIds(BucketWeights weights, long end, long sums) {
        for (long next = items.address(); next != end; next += Long.BYTES) {
            long item = ALL.get(LONG, boundAddress(next));
            long sum = boundAddress(sums) + (item >>> SUM_OFFSET_SHIFT);
            ALL.set(FLOAT, sum, ALL.get(FLOAT, sum) + weights.getWeight(ALL.get(LONG, boundAddress(item))));
        }
    }
}
