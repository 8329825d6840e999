package io.trimfan.core.row;

import com.google.common.primitives.Ints;
import io.trimfan.core.Bytes;
import io.trimfan.core.column.PayloadWriter;
import io.trimfan.core.row.GroupLayout.SparseSection;

/**
 * The nullable scalars of one width. The presence bits are transposed as a matrix. The values are collected in row
 * order with their column indexes, then counting-sorted by column, so the cost follows the number of non-null values.
 */
final class SparseColumns extends SectionColumns {
    private static final int DECODE_STEP = 8;

    private final SparseSection section;
    private final WordMatrix presence;

    /** After {@link #finish}, column {@code c} is at {@code [columnOffsets[c], columnOffsets[c + 1])}. */
    private final int[] columnOffsets;

    private int[] columnByValue = new int[0];
    private byte[] rowValues = new byte[0];
    private byte[] columnValues = new byte[0];
    private int rowCount;
    private int valueCount;

    SparseColumns(SparseSection section) {
        this.section = section;
        presence = new WordMatrix(1, section.bitCount());
        columnOffsets = new int[section.bitCount() + 1];
    }

    @Override
    void reset(int newRowCount) {
        presence.reset(newRowCount);
        rowCount = newRowCount;
        valueCount = 0;
    }

    @Override
    void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow) {
        int width = section.width();
        long capacity = valueCount + (long) (toRow - fromRow) * section.bitCount() + DECODE_STEP;
        rowValues = Bytes.ensureCapacity(rowValues, capacity * width);
        columnByValue = Ints.ensureCapacity(columnByValue, (int) capacity, valueCount / 4);
        for (int row = fromRow; row < toRow; row++) {
            byte[] bytes = rows.arrays()[row];
            int groupOffset = rows.offsets()[row];
            presence.loadRow(row, bytes, groupOffset + section.firstBit() / Byte.SIZE);
            int end = valueCount;
            for (int bit = 0; bit < section.bitCount(); bit += Long.SIZE) {
                end = decodeWord(section.getPresenceWord(bytes, groupOffset, bit), bit, columnByValue, end);
            }
            int size = (end - valueCount) * width;
            System.arraycopy(bytes, cursors[row], rowValues, valueCount * width, size);
            cursors[row] += size;
            valueCount = end;
        }
    }

    @Override
    void finish() {
        presence.transposeTiles();
        int width = section.width();
        // Sorting advances columnOffsets[c + 1] from the start of column c to its end.
        int offset = 0;
        for (int column = 0; column < section.bitCount(); column++) {
            columnOffsets[column + 1] = offset;
            offset += Bytes.countBits(presence.getBytes(), presence.getColumnOffset(column), rowCount) * width;
        }
        columnValues = Bytes.ensureCapacity(columnValues, offset);
        // A constant width lets the JIT compiler specialize the loop for the most common type, float32.
        if (width == Float.BYTES) {
            scatterValues(Float.BYTES);
        } else {
            scatterValues(width);
        }
    }

    private void scatterValues(int width) {
        int[] columns = columnByValue;
        int[] offsets = columnOffsets;
        byte[] source = rowValues;
        byte[] target = columnValues;
        for (int index = 0; index < valueCount; index++) {
            int slot = columns[index] + 1;
            int offset = offsets[slot];
            offsets[slot] = offset + width;
            Bytes.setElement(target, offset, width, Bytes.getElement(source, index * width, width));
        }
    }

    @Override
    long getValueSize(int column, int elementCount) {
        return (long) columnOffsets[column + 1] - columnOffsets[column];
    }

    @Override
    void writeFeature(int column, int elementCount, PayloadWriter writer) {
        writer.appendPresence(presence.getBytes(), presence.getColumnOffset(column), rowCount);
        writer.appendValues(columnValues, columnOffsets[column], columnOffsets[column + 1] - columnOffsets[column]);
    }

    @Override
    long getRetainedSize() {
        return (long) columnByValue.length * Integer.BYTES
                + presence.getBytes().length
                + rowValues.length
                + columnValues.length;
    }

    /**
     * Appends the indexes of the set bits of {@code word} and returns the new count. It writes whole steps, surplus
     * entries included, because a loop that stops at the last bit costs a branch misprediction per word.
     */
    private static int decodeWord(long word, int firstIndex, int[] indexes, int count) {
        int end = count + Long.bitCount(word);
        long remaining = word;
        int position = count;
        do {
            for (int step = 0; step < DECODE_STEP; step++) {
                indexes[position + step] = firstIndex + Long.numberOfTrailingZeros(remaining);
                remaining &= remaining - 1;
            }
            position += DECODE_STEP;
        } while (position < end);
        return end;
    }
}
