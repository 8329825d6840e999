package io.trimfan.core.row;

import java.util.Arrays;

/** A range of a fixed section, each of whose elements is a column. */
final class FixedColumns implements SectionColumns {
    private final ColumnBuffer columns;
    private final MatrixTransposer matrix;
    private final int[] featureIndexes;

    // By position in featureIndexes, within the range.
    private final int[] valueOffsets;
    private final int[] valueSizes;

    private final int size;
    private int columnOffset;

    FixedColumns(GroupLayout layout, int width, int[] featureIndexes, ColumnBuffer columns) {
        this.columns = columns;
        this.featureIndexes = featureIndexes;
        int offset = layout.fixedOffsets[featureIndexes[0]];
        valueOffsets = Arrays.stream(featureIndexes)
                .map(index -> layout.fixedOffsets[index] - offset)
                .toArray();
        valueSizes = Arrays.stream(featureIndexes)
                .map(index -> layout.features[index].getValueSize())
                .toArray();
        size = valueOffsets[featureIndexes.length - 1] + valueSizes[featureIndexes.length - 1];
        matrix = new MatrixTransposer(width, offset, size);
    }

    @Override
    public void reset(int rowCount) {
        columnOffset = columns.allocateBytes((long) size * rowCount);

        for (int member = 0; member < featureIndexes.length; member++) {
            columns.setValues(
                    featureIndexes[member],
                    columnOffset + valueOffsets[member] * rowCount,
                    valueSizes[member] * rowCount);
        }
    }

    @Override
    public void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow) {
        matrix.transposeRows(
                rows.arrays(), rows.offsets(), fromRow, toRow, columns.getBytes(), columnOffset, rows.rowCount());
    }
}
