package io.trimfan.model.vector;

import static io.trimfan.model.vector.ScanTrees.NULL_MATCHES;
import static io.trimfan.model.vector.ScanTrees.USES_PREDICATE;

import io.trimfan.core.column.ColumnBatch;
import java.lang.foreign.MemorySegment;
import java.util.function.DoublePredicate;

/** Evaluates the splits of {@link ScanTrees} on the current tile, directly from the payload. */
final class SplitEvaluator {
    private final ScanTrees trees;
    private final RowTile tile;

    // One bit per non-null value. The extra word makes a read at any bit offset safe.
    private final long[] valueMatches = new long[RowSets.WORD_COUNT + 1];
    private final long[] rowMatches = new long[RowSets.WORD_COUNT];
    private final PaddedColumn paddedColumn = new PaddedColumn();

    SplitEvaluator(ScanTrees trees, RowTile tile) {
        this.trees = trees;
        this.tile = tile;
    }

    /** Returns 1 if the only row of the split's column matches, or else 0. */
    int evaluateScalar(int tag, long operand) {
        int inputIndex = ScanTrees.getInputIndex(tag);
        if (tile.getValueCount(trees.featureIndexes[inputIndex]) == 0) {
            return tag & NULL_MATCHES;
        }
        long bits = Elements.readBits(tile.getSegment(), getOffset(tag), ScanTrees.getByteWidth(tag));
        if ((tag & USES_PREDICATE) != 0) {
            return trees.predicates.get((int) operand).test(trees.inputs[inputIndex].decodeBits(bits)) ? 1 : 0;
        }
        return (bits ^ ScanTrees.getFlipMask(tag)) > operand ? 1 : 0;
    }

    /**
     * Returns a bitset of the matching rows, valid until the next call. Its bits are arbitrary for rows outside the set
     * that starts at {@code rowSets[rowSet]}.
     */
    long[] evaluateColumn(int tag, long operand, long[] rowSets, int rowSet) {
        if ((tag & USES_PREDICATE) != 0) {
            return testRows(tag, trees.predicates.get((int) operand), rowSets, rowSet);
        }
        int featureIndex = trees.featureIndexes[ScanTrees.getInputIndex(tag)];
        int valueCount = tile.getValueCount(featureIndex);
        compareValues(tag, operand, Math.min(valueCount, tile.getRowCount()));
        ColumnBatch batch = tile.getBatch();
        if (valueCount == batch.getRowCount()) {
            return valueMatches;
        }
        long firstBit = batch.getFirstPresenceBit(featureIndex) + tile.getFirstRow();
        if (valueCount <= Long.SIZE) {
            expandSingleWord(batch.getPresenceWords(), firstBit, -(tag & NULL_MATCHES));
        } else {
            expandMatches(batch.getPresenceWords(), firstBit, -(tag & NULL_MATCHES));
        }
        return rowMatches;
    }

    private void compareValues(int tag, long bound, int maxValueCount) {
        int byteWidth = ScanTrees.getByteWidth(tag);
        int wordCount = Bitsets.countWords(maxValueCount);
        MemorySegment segment =
                paddedColumn.selectColumn(tile.getSegment(), getOffset(tag), (long) wordCount * Long.SIZE * byteWidth);
        long offset = paddedColumn.getOffset();
        long flip = ScanTrees.getFlipMask(tag);
        switch (byteWidth) {
            case Byte.BYTES -> CompareKernels.compareBytes(segment, offset, flip, bound, valueMatches, wordCount);
            case Short.BYTES -> CompareKernels.compareShorts(segment, offset, flip, bound, valueMatches, wordCount);
            case Integer.BYTES -> CompareKernels.compareInts(segment, offset, flip, bound, valueMatches, wordCount);
            default -> CompareKernels.compareLongs(segment, offset, flip, bound, valueMatches, wordCount);
        }
    }

    /** Moves the bit of each non-null value to its row, and gives null rows the bits of {@code nullMatches}. */
    private void expandMatches(long[] presenceWords, long firstBit, long nullMatches) {
        int valueIndex = 0;
        for (int word = 0; word < tile.getWordCount(); word++) {
            long presence = Bitsets.readWord(presenceWords, firstBit, word);
            long bits = Bitsets.readWord(valueMatches, valueIndex, 0);
            rowMatches[word] = Long.expand(bits ^ nullMatches, presence) ^ nullMatches;
            valueIndex += Long.bitCount(presence);
        }
    }

    /**
     * Equals {@link #expandMatches} for at most 64 values, in half the time: their bits stay in a register, and it aligns
     * the result instead of both operands.
     */
    private void expandSingleWord(long[] presenceWords, long firstBit, long nullMatches) {
        int firstWord = (int) (firstBit >>> 6);
        int shift = (int) firstBit;
        long bits = valueMatches[0] ^ nullMatches;
        long presence = presenceWords[firstWord] >>> shift;
        long carry = Long.expand(bits, presence);
        for (int word = 0; word < tile.getWordCount(); word++) {
            bits >>>= Long.bitCount(presence);
            presence = presenceWords[firstWord + word + 1];
            long expanded = Long.expand(bits, presence);
            rowMatches[word] = (carry | ((expanded << 1) << ~shift)) ^ nullMatches;
            carry = expanded >>> shift;
        }
    }

    private long[] testRows(int tag, DoublePredicate predicate, long[] rowSets, int rowSet) {
        InputColumn input = trees.inputs[ScanTrees.getInputIndex(tag)];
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
        int inputIndex = ScanTrees.getInputIndex(tag);
        return tile.getElementOffset(
                trees.featureIndexes[inputIndex], trees.elementIndexes[inputIndex], ScanTrees.getByteWidth(tag));
    }
}
