package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnBatch;
import io.trimfan.model.Link;
import io.trimfan.model.TreeEnsemble;

/** Scores an ensemble one tile of rows at a time. Each subclass implements one {@link TreeAlgorithm}. */
abstract sealed class TreeScorer implements BatchScorer permits ScanTreeScorer, IndexTreeScorer, TraversalTreeScorer {
    final TreeEnsemble ensemble;
    final RowTile tile;

    private final double[] tileSums;

    TreeScorer(TreeEnsemble ensemble, InputColumn[] inputs, int maxTileRowCount) {
        this.ensemble = ensemble;
        tile = new RowTile(ensemble.getSignature(), inputs, maxTileRowCount);
        tileSums = new double[maxTileRowCount];
    }

    /** Writes the raw score of each row of the current tile to {@code sums}. */
    abstract void sumTrees(double[] sums);

    @Override
    public final void scoreBatch(ColumnBatch batch, float[] scores) {
        tile.moveToFirst(batch);
        do {
            sumTrees(tileSums);
            writeScores(scores);
        } while (tile.moveToNext());
    }

    private void writeScores(float[] scores) {
        Link link = ensemble.link();
        for (int row = 0; row < tile.getRowCount(); row++) {
            scores[tile.getFirstRow() + row] = link.apply(tileSums[row]);
        }
    }
}
