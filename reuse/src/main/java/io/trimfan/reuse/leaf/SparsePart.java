package io.trimfan.reuse.leaf;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.SHORT;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nullable scalars of one width: an int32 count, and the 16-bit index and the value of each non-null one, in any order. Unlike a bit
 * set, that form can be turned into columns at a cost per value, however many features are null.
 */
final class SparsePart implements GroupPart {
    // A cursor: the presence bits of the current 64 rows, and the address of the feature's next value.
    private static final int CURSOR_SIZE = 2 * Long.BYTES;
    private static final int NEXT_VALUE_OFFSET = Long.BYTES;

    private final GroupLayout.SparseSection section;
    private final ColumnTile tile;

    // By the index of a feature within this part.
    private final List<Feature> features;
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

    SparsePart(GroupLayout layout, GroupLayout.SparseSection section, ColumnTile tile) {
        this.section = section;
        this.tile = tile;
        features = IntStream.range(0, section.bitCount())
                .mapToObj(index -> layout.getFeatures().get(layout.getFeatureOfBit(section.firstBit() + index)))
                .toList();
        featureIndexes = features.stream()
                .mapToInt(feature -> tile.getSignature().indexOf(feature.name()))
                .toArray();
    }

    @Override
    public void convertValues(RowConverter converter) {
        int countOffset = converter.outputOffset;
        converter.outputOffset += Integer.BYTES;
        int count = 0;
        for (int bit = 0; bit < section.bitCount(); bit += Long.SIZE) {
            long word = section.getPresenceWord(converter.input, converter.groupOffset, bit);
            for (; word != 0; word &= word - 1, count++) {
                Bytes.setShort(
                        converter.output, converter.outputOffset, (short) (bit + Long.numberOfTrailingZeros(word)));
                converter.outputOffset += Short.BYTES;
                converter.copyElement(section.width());
            }
        }
        Bytes.setInt(converter.output, countOffset, count);
    }

    @Override
    public List<Feature> getFeatures() {
        return features;
    }

    @Override
    public int getSize(int header) {
        return Integer.BYTES + header * (Short.BYTES + section.width());
    }

    @Override
    public int getRequiredBytes(int header) {
        return header * section.width();
    }

    @Override
    public void appendValues(byte[] row, int partOffset, int[] outputIndexes, byte[] output, int outputPartOffset) {
        int entrySize = Short.BYTES + section.width();
        int count = Bytes.getInt(output, outputPartOffset);
        int end = partOffset + getSize(row, partOffset);
        for (int entry = partOffset + Integer.BYTES; entry != end; entry += entrySize) {
            int outputIndex = outputIndexes[Bytes.getInt(row, entry) & 0xFFFF];
            int outputEntry = outputPartOffset + Integer.BYTES + count * entrySize;
            Bytes.setShort(output, outputEntry, (short) outputIndex);
            Bytes.setLong(output, outputEntry + Short.BYTES, Bytes.getLong(row, entry + Short.BYTES));
            // There is no branch on a feature that is left out, whose entry the next one overwrites.
            count += ~outputIndex >>> (Integer.SIZE - 1);
        }
        Bytes.setInt(output, outputPartOffset, count);
    }

    @Override
    public long assignMemory(long address, int rowCapacity) {
        cursorAddress = address;
        presenceAddress = address + RowMemory.alignSize(featureIndexes.length * CURSOR_SIZE);
        presenceStride = rowCapacity / Byte.SIZE;
        valueAddress = presenceAddress + RowMemory.alignSize(featureIndexes.length * presenceStride);
        valueStride = ElementMatrix.computeStride(rowCapacity, section.width());
        for (int index = 0; index < featureIndexes.length; index++) {
            tile.setValueAddress(featureIndexes[index], valueAddress + (long) index * valueStride, 0);
            tile.setPresenceAddress(featureIndexes[index], presenceAddress + (long) index * presenceStride, 0);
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
    public void loadBlock(long[] rowCursors, int firstRow, int rowCount) {
        scatterValues(rowCursors, rowCount);
        flushPresence(presenceAddress + firstRow / Byte.SIZE);
    }

    @Override
    public void assignColumns(WordLayout wordLayout) {
        wordColumnOffset = wordLayout.getBlockSize();
        for (int featureIndex : featureIndexes) {
            wordLayout.addColumns(featureIndex);
        }
    }

    @Override
    public void loadWords(long[] rowCursors, int rowCount, long block, boolean ordered) {
        scatterWords(
                rowCursors, rowCount, block + wordColumnOffset, ordered ? WordLayout.getOrderMask(section.width()) : 0);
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
        RowPrefetcher.loadLines(
                presenceAddress,
                Prefetch.CACHE_LINE_SIZE,
                (int) (valueAddress - presenceAddress) / Prefetch.CACHE_LINE_SIZE);
        for (long line = 0; line < expectedLineCount; line++) {
            RowPrefetcher.loadLines(valueAddress + line * Prefetch.CACHE_LINE_SIZE, valueStride, featureIndexes.length);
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
            tile.setValueCount(featureIndexes[index], (int) (size >>> widthShift));
            totalSize += size;
        }
        expectedLineCount = (int) (totalSize / featureIndexes.length / Prefetch.CACHE_LINE_SIZE) + 2;
    }
}
