package io.trimfan.model.vector;

import static io.trimfan.model.vector.BitsetTrees.NULL_MATCHES;
import static io.trimfan.model.vector.BitsetTrees.USES_PREDICATE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.DoublePredicate;

/** Evaluates the splits of {@link BitsetTrees} on the current tile, directly from the payload. */
final class SplitEvaluator {
    private final BitsetTrees trees;
    private final RowTile tile;

    // One bit per non-null value. The extra word makes a read at any bit offset safe.
    private final long[] valueMatches = new long[RowSets.MAX_WORD_COUNT + 1];
    private final long[] rowMatches = new long[RowSets.MAX_WORD_COUNT];
    private final MemorySegment paddedColumn = Arena.ofAuto().allocate((long) RowSets.MAX_ROW_COUNT * Long.BYTES);

    SplitEvaluator(BitsetTrees trees, RowTile tile) {
        this.trees = trees;
        this.tile = tile;
    }

    /** Returns 1 if the only row of the split's column matches, or else 0. */
    int evaluateScalar(int tag, long operand) {
        int inputIndex = BitsetTrees.getInputIndex(tag);
        if (tile.getValueCount(trees.featureIndexes[inputIndex]) == 0) {
            return tag & NULL_MATCHES;
        }
        long bits = Elements.readBits(tile.getSegment(), getOffset(tag), BitsetTrees.getByteWidth(tag));
        if ((tag & USES_PREDICATE) != 0) {
            return trees.predicates.get((int) operand).test(trees.inputs[inputIndex].decodeBits(bits)) ? 1 : 0;
        }
        return (bits ^ BitsetTrees.getFlipMask(tag)) > operand ? 1 : 0;
    }

    /**
     * Returns a bitset of the matching rows, valid until the next call. Its bits are arbitrary for rows outside the set
     * that starts at {@code rowSets[rowSet]}.
     */
    long[] evaluateColumn(int tag, long operand, long[] rowSets, int rowSet) {
        if ((tag & USES_PREDICATE) != 0) {
            return testRows(tag, trees.predicates.get((int) operand), rowSets, rowSet);
        }
        int featureIndex = trees.featureIndexes[BitsetTrees.getInputIndex(tag)];
        compareValues(tag, operand, Math.min(tile.getValueCount(featureIndex), tile.getRowCount()));
        return tile.hasNulls(featureIndex) ? expandMatches(featureIndex, -(tag & NULL_MATCHES)) : valueMatches;
    }

    private void compareValues(int tag, long bound, int maxValueCount) {
        MemorySegment segment = tile.getSegment();
        long offset = getOffset(tag);
        int byteWidth = BitsetTrees.getByteWidth(tag);
        int wordCount = (maxValueCount + Long.SIZE - 1) >>> 6;
        // The kernels read whole words, into the next columns. Only at the end of the payload is that out of bounds.
        if ((long) wordCount * Long.SIZE * byteWidth > segment.byteSize() - offset) {
            MemorySegment.copy(segment, offset, paddedColumn, 0, segment.byteSize() - offset);
            segment = paddedColumn;
            offset = 0;
        }
        long flip = BitsetTrees.getFlipMask(tag);
        switch (byteWidth) {
            case Byte.BYTES -> CompareKernels.compareBytes(segment, offset, flip, bound, valueMatches, wordCount);
            case Short.BYTES -> CompareKernels.compareShorts(segment, offset, flip, bound, valueMatches, wordCount);
            case Integer.BYTES -> CompareKernels.compareInts(segment, offset, flip, bound, valueMatches, wordCount);
            default -> CompareKernels.compareLongs(segment, offset, flip, bound, valueMatches, wordCount);
        }
    }

    /** Moves the bit of each non-null value to its row, and gives null rows the bits of {@code nullMatches}. */
    private long[] expandMatches(int featureIndex, long nullMatches) {
        int valueIndex = 0;
        for (int word = 0; word < tile.getWordCount(); word++) {
            long presence = tile.getPresenceWord(featureIndex, word);
            long bits = (valueMatches[valueIndex >>> 6] >>> valueIndex)
                    | ((valueMatches[(valueIndex >>> 6) + 1] << 1) << ~valueIndex);
            rowMatches[word] = Long.expand(bits, presence) | (nullMatches & ~presence);
            valueIndex += Long.bitCount(presence);
        }
        return rowMatches;
    }

    private long[] testRows(int tag, DoublePredicate predicate, long[] rowSets, int rowSet) {
        InputColumn input = trees.inputs[BitsetTrees.getInputIndex(tag)];
        long offset = getOffset(tag);
        int firstValueIndex = 0;
        for (int word = 0; word < tile.getWordCount(); word++) {
            long presence = tile.getPresenceWord(input.featureIndex(), word);
            long matches = -(tag & NULL_MATCHES) & ~presence;
            for (long rows = rowSets[rowSet + word] & presence; rows != 0; rows &= rows - 1) {
                long rowBit = Long.lowestOneBit(rows);
                int valueIndex = firstValueIndex + Long.bitCount(presence & (rowBit - 1));
                matches |= predicate.test(input.readValue(tile.getSegment(), offset, valueIndex)) ? rowBit : 0;
            }
            rowMatches[word] = matches;
            firstValueIndex += Long.bitCount(presence);
        }
        return rowMatches;
    }

    private long getOffset(int tag) {
        int inputIndex = BitsetTrees.getInputIndex(tag);
        return tile.getElementOffset(
                trees.featureIndexes[inputIndex], trees.elementIndexes[inputIndex], BitsetTrees.getByteWidth(tag));
    }
}
