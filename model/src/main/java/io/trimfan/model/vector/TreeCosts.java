package io.trimfan.model.vector;

import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Estimates the time that each {@link TreeAlgorithm} takes for one ensemble and batch size. The constants are fitted to
 * the measurements in journal/tree-scoring.md and
 * journal/leaf-masks.md. A wrong estimate costs time, and never changes a score.
 */
final class TreeCosts {
    private static final int MAX_SAMPLED_TREE_COUNT = 32;
    private static final int BATCH_SIZE_CLASS_COUNT = 10;

    /** The saving per batch that justifies the memory and the warm-up of an additional algorithm. */
    private static final double MIN_SAVED_NANOS = 30_000;

    /** Each scoring thread has a list of these, of 16 bytes each. */
    private static final int MAX_MASK_RANGE_COUNT = 250_000;

    private final TreeEnsemble ensemble;
    private final InputColumn[] inputs;
    private final int rowCount;

    // Expected totals of one batch, assuming that all leaves of a tree are equally likely.
    private double moveCount;
    private double stepCount;
    private double scannedSplitCount;
    private double scalarSplitCount;
    private double predicateCallCount;
    private double requestSplitCount;
    private double maskRangeCount;
    private double reachedMaskRangeCount;
    private double subtreeCount;
    private final BitSet binnedInputs = new BitSet();

    private TreeCosts(TreeEnsemble ensemble, InputColumn[] inputs, int rowCount) {
        this.ensemble = ensemble;
        this.inputs = inputs;
        this.rowCount = rowCount;
        int stride = Math.ceilDiv(ensemble.trees().size(), MAX_SAMPLED_TREE_COUNT);
        for (int treeIndex = 0; treeIndex < ensemble.trees().size(); treeIndex += stride) {
            TreeNode tree = ensemble.trees().get(treeIndex);
            moveCount += stride * estimateMoveCount(tree);
            countVisits(tree, tree.countLeaves(), stride, rowCount);
            countMaskSplits(tree, tree.countLeaves(), stride, stride);
            subtreeCount += stride * MaskTrees.countSubtrees(tree, 0);
            double guardCount = stride * MaskTrees.countGuards(tree, 0);
            maskRangeCount += guardCount;
            reachedMaskRangeCount += guardCount;
        }
    }

    /** Returns at index {@code i} the algorithm for batches of {@code 2^i} to {@code 2^(i + 1) - 1} rows. */
    static List<TreeAlgorithm> selectAlgorithms(TreeEnsemble ensemble) {
        if (!TreeAlgorithm.SCAN.supportsEnsemble(ensemble)) {
            return List.of(TreeAlgorithm.TRAVERSAL);
        }
        InputColumn[] inputs = InputColumn.compileInputs(ensemble);
        List<TreeCosts> costsBySize = IntStream.range(0, BATCH_SIZE_CLASS_COUNT)
                .mapToObj(log2 -> new TreeCosts(ensemble, inputs, (3 << log2) / 2))
                .toList();
        TreeAlgorithm largeBatchAlgorithm = costsBySize.getLast().findFastest();
        return costsBySize.stream()
                .map(costs -> {
                    TreeAlgorithm fastest = costs.findFastest();
                    double savedNanos = costs.estimateNanos(largeBatchAlgorithm) - costs.estimateNanos(fastest);
                    return savedNanos > MIN_SAVED_NANOS ? fastest : largeBatchAlgorithm;
                })
                .toList();
    }

    private TreeAlgorithm findFastest() {
        return Collections.min(List.of(TreeAlgorithm.values()), Comparator.comparingDouble(this::estimateNanos));
    }

    private double estimateNanos(TreeAlgorithm algorithm) {
        double treeCount = ensemble.trees().size();
        double valueCount = (double) rowCount
                * Arrays.stream(inputs).filter(InputColumn::perCandidate).count();
        return switch (algorithm) {
            case SCAN ->
                (45 + 0.08 * rowCount) * scannedSplitCount
                        + 25 * scalarSplitCount
                        + 6 * predicateCallCount
                        + 50 * treeCount;
            case INDEX -> {
                double tileNanos = 6.5 * moveCount + 150 * treeCount + 90.0 * inputs.length;
                yield Math.ceilDiv(rowCount, BitmapIndex.MAX_ROW_COUNT) * tileNanos
                        + 10 * valueCount
                        + rowCount * treeCount;
            }
            case MASK -> estimateMaskNanos();
            case TRAVERSAL -> 6 * stepCount + 20 * predicateCallCount + 25.0 * inputs.length + 2 * valueCount;
        };
    }

    private double estimateMaskNanos() {
        if (maskRangeCount > MAX_MASK_RANGE_COUNT) {
            return Double.POSITIVE_INFINITY;
        }
        double vectorCount = (double) WordLayout.ROW_COUNT / Species.INT_LANE_COUNT;
        double subtreeNanos = ensemble.precision() == Precision.FLOAT32 ? 1.5 * vectorCount : 35;
        double widenedCount = ensemble.getSignature().getFeatures().stream()
                .filter(WordLayout::needsColumns)
                .mapToLong(Feature::getElementCount)
                .sum();
        double blockNanos =
                0.45 * vectorCount * reachedMaskRangeCount + subtreeNanos * subtreeCount + 40 * widenedCount;
        return Math.ceilDiv(rowCount, WordLayout.ROW_COUNT) * blockNanos
                + 2.5 * maskRangeCount
                + 8 * requestSplitCount
                + 12.0 * rowCount * binnedInputs.cardinality();
    }

    /** Adds a subtree that occurs {@code weight} times, and that the user and context allow {@code reachedWeight} times. */
    private void countMaskSplits(TreeNode node, int leafCount, double weight, double reachedWeight) {
        if (!(node instanceof TreeNode.Split split)) {
            return;
        }
        InputColumn input = inputs[split.inputIndex()];
        if (input.perCandidate()) {
            int rangeCount = estimateRangeCount(split);
            maskRangeCount += weight * rangeCount;
            reachedMaskRangeCount += reachedWeight * rangeCount;
            if (BinnedInputs.needsBins(ensemble, input, split)) {
                binnedInputs.set(split.inputIndex());
            }
        } else {
            requestSplitCount += weight;
        }
        int childLeafCount = split.left().countLeaves();
        for (TreeNode child : List.of(split.left(), split.right())) {
            double share = input.perCandidate() ? 1 : (double) childLeafCount / leafCount;
            countMaskSplits(child, childLeafCount, weight, reachedWeight * share);
            childLeafCount = leafCount - childLeafCount;
        }
    }

    /** Returns the cost of a split on a candidate feature in {@link TreeAlgorithm#MASK}, as a number of range tests. */
    private static int estimateRangeCount(TreeNode.Split split) {
        if (!(split instanceof TreeNode.CategoricalSplit categorical)) {
            return 1;
        }
        // Adjacent categories share a range, and unused ones a bin.
        int maxCategory = categorical.categories().stream().reduce(0, Math::max);
        int chunkCount = maxCategory / BinnedInputs.CHUNK_BIN_COUNT + 1;
        return Math.min(categorical.categories().size(), chunkCount * MaskTrees.RANGES_PER_BITSET);
    }

    private static double estimateMoveCount(TreeNode node) {
        if (!(node instanceof TreeNode.Split split)) {
            return 0;
        }
        int ownMoveCount = split instanceof TreeNode.CategoricalSplit categorical
                ? categorical.categories().size()
                : 1;
        return ownMoveCount + estimateMoveCount(split.left()) + estimateMoveCount(split.right());
    }

    /** Adds a subtree that {@code nodeRowCount} rows are expected to reach, {@code weight} times per batch. */
    private void countVisits(TreeNode node, int leafCount, double weight, double nodeRowCount) {
        if (!(node instanceof TreeNode.Split split)) {
            return;
        }
        InputColumn input = inputs[split.inputIndex()];
        boolean dividesRows = rowCount > 1 && input.perCandidate();
        double visitCount = weight * -Math.expm1(-nodeRowCount);
        stepCount += weight * nodeRowCount;
        scannedSplitCount += dividesRows ? visitCount : 0;
        scalarSplitCount += dividesRows ? 0 : weight * Math.min(nodeRowCount, 1);
        predicateCallCount += split instanceof TreeNode.NumericSplit && input.isMonotonic() ? 0 : weight * nodeRowCount;
        int childLeafCount = split.left().countLeaves();
        for (TreeNode child : List.of(split.left(), split.right())) {
            double share = (double) childLeafCount / leafCount;
            countVisits(
                    child,
                    childLeafCount,
                    dividesRows ? weight : weight * share,
                    dividesRows ? nodeRowCount * share : nodeRowCount);
            childLeafCount = leafCount - childLeafCount;
        }
    }
}
