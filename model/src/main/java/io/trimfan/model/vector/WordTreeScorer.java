package io.trimfan.model.vector;

import static io.trimfan.model.vector.WordKernels.ADDEND_INDEX;
import static io.trimfan.model.vector.WordKernels.BOUND_INDEX;
import static io.trimfan.model.vector.WordKernels.KEPT_LEAVES_INDEX;
import static io.trimfan.model.vector.WordKernels.SPLIT_LENGTH;
import static io.trimfan.model.vector.WordKernels.SUBTREE_LENGTH;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.NullColumns;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.Precision;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Scores {@link MaskTrees} on word columns. It resolves the splits on user and context features once per batch, and lists the
 * other reachable splits. The kernels run that program on each block.
 */
final class WordTreeScorer extends WordScorer {
    /** The masks of this many subtrees stay in the L1 cache between the two kernels. */
    private static final int GROUP_SUBTREE_COUNT = 16;

    private final TreeEnsemble ensemble;
    private final MaskTrees trees;
    private final TileInputs inputs;
    private final SplitEvaluator evaluator;
    private final SplitVisit visit = new SplitVisit();
    private final BinnedInputs.Writer binWriter;
    private final boolean needsTiles;
    private @Nullable WidenedBatch widenedBatch;

    /** By column of a row split, its offset in a block of the current layout. */
    private final int[] columnOffsets;

    private final NullColumns nullColumns;

    // By subtree, for the current batch: the leaves that it reaches, and the end of its listed splits or 0.
    private final int[] reachableLeaves;
    private final int[] splitEnds;

    // The program: the reachable splits, and the subtrees that add something.
    private final int[] splits;
    private final int[] subtrees;
    private int subtreeEnd;

    private final MemorySegment masks =
            NativeMemory.allocateAligned((long) GROUP_SUBTREE_COUNT * WordLayout.COLUMN_SIZE);
    private final MemorySegment float32Sums = NativeMemory.allocateAligned(WordLayout.COLUMN_SIZE);
    private final double[] float64Sums = new double[WordLayout.ROW_COUNT];

    WordTreeScorer(TreeEnsemble ensemble, MaskTrees trees) {
        super(true);
        this.ensemble = ensemble;
        this.trees = trees;
        inputs = new TileInputs(trees.source.inputs, WordLayout.ROW_COUNT);
        evaluator = new SplitEvaluator(trees.source, inputs, new RowSets(0));
        binWriter = trees.binnedInputs.new Writer();
        needsTiles = trees.binnedInputs.getColumnCount() > 0 || !WordLayout.supportsSignature(ensemble.getSignature());
        columnOffsets = new int[trees.source.inputs.length + trees.binnedInputs.getColumnCount()];
        nullColumns = new NullColumns(trees.nullableInputs.length);
        reachableLeaves = new int[trees.allLeaves.length];
        splits = new int[trees.splitFields.length];
        subtrees = new int[reachableLeaves.length * SUBTREE_LENGTH];
        splitEnds = new int[reachableLeaves.length];
    }

    /** Widens the tiles of a batch whose own word columns do not suffice. */
    void scoreAnyBatch(TiledBatch batch, float[] scores) {
        if (batch instanceof WordBatch wordBatch && !needsTiles) {
            scoreBatch(wordBatch, scores);
            return;
        }
        if (widenedBatch == null) {
            widenedBatch = new WidenedBatch(batch, (long) trees.binnedInputs.getColumnCount() * WordLayout.COLUMN_SIZE);
        }
        widenedBatch.setSource(batch);
        scoreBatch(widenedBatch, scores);
    }

    @Override
    void locateInputs(WordLayout layout) {
        int inputCount = trees.source.inputs.length;
        for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
            int location = locateInput(layout, inputIndex);
            // A load from a few bytes before the column replaces a shift.
            columnOffsets[inputIndex] =
                    (int) WordLayout.getColumnOffset(location) - WordLayout.getShift(location) / Byte.SIZE;
        }
        for (int index = 0; index < trees.binnedInputs.getColumnCount(); index++) {
            columnOffsets[inputCount + index] =
                    Math.toIntExact(layout.getBlockSize() + (long) index * WordLayout.COLUMN_SIZE);
        }
        nullColumns.clear();
        for (int inputIndex : trees.nullableInputs) {
            nullColumns.addColumn(locateInput(layout, inputIndex), WordLayout.NULL_WORD);
        }
    }

    @Override
    void startBatch(ColumnTile tile) {
        System.arraycopy(trees.allLeaves, 0, reachableLeaves, 0, reachableLeaves.length);
        trees.comparisons.applySplits(tile, reachableLeaves);
        if (trees.predicateSplits.length > 0) {
            applyPredicates(tile);
        }
        listSplits();
        listSubtrees();
    }

    @Override
    void scoreBlock(long block, ColumnTile tile, float[] scores, int firstRow) {
        if (trees.binnedInputs.getColumnCount() > 0) {
            inputs.setColumns(tile);
            binWriter.writeColumns(inputs, block + columnOffsets[trees.source.inputs.length]);
        }
        boolean isFloat32 = ensemble.precision() == Precision.FLOAT32;
        if (isFloat32) {
            ScalarKernels.fillFloats(float32Sums.address(), WordLayout.ROW_COUNT, (float) ensemble.baseScore());
        } else {
            Arrays.fill(float64Sums, ensemble.baseScore());
        }
        long values = trees.leafValues.address();
        for (int from = 0; from < subtreeEnd; from += GROUP_SUBTREE_COUNT * SUBTREE_LENGTH) {
            int to = Math.min(from + GROUP_SUBTREE_COUNT * SUBTREE_LENGTH, subtreeEnd);
            WordKernels.applySplits(block, splits, subtrees, from, to, masks.address());
            if (trees.setSplitFields.length > 0) {
                applySetSplits(block + columnOffsets[trees.source.inputs.length], from, to);
            }
            if (isFloat32) {
                WordKernels.addLeaves(masks.address(), subtrees, from, to, values, float32Sums.address());
            } else {
                ScalarKernels.addLeaves(masks.address(), subtrees, from, to, values, float64Sums);
            }
        }
        if (isFloat32) {
            ScalarKernels.applyLink(ensemble.link(), float32Sums.address(), scores, firstRow, tile.getRowCount());
        } else {
            for (int row = 0; row < tile.getRowCount(); row++) {
                scores[firstRow + row] = ensemble.link().apply(float64Sums[row]);
            }
        }
    }

    @Override
    void resetBlock(long block, boolean isFirstLoad) {
        nullColumns.fillColumns(block);
    }

    private int locateInput(WordLayout layout, int inputIndex) {
        return layout.locateElement(trees.source.featureIndexes[inputIndex], trees.source.elementIndexes[inputIndex]);
    }

    private void applySetSplits(long binnedColumns, int from, int to) {
        long column = masks.address();
        for (int listed = from; listed < to; listed += SUBTREE_LENGTH, column += WordLayout.COLUMN_SIZE) {
            int[] starts = trees.setSplitStarts;
            int subtree = subtrees[listed];
            WordKernels.applySetSplits(
                    binnedColumns, trees.setSplitFields, starts[subtree], starts[subtree + 1], column);
        }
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
        int[] fields = trees.splitFields;
        int[] splitSubtrees = trees.splitSubtrees;
        int end = 0;
        for (int index = 0; index < splitSubtrees.length; index++) {
            int split = index * SPLIT_LENGTH;
            int keptLeaves = fields[split + KEPT_LEAVES_INDEX];
            splits[end + KEPT_LEAVES_INDEX] = keptLeaves;
            splits[end] = columnOffsets[fields[split]];
            splits[end + ADDEND_INDEX] = fields[split + ADDEND_INDEX];
            splits[end + BOUND_INDEX] = fields[split + BOUND_INDEX];
            int subtree = splitSubtrees[index];
            int clearedLeaves = reachableLeaves[subtree] & ~keptLeaves;
            end += ((clearedLeaves | -clearedLeaves) >> (Integer.SIZE - 1)) & SPLIT_LENGTH;
            splitEnds[subtree] = end;
        }
    }

    /** A subtree of which only the guards' leaf is reachable has no listed split, and is left out. */
    private void listSubtrees() {
        int end = 0;
        int splitEnd = 0;
        for (int subtree = 0; subtree < reachableLeaves.length; subtree++) {
            subtrees[end] = subtree;
            subtrees[end + WordKernels.SPLIT_START_INDEX] = splitEnd;
            splitEnd = Math.max(splitEnd, splitEnds[subtree]);
            subtrees[end + WordKernels.SPLIT_END_INDEX] = splitEnd;
            subtrees[end + WordKernels.REACHABLE_LEAVES_INDEX] = reachableLeaves[subtree];
            int otherLeaves = reachableLeaves[subtree] ^ trees.guardLeaves[subtree];
            end += ((otherLeaves | -otherLeaves) >> (Integer.SIZE - 1)) & SUBTREE_LENGTH;
        }
        subtreeEnd = end;
    }
}
