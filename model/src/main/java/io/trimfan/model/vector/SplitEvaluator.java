package io.trimfan.model.vector;

import static io.trimfan.model.vector.ScanTrees.USES_PREDICATE;

import io.trimfan.core.Prefetch;
import java.lang.foreign.MemorySegment;
import java.util.function.DoublePredicate;

/** Evaluates the splits of {@link ScanTrees} on the current tile, directly from the payload. */
final class SplitEvaluator {
    private final ScanTrees trees;
    private final RowTile tile;
    private final RowSets rowSets;

    // One bit per non-null value. The extra word makes a read at any bit offset safe.
    private final long[] valueMatches = new long[RowSets.WORD_COUNT + 1];
    private final PaddedColumn paddedColumn = new PaddedColumn();

    SplitEvaluator(ScanTrees trees, RowTile tile, RowSets rowSets) {
        this.trees = trees;
        this.tile = tile;
        this.rowSets = rowSets;
    }

    /** Loads the tables that {@link #locateColumn} reads in random order. */
    void prefetchLocations() {
        Prefetch.loadArray(trees.featureIndexes);
        Prefetch.loadArray(trees.elementIndexes);
        tile.prefetchOffsets();
    }

    void locateColumn(SplitVisit visit) {
        int inputIndex = ScanTrees.getInputIndex(visit.tag);
        int featureIndex = trees.featureIndexes[inputIndex];
        visit.valueOffset = tile.getElementOffset(
                featureIndex, trees.elementIndexes[inputIndex], ScanTrees.getByteWidth(visit.tag));
        visit.firstPresenceBit = tile.getBatch().getFirstPresenceBit(featureIndex) + tile.getFirstRow();
        visit.valueCount = tile.getValueCount(featureIndex);
    }

    /** Returns 1 if the only row of the split's column matches, or else 0. */
    int evaluateScalar(SplitVisit visit) {
        int tag = visit.tag;
        if (visit.valueCount == 0) {
            return ScanTrees.getNullOutcome(tag);
        }
        if ((tag & USES_PREDICATE) != 0) {
            double value = tile.readValue(trees.inputs[ScanTrees.getInputIndex(tag)], visit.valueOffset, 0);
            return trees.predicates.get((int) visit.operand).test(value) ? 1 : 0;
        }
        long bits = Elements.readBits(tile.getSegment(), visit.valueOffset, ScanTrees.getByteWidth(tag));
        return (int) Bitsets.compareGreater(bits ^ ScanTrees.getFlipMask(tag), visit.operand);
    }

    /** Computes {@link SplitVisit#matches}. */
    void evaluateColumn(SplitVisit visit) {
        visit.firstMatchBit = 0;
        if ((visit.tag & USES_PREDICATE) != 0) {
            testRows(visit);
            return;
        }
        boolean hasNulls = visit.valueCount < tile.getBatch().getRowCount();
        compareValues(visit, hasNulls ? valueMatches : visit.matches);
        if (hasNulls) {
            long[] presenceWords = tile.getBatch().getPresenceWords();
            long lastWord = (visit.firstPresenceBit >>> 6) + RowSets.WORD_COUNT;
            if (visit.valueCount <= Long.SIZE && lastWord < presenceWords.length) {
                expandSingleWord(visit, presenceWords);
            } else {
                expandMatches(visit, presenceWords);
            }
        }
    }

    private void compareValues(SplitVisit visit, long[] matches) {
        int byteWidth = ScanTrees.getByteWidth(visit.tag);
        int wordCount = Bitsets.countWords(Math.min(visit.valueCount, tile.getRowCount()));
        MemorySegment segment = paddedColumn.selectColumn(
                tile.getSegment(), visit.valueOffset, (long) wordCount * Long.SIZE * byteWidth);
        long offset = paddedColumn.getOffset();
        long flip = ScanTrees.getFlipMask(visit.tag);
        long bound = visit.operand;
        switch (byteWidth) {
            case Byte.BYTES -> CompareKernels.compareBytes(segment, offset, flip, bound, matches, wordCount);
            case Short.BYTES -> CompareKernels.compareShorts(segment, offset, flip, bound, matches, wordCount);
            case Integer.BYTES -> CompareKernels.compareInts(segment, offset, flip, bound, matches, wordCount);
            default -> CompareKernels.compareLongs(segment, offset, flip, bound, matches, wordCount);
        }
    }

    /** Moves the bit of each non-null value to its row, and gives null rows the split's outcome for null. */
    private void expandMatches(SplitVisit visit, long[] presenceWords) {
        long nullMatches = -ScanTrees.getNullOutcome(visit.tag);
        int valueIndex = 0;
        for (int word = 0; word < tile.getWordCount(); word++) {
            long presence = Bitsets.readWord(presenceWords, visit.firstPresenceBit, word);
            long bits = Bitsets.readWord(valueMatches, valueIndex, 0);
            visit.matches[word] = Long.expand(bits ^ nullMatches, presence) ^ nullMatches;
            valueIndex += Long.bitCount(presence);
        }
    }

    /**
     * Equals {@link #expandMatches} for at most 64 values, whose bits stay in a register. The matches keep the alignment
     * of the presence bits, and the constant trip count lets C2 unroll the loop fully.
     */
    private void expandSingleWord(SplitVisit visit, long[] presenceWords) {
        long nullMatches = -ScanTrees.getNullOutcome(visit.tag);
        int firstWord = (int) (visit.firstPresenceBit >>> 6);
        visit.firstMatchBit = (int) visit.firstPresenceBit & (Long.SIZE - 1);
        long bits = valueMatches[0] ^ nullMatches;
        long presence = presenceWords[firstWord] & (-1L << visit.firstMatchBit);
        visit.matches[0] = Long.expand(bits, presence) ^ nullMatches;
        for (int word = 1; word <= RowSets.WORD_COUNT; word++) {
            bits >>>= Long.bitCount(presence);
            presence = presenceWords[firstWord + word];
            visit.matches[word] = Long.expand(bits, presence) ^ nullMatches;
        }
    }

    private void testRows(SplitVisit visit) {
        InputColumn input = trees.inputs[ScanTrees.getInputIndex(visit.tag)];
        DoublePredicate predicate = trees.predicates.get((int) visit.operand);
        int firstValueIndex = 0;
        for (int word = 0; word < tile.getWordCount(); word++) {
            long presence = tile.getPresenceWord(input.featureIndex(), word);
            long matches = -ScanTrees.getNullOutcome(visit.tag) & ~presence;
            for (long rows = rowSets.getWords()[visit.rowSet + word] & presence; rows != 0; rows &= rows - 1) {
                long rowBit = Long.lowestOneBit(rows);
                int valueIndex = firstValueIndex + Long.bitCount(presence & (rowBit - 1));
                double value = tile.readValue(input, visit.valueOffset, valueIndex);
                matches |= predicate.test(value) ? rowBit : 0;
            }
            visit.matches[word] = matches;
            firstValueIndex += Long.bitCount(presence);
        }
    }
}
