package io.trimfan.model.vector;

import io.trimfan.core.column.TiledBatch;

/** Scores batches with one model. It owns reusable scratch memory, so it is not thread-safe. */
public interface BatchScorer {
    /** Writes the score of each row of {@code batch} to the same index of {@code scores}, which may be longer. */
    void scoreBatch(TiledBatch batch, float[] scores);
}
