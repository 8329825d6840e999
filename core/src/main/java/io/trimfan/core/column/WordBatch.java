package io.trimfan.core.column;

/**
 * A batch of row-major origin, for which blocks of word columns cost less than tiles: no element is narrowed, and no column is
 * compacted. See {@link WordLayout} and journal/resident-tables.md. Not thread-safe.
 */
public interface WordBatch extends TiledBatch {
    /** Returns the same instance for every call. It locates only the features that {@link WordLayout#supportsFeature} accepts. */
    WordLayout getWordLayout();

    /** Returns the address of the block, which is valid until the batch ends or a tile is loaded. Its content is arbitrary. */
    long prepareBlock();

    /**
     * Writes up to {@link WordLayout#ROW_COUNT} rows to the block. It leaves the words of nulls unchanged, so the caller first
     * fills each nullable column that it reads, with the word that suits it best.
     *
     * @param firstRow 0, or the end of the previous block; less than {@link #getRowCount}
     * @param ordered whether nullable floats are stored as integers of the same order; see {@link WordLayout#getOrderMask}
     */
    void loadWords(int firstRow, boolean ordered);

    /** Returns the rest of the latest block: its row count, user and context features, lists and strings. */
    ColumnTile getTile();
}
