package io.trimfan.reuse.leaf;

import io.trimfan.core.column.WordLayout;

/** One contiguous part of a cached row, and the columns of a tile that it becomes. Not thread-safe. */
sealed interface RowPart permits FixedPart, GroupPart {
    /**
     * Gives this part's columns scratch memory from {@code address}, for {@code rowCapacity} rows, which is a multiple of 64.
     * Returns the end of that memory.
     */
    long assignMemory(long address, int rowCapacity);

    default void startTile() {}

    /**
     * Adds a block of up to 64 rows to the tile, from its row {@code firstRow}. Reads this part of each at its address in
     * {@code cursors}, and advances that address past it.
     */
    void loadBlock(long[] cursors, int firstRow, int rowCount);

    void finishTile(int rowCount);

    /** Adds this part's features to {@code wordLayout}, unless they stay in the tile. */
    default void assignColumns(WordLayout wordLayout) {}

    /** Equals {@link #loadBlock} for {@link io.trimfan.core.column.WordBatch#loadWords}, whose block is at {@code block}. */
    default void loadWords(long[] cursors, int rowCount, long block, boolean ordered) {
        startTile();
        loadBlock(cursors, 0, rowCount);
        finishTile(rowCount);
    }
}
