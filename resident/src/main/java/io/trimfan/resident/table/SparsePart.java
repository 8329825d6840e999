package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.SHORT;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.Prefetch;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import java.util.Set;

/** A sparse section. Unlike a bit set, its entries become columns at a cost per value, however many features are null. */
final class SparsePart implements RowPart {
    // A cursor: the presence bits of the current 64 rows, and the address of the feature's next value.
    private static final int CURSOR_SIZE = 2 * Long.BYTES;
    private static final int NEXT_VALUE_OFFSET = Long.BYTES;

    private final RowLayout.Section section;
    private final ColumnTile tile;

    /** By index in the section, the feature's index in the signature, or -1 if it is not read from this table. */
    private final int[] featureIndexes;

    // Each feature has room for a value and a presence bit of every row, but touches only the lines that it needs.
    private long valueAddress;
    private int valueStride;
    private long presenceAddress;
    private int presenceStride;

    /** The address of one cursor per feature. The cursors are contiguous, so that they stay in the L1 cache. */
    private long cursorAddress;

    /** The cache lines of an average column in the previous tile, and one more, into which vector loads reach. */
    private int expectedLineCount;

    /** The offset in a block of the first feature's word column. The other features follow it. */
    private long wordColumnOffset;

    SparsePart(RowLayout.Section section, Set<Feature> readFeatures, ColumnTile tile) {
        this.section = section;
        this.tile = tile;
        featureIndexes = section.features().stream()
                .mapToInt(feature ->
                        readFeatures.contains(feature) ? tile.getSignature().indexOf(feature.name()) : -1)
                .toArray();
    }

    @Override
    public long measureUnreadBytes(BlockRows block) {
        long entrySize = (long) Short.BYTES + section.width();
        long count = 0;
        for (int row = 0; row < block.rowCount; row++) {
            long address = block.cursors[row] + Integer.BYTES;
            long end = address + ALL.get(INT, boundAddress(block.cursors[row])) * entrySize;
            block.cursors[row] = end;
            for (; address != end; address += entrySize) {
                count += featureIndexes[Short.toUnsignedInt(ALL.get(SHORT, boundAddress(address)))]
                        >>> (Integer.SIZE - 1);
            }
        }
        return count * section.width();
    }

    @Override
    public long assignMemory(long address, int rowCapacity) {
        cursorAddress = address;
        presenceAddress = address + RowLayout.alignToLine(featureIndexes.length * CURSOR_SIZE);
        presenceStride = rowCapacity / Byte.SIZE;
        valueAddress = presenceAddress + RowLayout.alignToLine(featureIndexes.length * presenceStride);
        valueStride = ElementMatrix.computeStride(rowCapacity, section.width());
        for (int index = 0; index < featureIndexes.length; index++) {
            if (featureIndexes[index] >= 0) {
                tile.setValueAddress(featureIndexes[index], valueAddress + (long) index * valueStride, 0);
                tile.setPresenceAddress(featureIndexes[index], presenceAddress + (long) index * presenceStride, 0);
            }
        }
        expectedLineCount = 1;
        return valueAddress + (long) featureIndexes.length * valueStride;
    }

    @Override
    public void startTile() {
        resetCursors();
        prefetchColumns();
    }

    @Override
    public void loadBlock(BlockRows block, int firstRow) {
        scatterValues(block.cursors, block.rowCount);
        flushPresence(presenceAddress + firstRow / Byte.SIZE);
    }

    @Override
    public void assignColumns(WordLayout wordLayout) {
        wordColumnOffset = wordLayout.getBlockSize();
        for (int featureIndex : featureIndexes) {
            if (featureIndex >= 0) {
                wordLayout.addColumns(featureIndex);
            } else {
                var _ = wordLayout.addPackedColumns(1);
            }
        }
    }

    @Override
    public void loadWords(BlockRows block, long words, boolean ordered) {
        WordLayout.fillWithNulls(words + wordColumnOffset, featureIndexes.length);
        scatterWords(
                block.cursors,
                block.rowCount,
                words + wordColumnOffset,
                ordered ? WordLayout.getOrderMask(section.width()) : 0);
    }

    private void scatterWords(long[] rowCursors, int rowCount, long columns, int orderMask) {
        int paddingBitCount = WordLayout.getPaddingBitCount(section.width());
        long entrySize = (long) Short.BYTES + section.width();
        for (int row = 0; row < rowCount; row++) {
            long firstWord = boundAddress(columns + (long) row * Integer.BYTES);
            long address = rowCursors[row] + Integer.BYTES;
            long end = address + ALL.get(INT, boundAddress(rowCursors[row])) * entrySize;
            rowCursors[row] = end;
            for (; address != end; address += entrySize) {
                long entry = boundAddress(address);
                ALL.set(
                        INT,
                        firstWord + Short.toUnsignedLong(ALL.get(SHORT, entry)) * WordLayout.COLUMN_SIZE,
                        WordLayout.encodeWord(ALL.get(INT, entry + Short.BYTES), paddingBitCount, orderMask));
            }
        }
    }

    private void resetCursors() {
        for (int index = 0; index < featureIndexes.length; index++) {
            long cursor = boundAddress(cursorAddress + (long) index * CURSOR_SIZE);
            ALL.set(LONG, cursor, 0);
            ALL.set(LONG, cursor + NEXT_VALUE_OFFSET, valueAddress + (long) index * valueStride);
        }
    }

    /** Loads overlap their cache misses, which the scattered stores would not. */
    private void prefetchColumns() {
        RowPrefetcher.loadStrided(
                presenceAddress,
                Prefetch.CACHE_LINE_SIZE,
                (int) (valueAddress - presenceAddress) / Prefetch.CACHE_LINE_SIZE);
        for (long line = 0; line < expectedLineCount; line++) {
            RowPrefetcher.loadStrided(
                    valueAddress + line * Prefetch.CACHE_LINE_SIZE, valueStride, featureIndexes.length);
        }
    }

    /** Appends the values of up to 64 rows to their columns. It copies 8 bytes whatever the width. */
    private void scatterValues(long[] rowCursors, int rowCount) {
        long cursors = boundAddress(cursorAddress);
        long width = section.width();
        long entrySize = Short.BYTES + width;
        for (int row = 0; row < rowCount; row++) {
            long rowBit = 1L << row;
            long address = rowCursors[row] + Integer.BYTES;
            long end = address + ALL.get(INT, boundAddress(rowCursors[row])) * entrySize;
            rowCursors[row] = end;
            for (; address != end; address += entrySize) {
                long entry = boundAddress(address);
                long cursor = cursors + Short.toUnsignedLong(ALL.get(SHORT, entry)) * CURSOR_SIZE;
                long value = ALL.get(LONG, entry + Short.BYTES);
                long target = ALL.get(LONG, cursor + NEXT_VALUE_OFFSET);
                ALL.set(LONG, cursor, ALL.get(LONG, cursor) | rowBit);
                ALL.set(LONG, cursor + NEXT_VALUE_OFFSET, target + width);
                ALL.set(LONG, boundAddress(target), value);
            }
        }
    }

    private void flushPresence(long firstWordAddress) {
        long stride = presenceStride;
        long target = firstWordAddress;
        long end = cursorAddress + (long) featureIndexes.length * CURSOR_SIZE;
        for (long cursor = cursorAddress; cursor != end; cursor += CURSOR_SIZE, target += stride) {
            ALL.set(LONG, boundAddress(target), ALL.get(LONG, boundAddress(cursor)));
            ALL.set(LONG, boundAddress(cursor), 0);
        }
    }

    @Override
    public void finishTile(int rowCount) {
        int widthShift = Integer.numberOfTrailingZeros(section.width());
        long totalSize = 0;
        for (int index = 0; index < featureIndexes.length; index++) {
            long end = ALL.get(LONG, boundAddress(cursorAddress + (long) index * CURSOR_SIZE) + NEXT_VALUE_OFFSET);
            long size = end - valueAddress - (long) index * valueStride;
            if (featureIndexes[index] >= 0) {
                tile.setValueCount(featureIndexes[index], (int) (size >>> widthShift));
            }
            totalSize += size;
        }
        expectedLineCount = (int) (totalSize / featureIndexes.length / Prefetch.CACHE_LINE_SIZE) + 2;
    }
}
