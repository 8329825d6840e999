package io.trimfan.model.vector;

import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.OutputLink;
import io.trimfan.model.TreeEnsemble;

/** Scores an ensemble one tile of rows at a time. Each subclass implements one {@link TreeAlgorithm}. */
abstract sealed class TreeScorer implements BatchScorer permits ScanTreeScorer, IndexTreeScorer, TraversalTreeScorer {
    final TreeEnsemble ensemble;
    final TileInputs tile;

    private final double[] tileSums;

    TreeScorer(TreeEnsemble ensemble, InputColumn[] inputs, int maxTileRowCount) {
        this.ensemble = ensemble;
        tile = new TileInputs(inputs, maxTileRowCount);
        tileSums = new double[maxTileRowCount];
    }

    /** Writes the raw score of each row of the current tile of {@code batch} to {@code sums}. */
    abstract void sumTrees(TiledBatch batch, double[] sums);

    @Override
    public final void scoreBatch(TiledBatch batch, float[] scores) {
        for (int firstRow = 0; firstRow < batch.getRowCount(); firstRow += tile.getRowCount()) {
            tile.setColumns(batch.loadTile(firstRow, tileSums.length));
            sumTrees(batch, tileSums);
            writeScores(scores, firstRow);
        }
    }

    private void writeScores(float[] scores, int firstRow) {
        OutputLink link = ensemble.link();
        for (int row = 0; row < tile.getRowCount(); row++) {
            scores[firstRow + row] = link.apply(tileSums[row]);
        }
    }
}
