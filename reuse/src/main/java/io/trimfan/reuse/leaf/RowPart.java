package io.trimfan.reuse.leaf;

/** One contiguous part of a cached row, and the columns of a tile that it becomes. Not thread-safe. */
sealed interface RowPart permits FixedPart, GroupPart {
    /**
     * Gives this part's columns scratch memory from {@code address}, for {@code rowCapacity} rows, which is a multiple of 64.
     * Returns the end of that memory.
     */
    long assignMemory(long address, int rowCapacity);

    /** Fills the columns from this part of each row, at {@code cursors[row]}, and advances that address past it. */
    void loadColumns(long[] cursors, int rowCount);
}
