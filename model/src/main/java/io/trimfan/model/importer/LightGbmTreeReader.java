package io.trimfan.model.importer;

import static io.trimfan.model.importer.Numbers.checkFinite;
import static io.trimfan.model.importer.Numbers.checkIndex;
import static io.trimfan.model.tree.InputEncoding.ZERO_THRESHOLD;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableDoubleArray;
import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.model.tree.InputEncoding.Numeric;
import io.trimfan.model.tree.TreeNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Converts one tree of a LightGBM model. */
final class LightGbmTreeReader {
    // decision_type: bit 0 marks a categorical split, bit 1 the default direction, and bits 2-3 hold the missing type.
    private static final int CATEGORICAL_MASK = 1;
    private static final int DEFAULT_LEFT_MASK = 2;
    private static final int MISSING_TYPE_SHIFT = 2;
    private static final int MISSING_TYPE_NONE = 0;
    private static final int MISSING_TYPE_ZERO = 1;
    private static final int MISSING_TYPE_COUNT = 3;

    // LightGBM truncates before it tests the sign, so values in (-1, 0) are category 0.
    private static final double MIN_CATEGORY_VALUE = Math.nextUp(-1.0);

    /** Maps a training column to an input of the ensemble. */
    interface InputResolver {
        int getInputIndex(int column, Numeric encoding);
    }

    private final LightGbmSection tree;
    private final EnsembleBuilder builder;
    private final InputResolver inputs;
    private final int splitCount;
    private final int[] columns;
    private final double[] thresholds;
    private final int[] decisionTypes;
    private final int[] leftChildren;
    private final int[] rightChildren;
    private final double[] leafValues;
    private final List<ImmutableSet<Integer>> categorySets = new ArrayList<>();
    private final List<TreeNode> linearLeaves = new ArrayList<>();

    LightGbmTreeReader(LightGbmSection tree, EnsembleBuilder builder, InputResolver inputs) {
        this.tree = tree;
        this.builder = builder;
        this.inputs = inputs;
        leafValues = tree.getDoubles("leaf_value", tree.getInt("num_leaves"));
        splitCount = leafValues.length - 1;
        columns = tree.getInts("split_feature", splitCount);
        thresholds = tree.getDoubles("threshold", splitCount);
        decisionTypes = tree.getInts("decision_type", splitCount);
        leftChildren = tree.getInts("left_child", splitCount);
        rightChildren = tree.getInts("right_child", splitCount);
    }

    TreeNode readTree() {
        if (tree.getInt("num_cat") > 0) {
            readCategorySets(tree.getInt("num_cat"));
        }
        if (tree.hasKey("is_linear") && tree.getInt("is_linear") != 0) {
            readLinearLeaves();
        }
        return splitCount == 0 ? readLeaf(0, 0) : readSplit(0, 0);
    }

    // A negative child is the bitwise complement of a leaf index.
    private TreeNode readChild(int child, int depth) {
        return child < 0 ? readLeaf(~child, depth) : readSplit(child, depth);
    }

    private TreeNode readLeaf(int leaf, int depth) {
        builder.visitNode(splitCount + checkIndex(leaf, leafValues.length, "leaf index"), depth);
        double value = checkFinite(leafValues[leaf], "leaf_value");
        return linearLeaves.isEmpty() ? new TreeNode.Leaf(value) : linearLeaves.get(leaf);
    }

    private TreeNode readSplit(int split, int depth) {
        builder.visitNode(checkIndex(split, splitCount, "node index"), depth);
        TreeNode left = readChild(leftChildren[split], depth + 1);
        TreeNode right = readChild(rightChildren[split], depth + 1);
        int decisionType = decisionTypes[split];
        double threshold = thresholds[split];
        if ((decisionType & CATEGORICAL_MASK) != 0) {
            return new TreeNode.CategoricalSplit(
                    inputs.getInputIndex(columns[split], Numeric.IDENTITY),
                    categorySets.get(checkIndex((long) threshold, categorySets.size(), "categorical threshold")),
                    MIN_CATEGORY_VALUE,
                    /* missingGoesLeft= */ false,
                    left,
                    right);
        }
        int missingType = checkIndex(decisionType >> MISSING_TYPE_SHIFT, MISSING_TYPE_COUNT, "missing type");
        Numeric encoding = missingType == MISSING_TYPE_ZERO ? Numeric.ZERO_AS_MISSING : Numeric.IDENTITY;
        // Without a missing type, LightGBM compares a missing value as zero.
        boolean missingGoesLeft =
                missingType == MISSING_TYPE_NONE ? 0 <= threshold : (decisionType & DEFAULT_LEFT_MASK) != 0;
        return new TreeNode.NumericSplit(
                inputs.getInputIndex(columns[split], encoding),
                adjustThreshold(threshold),
                missingGoesLeft,
                left,
                right);
    }

    // LightGBM flushes tiny inputs to zero. Moving the threshold so that they all fall on the same side as zero has
    // the same effect, and costs nothing per row.
    private static double adjustThreshold(double threshold) {
        if (Math.abs(threshold) > ZERO_THRESHOLD) {
            return threshold;
        }
        return threshold >= 0 ? ZERO_THRESHOLD : Math.nextDown(-ZERO_THRESHOLD);
    }

    // cat_boundaries delimits one bitset per categorical split in cat_threshold, an array of uint32 words.
    private void readCategorySets(int setCount) {
        int[] boundaries = tree.getInts("cat_boundaries", setCount + 1);
        double[] words = tree.getDoubles("cat_threshold", boundaries[setCount]);
        for (int i = 0; i < setCount; i++) {
            int end = checkIndex(boundaries[i + 1], words.length + 1, "cat_boundaries value");
            int start = checkIndex(boundaries[i], end + 1, "cat_boundaries value");
            int wordCount = checkIndex(end - start, Integer.MAX_VALUE / Integer.SIZE, "category bitset length");
            categorySets.add(builder.collectCategories(IntStream.range(0, wordCount * Integer.SIZE)
                    .filter(bit -> (((long) words[start + bit / Integer.SIZE] >> (bit % Integer.SIZE)) & 1) != 0)));
        }
    }

    // leaf_features and leaf_coeff concatenate the terms of all leaves, and num_features has each leaf's term count.
    private void readLinearLeaves() {
        double[] intercepts = tree.getDoubles("leaf_const", leafValues.length);
        int[] termCounts = tree.getInts("num_features", leafValues.length);
        int totalTermCount = Arrays.stream(termCounts).sum();
        int[] termColumns = tree.getInts("leaf_features", totalTermCount);
        double[] coefficients = tree.getDoubles("leaf_coeff", totalTermCount);
        int start = 0;
        for (int leaf = 0; leaf < leafValues.length; leaf++) {
            int end = start + checkIndex(termCounts[leaf], totalTermCount - start + 1, "num_features value");
            linearLeaves.add(new TreeNode.LinearLeaf(
                    checkFinite(intercepts[leaf], "leaf_const"),
                    ImmutableIntArray.copyOf(Arrays.stream(termColumns, start, end)
                            .map(column -> inputs.getInputIndex(column, Numeric.FLUSH_TO_ZERO))),
                    ImmutableDoubleArray.copyOf(Arrays.stream(coefficients, start, end)
                            .map(coefficient -> checkFinite(coefficient, "leaf_coeff"))),
                    leafValues[leaf]));
            start = end;
        }
    }
}
