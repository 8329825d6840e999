package io.trimfan.core.row;

import io.trimfan.core.column.PayloadWriter;

/** Adjacent non-nullable elements of one width, each of which is a column. */
final class FixedColumns extends SectionColumns {
    private final int width;
    private final int offset;
    private final WordMatrix matrix;
    private int columnSize;

    FixedColumns(int width, int offset, int size) {
        this.width = width;
        this.offset = offset;
        matrix = new WordMatrix(width * Byte.SIZE, size / width);
    }

    @Override
    void reset(int rowCount) {
        matrix.reset(rowCount);
        columnSize = rowCount * width;
    }

    @Override
    void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow) {
        for (int row = fromRow; row < toRow; row++) {
            matrix.loadRow(row, rows.arrays()[row], rows.offsets()[row] + offset);
        }
    }

    @Override
    void finish() {
        matrix.transposeTiles();
    }

    @Override
    long getValueSize(int column, int elementCount) {
        return (long) elementCount * columnSize;
    }

    @Override
    void writeFeature(int column, int elementCount, PayloadWriter writer) {
        for (int element = 0; element < elementCount; element++) {
            writer.appendValues(matrix.getBytes(), matrix.getColumnOffset(column + element), columnSize);
        }
    }

    @Override
    long getRetainedSize() {
        return matrix.getBytes().length;
    }
}
