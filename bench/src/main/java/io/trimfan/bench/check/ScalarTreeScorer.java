package io.trimfan.bench.check;

import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import io.trimfan.bench.generator.TreeSpec;
import io.trimfan.core.feature.Feature;
import java.util.Arrays;

/**
 * Walks each tree once for all rows. The rows that have reached a node share a label. A split relabels only those that
 * leave its default direction, so it never visits a null.
 */
final class ScalarTreeScorer implements ScalarScorer {
    private record Split(
            GeneratedRowBlock.Slot slot, int column, boolean perCandidate, float threshold, boolean defaultLeft) {}

    private final float baseScore;
    private final Split[][] splitsByTree;
    private final float[][] leavesByTree;

    ScalarTreeScorer(TreeSpec spec, GeneratedRowBlock.Layout layout) {
        baseScore = spec.baseScore();
        splitsByTree = spec.trees().stream()
                .map(tree -> tree.splits().stream()
                        .map(split -> locateSplit(split, layout))
                        .toArray(Split[]::new))
                .toArray(Split[][]::new);
        leavesByTree =
                spec.trees().stream().map(tree -> Floats.toArray(tree.leaves())).toArray(float[][]::new);
    }

    private static Split locateSplit(TreeSpec.Split split, GeneratedRowBlock.Layout layout) {
        Feature feature = split.feature().getDefinition();
        GeneratedRowBlock.Slot slot = layout.getSlot(feature);
        return new Split(
                slot,
                slot.firstColumn() + split.elementIndex(),
                feature.scope().isPerCandidate(),
                split.threshold(),
                split.defaultLeft());
    }

    @Override
    public float computePrefix(GeneratedRowBlock block) {
        return baseScore;
    }

    @Override
    public void addTerms(GeneratedRowBlock block, float[] sums) {
        int[] labelByRow = new int[sums.length];
        for (int tree = 0; tree < splitsByTree.length; tree++) {
            float[] leafByLabel = new float[splitsByTree[tree].length + leavesByTree[tree].length];
            Arrays.fill(labelByRow, 0);
            visitNode(tree, 0, 0, block, labelByRow, leafByLabel);
            for (int row = 0; row < sums.length; row++) {
                sums[row] += leafByLabel[labelByRow[row]];
            }
        }
    }

    /** Takes the rows with {@code label} from {@code node} down to their leaves. A new label is a node's index. */
    private void visitNode(
            int tree, int node, int label, GeneratedRowBlock block, int[] labelByRow, float[] leafByLabel) {
        Split[] splits = splitsByTree[tree];
        if (node >= splits.length) {
            leafByLabel[label] = leavesByTree[tree][node - splits.length];
            return;
        }
        Split split = splits[node];
        int defaultChild = 2 * node + (split.defaultLeft() ? 1 : 2);
        int otherChild = 2 * node + (split.defaultLeft() ? 2 : 1);
        int[] rows = block.getNonNullRows(split.slot());
        float[] values = block.getColumn(split.column());
        if (!split.perCandidate()) {
            boolean isDefault = rows.length == 0 || (values[0] < split.threshold()) == split.defaultLeft();
            visitNode(tree, isDefault ? defaultChild : otherChild, label, block, labelByRow, leafByLabel);
            return;
        }
        boolean hasMovedRows = rows.length == labelByRow.length
                ? relabelDenseRows(split, values, label, otherChild, labelByRow)
                : relabelRows(split, rows, values, label, otherChild, labelByRow);
        if (hasMovedRows) {
            visitNode(tree, otherChild, otherChild, block, labelByRow, leafByLabel);
        }
        visitNode(tree, defaultChild, label, block, labelByRow, leafByLabel);
    }

    /** Returns whether any row got {@code newLabel}. The loop has no branch, because none would be predictable. */
    private static boolean relabelRows(
            Split split, int[] rows, float[] values, int label, int newLabel, int[] labelByRow) {
        int defaultLeft = split.defaultLeft() ? 1 : 0;
        int movedCount = 0;
        for (int index = 0; index < rows.length; index++) {
            int left = values[index] < split.threshold() ? 1 : 0;
            int moved = (labelByRow[rows[index]] == label ? 1 : 0) & (left ^ defaultLeft);
            labelByRow[rows[index]] += moved * (newLabel - label);
            movedCount += moved;
        }
        return movedCount > 0;
    }

    /** Like {@link #relabelRows}, for a column without nulls. Masks replace the comparisons, which the JIT would not vectorize. */
    private static boolean relabelDenseRows(Split split, float[] values, int label, int newLabel, int[] labelByRow) {
        int defaultLeftMask = split.defaultLeft() ? -1 : 0;
        float threshold = split.threshold();
        for (int row = 0; row < labelByRow.length; row++) {
            int leftMask = (int) Math.signum(values[row] - threshold) >> 31;
            int labelMask = ((labelByRow[row] ^ label) - 1) >> 31;
            int movedMask = labelMask & (leftMask ^ defaultLeftMask);
            labelByRow[row] ^= movedMask & (label ^ newLabel);
        }
        return Ints.contains(labelByRow, newLabel);
    }
}
