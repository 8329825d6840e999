package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnBatch;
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

    public void countStrings(ColumnBatch batch, Listener listener) {
        dictionaryByFeatureIndex.forEach((featureIndex, dictionary) -> {
            int stringCount = batch.getValueCount(featureIndex);
            StringCursor cursor = new StringCursor(featureIndex, dictionary, stringCount);
            cursor.moveToFirst(batch);
            cursor.encodeStrings(batch.getSegment(), stringCount);
            int unseenCount = 0;
            for (int index = 0; index < stringCount; index++) {
                unseenCount += Double.isNaN(cursor.getCode(index)) ? 1 : 0;
            }
            listener.recordStrings(
                    batch.getSignature().getFeatures().get(featureIndex).name(), stringCount, unseenCount);
        });
    }
}
