package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.model.vector.WordKernels.SPLIT_SIZE;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.NullColumns;
import io.trimfan.core.column.WordLayout;
import io.trimfan.model.TreeEnsemble;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Scores {@link MaskTrees} on word columns. It resolves the splits on user and context features once per batch, and lists the
 * other reachable splits. {@link WordKernels#addTrees} runs that program on each block.
 */
final class WordTreeScorer extends WordScorer {
    private final MaskTrees trees;
    private final float baseScore;
    private final TileInputs inputs;
    private final SplitEvaluator evaluator;
    private final SplitVisit visit = new SplitVisit();

    /** Every row split in the form of the kernel, for the current layout. */
    private final MemorySegment allSplits;

    // By subtree, for the current batch: the leaves that it reaches, and the end of its listed splits or 0.
    private final int[] reachableLeaves;
    private final int[] splitEnds;

    // The program: the reachable splits, and the subtrees that add something.
    private final MemorySegment splits;
    private final MemorySegment subtrees;
    private long subtreeEnd;

    private final NullColumns nullColumns;
    private final MemorySegment scratch = NativeMemory.allocateAligned(WordKernels.STRIP_SIZE);

    WordTreeScorer(TreeEnsemble ensemble, MaskTrees trees) {
        super(ensemble.link(), true);
        this.trees = trees;
        baseScore = (float) ensemble.baseScore();
        inputs = new TileInputs(trees.source.inputs, WordLayout.ROW_COUNT);
        evaluator = new SplitEvaluator(trees.source, inputs, new RowSets(0));
        allSplits = NativeMemory.allocateAligned((long) trees.rowSplits.size() * SPLIT_SIZE);
        splits = NativeMemory.allocateAligned(allSplits.byteSize());
        nullColumns = new NullColumns(trees.nullableInputs.length);
        reachableLeaves = new int[trees.allLeaves.length];
        splitEnds = new int[reachableLeaves.length];
        subtrees = NativeMemory.allocateAligned((long) reachableLeaves.length * WordKernels.SUBTREE_SIZE);
    }

    @Override
    void locateInputs(WordLayout layout) {
        nullColumns.clear();
        for (int inputIndex : trees.nullableInputs) {
            nullColumns.addColumn(locateInput(layout, inputIndex), WordLayout.NULL_WORD);
        }
        for (int index = 0; index < trees.rowSplits.size(); index++) {
            MaskTrees.RowSplit split = trees.rowSplits.get(index);
            int location = locateInput(layout, split.inputIndex());
            long address = allSplits.address() + (long) index * SPLIT_SIZE;
            // A load from a few bytes before the column replaces a shift.
            ALL.set(
                    INT,
                    address,
                    (int) WordLayout.getColumnOffset(location) - WordLayout.getShift(location) / Byte.SIZE);
            ALL.set(INT, address + WordKernels.ADDEND_OFFSET, split.addend());
            ALL.set(INT, address + WordKernels.BOUND_OFFSET, split.bound());
            ALL.set(INT, address + WordKernels.KEPT_LEAVES_OFFSET, split.keptLeaves());
        }
    }

    @Override
    float startBatch(ColumnTile tile) {
        System.arraycopy(trees.allLeaves, 0, reachableLeaves, 0, reachableLeaves.length);
        trees.comparisons.applySplits(tile, reachableLeaves);
        if (trees.predicateSplits.length > 0) {
            applyPredicates(tile);
        }
        listSplits();
        listSubtrees();
        return baseScore;
    }

    @Override
    void addBlock(long block, ColumnTile tile, long sums) {
        for (int strip = 0; strip < tile.getRowCount() * Integer.BYTES; strip += WordKernels.STRIP_SIZE) {
            WordKernels.addTrees(
                    block + strip, splits.address(), subtrees.address(), subtreeEnd, scratch.address(), sums + strip);
        }
    }

    @Override
    void resetBlock(long block, boolean isFirstLoad) {
        nullColumns.fillColumns(block);
    }

    private int locateInput(WordLayout layout, int inputIndex) {
        return layout.locateElement(trees.source.featureIndexes[inputIndex], trees.source.elementIndexes[inputIndex]);
    }

    private void applyPredicates(ColumnTile tile) {
        inputs.setColumns(tile);
        for (MaskTrees.RequestSplit split : trees.predicateSplits) {
            visit.tag = split.tag();
            visit.operand = split.operand();
            evaluator.locateColumn(visit);
            reachableLeaves[split.subtree()] &= split.getMask(evaluator.evaluateScalar(visit));
        }
    }

    /** Keeps the splits that can clear a reachable leaf. There is no branch on another, which the next one overwrites. */
    private void listSplits() {
        Arrays.fill(splitEnds, 0);
        int[] subtreeIndexes = trees.rowSplitSubtrees;
        long source = allSplits.address();
        long target = splits.address();
        int end = 0;
        for (int index = 0; index < subtreeIndexes.length; index++) {
            long split = boundAddress(source + (long) index * SPLIT_SIZE);
            long listed = boundAddress(target + end);
            long secondHalf = ALL.get(LONG, split + Long.BYTES);
            ALL.set(LONG, listed, ALL.get(LONG, split));
            ALL.set(LONG, listed + Long.BYTES, secondHalf);
            int subtree = subtreeIndexes[index];
            int clearedLeaves = reachableLeaves[subtree] & ~(int) (secondHalf >>> Integer.SIZE);
            end += ((clearedLeaves | -clearedLeaves) >> (Integer.SIZE - 1)) & SPLIT_SIZE;
            splitEnds[subtree] = end;
        }
    }

    /** A subtree of which only the guards' leaf is reachable has no listed split, and is left out. */
    private void listSubtrees() {
        long end = subtrees.address();
        int splitEnd = 0;
        for (int subtree = 0; subtree < reachableLeaves.length; subtree++) {
            splitEnd = Math.max(splitEnd, splitEnds[subtree]);
            long listed = boundAddress(end);
            ALL.set(INT, listed, splitEnd);
            ALL.set(INT, listed + WordKernels.REACHABLE_LEAVES_OFFSET, reachableLeaves[subtree]);
            ALL.set(
                    LONG,
                    listed + WordKernels.LEAF_VALUES_OFFSET,
                    trees.leafValues.address() + (long) subtree * MaskTrees.LEAF_TABLE_SIZE);
            int otherLeaves = reachableLeaves[subtree] ^ trees.guardLeaves[subtree];
            end += ((otherLeaves | -otherLeaves) >> (Integer.SIZE - 1)) & WordKernels.SUBTREE_SIZE;
        }
        subtreeEnd = end;
    }
}
