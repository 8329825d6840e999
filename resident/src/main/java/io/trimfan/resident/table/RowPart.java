package io.trimfan.resident.table;

import io.trimfan.core.column.WordLayout;

/**
 * One part of a {@link RowLayout}, and the columns that it becomes. Each method that takes {@link BlockRows} advances their
 * cursors past this part, and adds to their unread bytes. Not thread-safe.
 */
sealed interface RowPart permits FixedPart, SparsePart, VariablePart, SkippedPart {
    /**
     * Gives this part's columns scratch memory from {@code address}, for {@code rowCapacity} rows, which is a multiple of 64.
     * Returns the end of that memory.
     */
    long assignMemory(long address, int rowCapacity);

    default void startTile() {}

    /** Adds {@code block} to the tile, from its row {@code firstRow}. */
    void loadBlock(BlockRows block, int firstRow);

    default void finishTile(int rowCount) {}

    /** Adds this part's features to {@code wordLayout}, unless they stay in the tile. */
    default void assignColumns(WordLayout wordLayout) {}

    /** Equals {@link #loadBlock} for {@link io.trimfan.core.column.WordBatch#loadWords}, whose block is at {@code words}. */
    default void loadWords(BlockRows block, long words, boolean ordered) {
        startTile();
        loadBlock(block, 0);
        finishTile(block.rowCount);
    }
}
