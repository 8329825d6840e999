package io.trimfan.model.vector;

import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.MultiClassEnsemble;
import java.util.List;

/** Scores a batch once per class. */
final class MultiClassScorer implements BatchScorer {
    private final BatchScorer[] classScorers;
    private final boolean usesSoftmax;

    MultiClassScorer(List<CompiledModel> classes, boolean usesSoftmax) {
        classScorers = classes.stream().map(CompiledModel::createScorer).toArray(BatchScorer[]::new);
        this.usesSoftmax = usesSoftmax;
    }

    @Override
    public void scoreBatch(TiledBatch batch, float[] scores) {
        int rowCount = batch.getRowCount();
        // Each scorer writes to the start of scores, so class 0 comes last.
        for (int index = classScorers.length - 1; index >= 0; index--) {
            classScorers[index].scoreBatch(batch, scores);
            System.arraycopy(scores, 0, scores, index * rowCount, rowCount);
        }
        for (int row = 0; usesSoftmax && row < rowCount; row++) {
            MultiClassEnsemble.applySoftmax(scores, row, rowCount, classScorers.length);
        }
    }
}
