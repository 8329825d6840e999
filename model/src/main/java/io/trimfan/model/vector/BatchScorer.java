package io.trimfan.model.vector;

import io.trimfan.core.column.TiledBatch;

/** Scores batches with one model. It owns reusable scratch memory, so it is not thread-safe. */
public interface BatchScorer {
    /** Writes output {@code o} of row {@code r} to {@code scores[o * batch.getRowCount() + r]}. The array may be longer. */
    void scoreBatch(TiledBatch batch, float[] scores);
}
