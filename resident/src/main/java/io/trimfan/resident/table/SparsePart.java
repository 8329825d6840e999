package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.SHORT;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.Prefetch;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.NullColumns;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import java.util.Set;
import java.util.stream.IntStream;

/** A sparse section. Unlike a bit set, its entries become columns at a cost per value, however many features are null. */
final class SparsePart implements RowPart {
    // A cursor: the presence bits of the current 64 rows, and the address of the feature's next value.
    private static final int CURSOR_SIZE = 2 * Long.BYTES;
    private static final int NEXT_VALUE_OFFSET = Long.BYTES;

    private final RowLayout.Section section;
    private final ColumnTile tile;

    /** By index in the section, the feature's index in the signature, or -1 if it is not read from this table. */
    private final int[] featureIndexes;

    private final int[] unreadIndexes;
    private final NullColumns unreadColumns;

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
    private int wordColumnOffset;

    /** The offset in a block of the list of {@link ScatterKernels}. */
    private int listOffset;

    SparsePart(RowLayout.Section section, Set<Feature> readFeatures, ColumnTile tile) {
        this.section = section;
        this.tile = tile;
        featureIndexes = section.features().stream()
                .mapToInt(feature ->
                        readFeatures.contains(feature) ? tile.getSignature().indexOf(feature.name()) : -1)
                .toArray();
        unreadIndexes = IntStream.range(0, featureIndexes.length)
                .filter(index -> featureIndexes[index] < 0)
                .toArray();
        unreadColumns = new NullColumns(unreadIndexes.length);
        for (int index : unreadIndexes) {
            unreadColumns.addColumn(index * WordLayout.COLUMN_SIZE, WordLayout.NULL_WORD);
        }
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
        for (int index : unreadIndexes) {
            block.unreadBytes +=
                    (long) Long.bitCount(ALL.get(LONG, cursorAddress + (long) index * CURSOR_SIZE)) * section.width();
        }
        flushPresence(presenceAddress + firstRow / Byte.SIZE);
    }

    @Override
    public void assignColumns(WordLayout wordLayout) {
        listOffset = wordLayout.addBytes(ScatterKernels.getListSize(featureIndexes.length));
        wordColumnOffset = wordLayout.addBytes((long) featureIndexes.length * WordLayout.COLUMN_SIZE);
        for (int index = 0; index < featureIndexes.length; index++) {
            if (featureIndexes[index] >= 0) {
                wordLayout.setColumnOffset(featureIndexes[index], wordColumnOffset + index * WordLayout.COLUMN_SIZE);
            }
        }
    }

    @Override
    public void loadWords(BlockRows block, long words, boolean ordered) {
        long columns = words + wordColumnOffset;
        int orderMask = ordered ? WordLayout.getOrderMask(section.width()) : 0;
        unreadColumns.fillColumns(columns);
        long list = words + listOffset;
        long listEnd = ScatterKernels.listGroups(block.cursors, block.rowCount, section.width(), list);
        if (section.width() != Integer.BYTES) {
            ScatterKernels.scatterNarrowValues(list, listEnd, columns, section.width(), orderMask);
        } else if (ordered) {
            ScatterKernels.scatterOrderedWords(list, listEnd, columns);
        } else {
            ScatterKernels.scatterWords(list, listEnd, columns);
        }
        block.unreadBytes += (long) ScatterKernels.countValues(columns, unreadIndexes) * section.width();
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
            int valueCount = ALL.get(INT, boundAddress(rowCursors[row]));
            long end = address + valueCount * entrySize;
            rowCursors[row] = address + RowLayout.padEntryCount(valueCount) * entrySize;
            for (; address != end; address += entrySize) {
                long entry = boundAddress(address);
                long cursor =
                        cursors + (Short.toUnsignedLong(ALL.get(SHORT, entry)) >>> RowLayout.INDEX_SHIFT) * CURSOR_SIZE;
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
