package io.trimfan.core.column;

/** Numbered columns that can be copied into a payload. Each call takes many columns, to amortize the dispatch. */
public interface ColumnSource {
    /** Returns the total size of the columns' values, without presence bits. */
    long getValueSize(int[] columns);

    /** Appends the presence bits and the values of the columns, in the given order. */
    void writeColumns(int[] columns, PayloadWriter writer);

    /** Implements {@link #getValueSize} for a source that stores the value size of each column. */
    static long sumSizes(int[] sizeByColumn, int[] columns) {
        long size = 0;
        for (int column : columns) {
            size += sizeByColumn[column];
        }
        return size;
    }
}
