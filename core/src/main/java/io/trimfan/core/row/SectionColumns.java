package io.trimfan.core.row;

import io.trimfan.core.column.PayloadWriter;

/** The columns of one contiguous part of a packed group. Call reset, loadRows for each block of rows, then finish. */
abstract sealed class SectionColumns permits FixedColumns, SparseColumns, VariableColumn {
    abstract void reset(int rowCount);

    /**
     * Loads rows {@code [fromRow, toRow)}. A part after the prefix finds its values at {@code cursors[row]}, and
     * advances that offset past them.
     */
    abstract void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow);

    abstract void finish();

    /** Returns the size of a feature's values, which are {@code elementCount} columns from {@code column}. */
    abstract long getValueSize(int column, int elementCount);

    abstract void writeFeature(int column, int elementCount, PayloadWriter writer);

    /** Returns the bytes of scratch memory held. */
    abstract long getRetainedSize();
}
