package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import org.jspecify.annotations.Nullable;

/** Scores a {@link WordBatch} one block at a time, with one row per lane. Not thread-safe. */
abstract sealed class WordScorer permits WordLinearScorer, WordTreeScorer {
    private final boolean ordered;
    private @Nullable WordLayout layout;

    /** {@code ordered} is the argument of {@link WordBatch#loadWords}. */
    WordScorer(boolean ordered) {
        this.ordered = ordered;
    }

    abstract void locateInputs(WordLayout layout);

    /** Reads the user and context features of a batch. */
    abstract void startBatch(ColumnTile tile);

    /** Makes null the words of the nullable columns that this scorer reads. Unless {@code isFirstLoad}, a whole block has just been added. */
    abstract void resetBlock(long block, boolean isFirstLoad);

    abstract void scoreBlock(long block, ColumnTile tile, float[] scores, int firstRow);

    final void scoreBatch(WordBatch batch, float[] scores) {
        if (!batch.getWordLayout().equals(layout)) {
            layout = batch.getWordLayout();
            locateInputs(layout);
        }
        long block = batch.prepareBlock();
        for (int firstRow = 0; firstRow < batch.getRowCount(); firstRow += WordLayout.ROW_COUNT) {
            resetBlock(block, firstRow == 0);
            batch.loadWords(firstRow, ordered);
            ColumnTile tile = batch.getTile();
            if (firstRow == 0) {
                startBatch(tile);
            }
            scoreBlock(block, tile, scores, firstRow);
        }
    }
}
