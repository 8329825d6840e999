package io.trimfan.bench.check;

import com.google.common.collect.Lists;
import com.google.common.primitives.Floats;
import io.trimfan.bench.generator.TreeSpec;
import java.util.List;

/** Walks each tree from its root, and adds the leaves in float32, in tree order. */
final class ScalarTreeScorer implements ScalarScorer {
    private final float baseScore;
    private final int treeCount;
    private final int splitsPerTree;
    private final int[] elementIndexes;
    private final float[] thresholds;
    private final int[] defaultLeft;
    private final float[] leaves;

    ScalarTreeScorer(TreeSpec spec, ReferenceRow.Layout layout) {
        List<TreeSpec.Split> splits = spec.getSplits();
        baseScore = spec.baseScore();
        treeCount = spec.trees().size();
        splitsPerTree = splits.size() / treeCount;
        elementIndexes = splits.stream()
                .mapToInt(
                        split -> layout.getSlot(split.feature().getDefinition()).firstElement() + split.elementIndex())
                .toArray();
        thresholds = Floats.toArray(Lists.transform(splits, TreeSpec.Split::threshold));
        defaultLeft =
                splits.stream().mapToInt(split -> split.defaultLeft() ? 1 : 0).toArray();
        leaves = Floats.toArray(
                spec.trees().stream().flatMap(tree -> tree.leaves().stream()).toList());
    }

    @Override
    public float computePrefix(ReferenceRow row) {
        return baseScore;
    }

    @Override
    public float scoreRow(ReferenceRow row, float prefix) {
        float sum = prefix;
        for (int tree = 0; tree < treeCount; tree++) {
            int node = 0;
            while (node < splitsPerTree) {
                int split = tree * splitsPerTree + node;
                float value = row.getElement(elementIndexes[split]);
                boolean goesLeft = Float.isNaN(value) ? defaultLeft[split] == 1 : value < thresholds[split];
                node = 2 * node + (goesLeft ? 1 : 2);
            }
            sum += leaves[tree * (splitsPerTree + 1) + node - splitsPerTree];
        }
        return sum;
    }
}
