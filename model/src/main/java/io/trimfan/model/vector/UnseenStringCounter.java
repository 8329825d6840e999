package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.Model;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.TreeInput;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the strings that a model's training never saw, and that it therefore scores as missing. It makes its own pass
 * over a batch, so that scorers do no counting. Thread-safe.
 */
public final class UnseenStringCounter {
    /** Receives the counts of one string feature. Nulls are in neither count. */
    public interface Listener {
        void recordStrings(String featureName, int stringCount, int unseenCount);
    }

    private final Map<Integer, StringDictionary> dictionaryByFeatureIndex = new HashMap<>();

    public UnseenStringCounter(Model model) {
        if (model instanceof TreeEnsemble ensemble) {
            for (TreeInput input : ensemble.inputs()) {
                if (input.encoding() instanceof InputEncoding.StringCodes codes) {
                    dictionaryByFeatureIndex.put(input.featureIndex(), new StringDictionary(codes));
                }
            }
        }
    }

    public boolean hasStringFeatures() {
        return !dictionaryByFeatureIndex.isEmpty();
    }

    /** Counts the strings of the batch's first tile, as a sample. */
    public void countStrings(TiledBatch batch, Listener listener) {
        if (batch.getRowCount() == 0) {
            return;
        }
        ColumnTile tile = batch.loadTile(0, ColumnTile.MAX_ROW_COUNT);
        dictionaryByFeatureIndex.forEach((featureIndex, dictionary) -> {
            int stringCount = tile.getValueCount(featureIndex);
            TileStrings strings = new TileStrings(featureIndex, dictionary, stringCount);
            strings.encodeStrings(tile);
            int unseenCount = 0;
            for (int index = 0; index < stringCount; index++) {
                unseenCount += Double.isNaN(strings.getCode(index)) ? 1 : 0;
            }
            listener.recordStrings(
                    batch.getSignature().getFeatures().get(featureIndex).name(), stringCount, unseenCount);
        });
    }
}
