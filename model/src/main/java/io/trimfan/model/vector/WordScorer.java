package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.model.Link;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Scores a {@link WordBatch} one block at a time, with one row per lane and float32 sums. Not thread-safe. */
abstract sealed class WordScorer permits WordLinearScorer, WordTreeScorer {
    private final Link link;
    private final boolean ordered;
    private final MemorySegment sums = NativeMemory.allocateAligned(WordLayout.COLUMN_SIZE);
    private @Nullable WordLayout layout;

    /** {@code ordered} is the argument of {@link WordBatch#loadWords}. */
    WordScorer(Link link, boolean ordered) {
        this.link = link;
        this.ordered = ordered;
    }

    abstract void locateInputs(WordLayout layout);

    /** Reads the user and context features of a batch, and returns the initial sum of each row. */
    abstract float startBatch(ColumnTile tile);

    /** Makes null the words of the nullable columns that this scorer reads. Unless {@code isFirstLoad}, a whole block has just been added. */
    abstract void resetBlock(long block, boolean isFirstLoad);

    abstract void addBlock(long block, ColumnTile tile, long sums);

    final void scoreBatch(WordBatch batch, float[] scores) {
        if (!batch.getWordLayout().equals(layout)) {
            layout = batch.getWordLayout();
            locateInputs(layout);
        }
        long block = batch.prepareBlock();
        float initialSum = 0;
        for (int firstRow = 0; firstRow < batch.getRowCount(); firstRow += WordLayout.ROW_COUNT) {
            resetBlock(block, firstRow == 0);
            batch.loadWords(firstRow, ordered);
            ColumnTile tile = batch.getTile();
            if (firstRow == 0) {
                initialSum = startBatch(tile);
            }
            ScalarKernels.fillFloats(sums.address(), WordLayout.ROW_COUNT, initialSum);
            addBlock(block, tile, sums.address());
            ScalarKernels.applyLink(link, sums.address(), scores, firstRow, tile.getRowCount());
        }
    }
}
