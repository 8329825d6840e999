package io.trimfan.core.row;

/**
 * Transposes one contiguous part of a packed group into a {@link ColumnBuffer}. Call reset, loadRows for each block of
 * rows, then finish.
 */
sealed interface SectionColumns permits FixedColumns, SparseColumns, VariableColumn {
    void reset(int rowCount);

    /**
     * Loads rows {@code [fromRow, toRow)}. A part after the prefix finds its values at {@code cursors[row]}, and
     * advances that offset past them.
     */
    void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow);

    default void finish() {}

    /** Returns the bytes of scratch memory held outside the column buffer. */
    default long getRetainedSize() {
        return 0;
    }
}
