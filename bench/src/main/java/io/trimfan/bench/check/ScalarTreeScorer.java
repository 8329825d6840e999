package io.trimfan.bench.check;

import com.google.common.primitives.Floats;
import io.trimfan.bench.generator.TreeSpec;

/** Divides the rows at each split from a tree's root down, and adds each leaf to the rows that reach it. */
final class ScalarTreeScorer implements ScalarScorer {
    private record Split(RowBlock.Slot slot, int elementOffset, float threshold, boolean defaultLeft) {}

    private final float baseScore;
    private final Split[][] splitsByTree;
    private final float[][] leavesByTree;

    ScalarTreeScorer(TreeSpec spec, RowBlock.Layout layout) {
        baseScore = spec.baseScore();
        splitsByTree = spec.trees().stream()
                .map(tree -> tree.splits().stream()
                        .map(split -> locateSplit(split, layout))
                        .toArray(Split[]::new))
                .toArray(Split[][]::new);
        leavesByTree =
                spec.trees().stream().map(tree -> Floats.toArray(tree.leaves())).toArray(float[][]::new);
    }

    private static Split locateSplit(TreeSpec.Split split, RowBlock.Layout layout) {
        RowBlock.Slot slot = layout.getSlot(split.feature().getDefinition());
        return new Split(slot, slot.getElementOffset(split.elementIndex()), split.threshold(), split.defaultLeft());
    }

    @Override
    public float computePrefix(RowBlock block) {
        return baseScore;
    }

    @Override
    public void addTerms(RowBlock block, float[] sums) {
        for (int tree = 0; tree < splitsByTree.length; tree++) {
            addLeaves(tree, 0, RowBlock.selectFirstRows(sums.length), block, sums);
        }
    }

    private void addLeaves(int tree, int node, long rows, RowBlock block, float[] sums) {
        Split[] splits = splitsByTree[tree];
        if (node >= splits.length) {
            float leaf = leavesByTree[tree][node - splits.length];
            for (long rest = rows; rest != 0; rest &= rest - 1) {
                sums[Long.numberOfTrailingZeros(rest)] += leaf;
            }
        } else if (rows != 0) {
            long leftRows = selectLeftRows(splits[node], rows, block);
            addLeaves(tree, 2 * node + 1, leftRows, block, sums);
            addLeaves(tree, 2 * node + 2, rows & ~leftRows, block, sums);
        }
    }

    private static long selectLeftRows(Split split, long rows, RowBlock block) {
        if (split.slot().rowCapacity() == 1) {
            return compareRows(split, RowBlock.FIRST_ROW, block) == 0 ? 0 : rows;
        }
        return compareRows(split, rows, block);
    }

    private static long compareRows(Split split, long rows, RowBlock block) {
        long nullRows = rows & block.getNullRows(split.slot());
        long leftRows = split.defaultLeft() ? nullRows : 0;
        for (long rest = rows & ~nullRows; rest != 0; rest &= rest - 1) {
            int row = Long.numberOfTrailingZeros(rest);
            leftRows |= (block.getValue(split.elementOffset(), row) < split.threshold() ? 1L : 0L) << row;
        }
        return leftRows;
    }
}
