package io.trimfan.core.column;

import io.trimfan.core.catalog.Signature;

/** The candidates of one frame, which a scorer reads as consecutive tiles of columns. Not thread-safe. */
public interface TiledBatch {
    /** Returns the signature that feature indexes refer to. */
    Signature getSignature();

    int getRowCount();

    /** Returns the {@code maxRowCount} that costs least per row, for a scorer that has little cost per tile. */
    int getPreferredTileRowCount();

    /**
     * Returns at least one row, in a tile that is valid until the next call.
     *
     * @param firstRow 0, or the end of the previous tile; less than {@link #getRowCount}
     * @param maxRowCount a multiple of 64, up to {@link ColumnTile#MAX_ROW_COUNT}; the same for all tiles from row 0
     */
    ColumnTile loadTile(int firstRow, int maxRowCount);

    /** Replaces the listener of {@link #reportProgress}. It may throw to end the batch. */
    void setProgressListener(Runnable listener);

    /** Shows that the scorer is running. Each load does so, and a scorer that spends long on a tile must too, where its state is valid for another batch. */
    void reportProgress();
}
