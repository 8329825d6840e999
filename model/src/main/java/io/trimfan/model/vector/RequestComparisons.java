package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.column.ColumnTile;
import java.util.List;

/**
 * The numeric splits of {@link MaskTrees} on user and context features. Evaluating all of them without a branch costs less than
 * a descent, which would mispredict one at most nodes. Immutable.
 */
final class RequestComparisons {
    private static final int MASKS_PER_SPLIT = 3;

    // By split. The element is compared in the high bits of a long.
    private final int[] featureIndexes;
    private final int[] elementIndexes;
    private final int[] shifts;
    private final long[] flipMasks;
    private final long[] bounds;
    private final int[] subtrees;

    /** By split: the leaves that remain after a null, after outcome 0, and after outcome 1. */
    private final int[] masks;

    RequestComparisons(List<MaskTrees.RequestSplit> splits, ScanTrees trees) {
        int count = splits.size();
        featureIndexes = new int[count];
        elementIndexes = new int[count];
        shifts = new int[count];
        flipMasks = new long[count];
        bounds = new long[count];
        subtrees = new int[count];
        masks = new int[count * MASKS_PER_SPLIT];
        for (int index = 0; index < count; index++) {
            MaskTrees.RequestSplit split = splits.get(index);
            int tag = split.tag();
            featureIndexes[index] = trees.featureIndexes[ScanTrees.getInputIndex(tag)];
            elementIndexes[index] = trees.elementIndexes[ScanTrees.getInputIndex(tag)];
            shifts[index] = Long.SIZE - ScanTrees.getByteWidth(tag) * Byte.SIZE;
            flipMasks[index] = ScanTrees.getFlipMask(tag) << shifts[index];
            bounds[index] = split.operand() << shifts[index];
            subtrees[index] = split.subtree();
            masks[index * MASKS_PER_SPLIT] = split.getMask(ScanTrees.getNullOutcome(tag));
            masks[index * MASKS_PER_SPLIT + 1] = split.getMask(0);
            masks[index * MASKS_PER_SPLIT + 2] = split.getMask(1);
        }
    }

    /** Clears the leaves that the request does not reach, in {@code leaves} by subtree. */
    void applySplits(ColumnTile tile, int[] leaves) {
        for (int index = 0; index < subtrees.length; index++) {
            int featureIndex = featureIndexes[index];
            int presentMask = -tile.getValueCount(featureIndex);
            // For a null, this reads the padding of the first element.
            long address = tile.getElementAddress(featureIndex, elementIndexes[index] & presentMask);
            long bits = (ALL.get(LONG, boundAddress(address)) << shifts[index]) ^ flipMasks[index];
            int outcome = (int) Bitsets.compareGreater(bits, bounds[index]);
            leaves[subtrees[index]] &= masks[index * MASKS_PER_SPLIT + ((outcome + 1) & presentMask)];
        }
    }
}
