package io.trimfan.core.row;

import com.google.common.primitives.Ints;
import io.trimfan.core.Bytes;
import io.trimfan.core.column.PayloadWriter;
import io.trimfan.core.row.GroupLayout.SparseSection;

/**
 * The nullable scalars of one width. The presence bits are transposed as a matrix. Each column then takes the next
 * unread value of every row whose bit is set, so the output is sequential and a null costs only its bit.
 */
final class SparseColumns extends SectionColumns {
    private static final int DECODE_STEP = 8;

    private final SparseSection section;
    private final WordMatrix presence;

    /** After {@link #finish}, column {@code c} is at {@code [columnOffsets[c], columnOffsets[c + 1])}. */
    private final int[] columnOffsets;

    private byte[] rowValues = new byte[0];
    private byte[] columnValues = new byte[0];

    /** By row, the offset in {@link #rowValues} of the first value that no column has taken. */
    private int[] unreadOffsets = new int[0];

    private int[] presentRows = new int[0];
    private int rowCount;
    private int valueSize;

    SparseColumns(SparseSection section) {
        this.section = section;
        presence = new WordMatrix(1, section.bitCount());
        columnOffsets = new int[section.bitCount() + 1];
    }

    @Override
    void reset(int newRowCount) {
        presence.reset(newRowCount);
        rowCount = newRowCount;
        valueSize = 0;
        unreadOffsets = Ints.ensureCapacity(unreadOffsets, rowCount, 0);
        presentRows = Ints.ensureCapacity(presentRows, rowCount + DECODE_STEP, 0);
    }

    @Override
    void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow) {
        for (int row = fromRow; row < toRow; row++) {
            byte[] bytes = rows.arrays()[row];
            int groupOffset = rows.offsets()[row];
            presence.loadRow(row, bytes, groupOffset + section.firstBit() / Byte.SIZE);
            int size = section.countValues(bytes, groupOffset) * section.width();
            if (valueSize + size > rowValues.length) {
                rowValues = Bytes.ensureCapacity(rowValues, valueSize + size);
            }
            System.arraycopy(bytes, cursors[row], rowValues, valueSize, size);
            unreadOffsets[row] = valueSize;
            cursors[row] += size;
            valueSize += size;
        }
    }

    @Override
    void finish() {
        presence.transposeTiles();
        columnValues = Bytes.ensureCapacity(columnValues, valueSize);
        int width = section.width();
        for (int column = 0; column < section.bitCount(); column++) {
            int count = findPresentRows(column);
            // A constant width lets the JIT compiler specialize the loop for the most common type, float32.
            if (width == Float.BYTES) {
                gatherValues(count, columnOffsets[column], Float.BYTES);
            } else {
                gatherValues(count, columnOffsets[column], width);
            }
            columnOffsets[column + 1] = columnOffsets[column] + count * width;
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
        return (long) presence.getBytes().length + rowValues.length + columnValues.length;
    }

    /** Lists the column's non-null rows in {@link #presentRows}, and returns their number. */
    private int findPresentRows(int column) {
        byte[] bits = presence.getBytes();
        int offset = presence.getColumnOffset(column);
        int[] rows = presentRows;
        int count = 0;
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            long word = Bytes.getBits(bits, offset + (firstRow >>> 3), rowCount - firstRow);
            int position = count;
            count += Long.bitCount(word);
            // Whole steps write surplus entries, but stopping at the last bit costs a branch misprediction per word.
            do {
                for (int step = 0; step < DECODE_STEP; step++) {
                    rows[position + step] = firstRow + Long.numberOfTrailingZeros(word);
                    word &= word - 1;
                }
                position += DECODE_STEP;
            } while (position < count);
        }
        return count;
    }

    private void gatherValues(int count, int targetOffset, int width) {
        int[] rows = presentRows;
        int[] offsets = unreadOffsets;
        byte[] source = rowValues;
        byte[] target = columnValues;
        for (int index = 0; index < count; index++) {
            int offset = offsets[rows[index]];
            offsets[rows[index]] = offset + width;
            Bytes.setElement(target, targetOffset + index * width, width, Bytes.getElement(source, offset, width));
        }
    }
}
