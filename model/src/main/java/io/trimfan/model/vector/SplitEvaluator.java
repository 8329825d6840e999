package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.model.vector.ScanTrees.USES_PREDICATE;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.Prefetch;
import io.trimfan.core.column.ColumnTile;
import java.util.function.DoublePredicate;

/** Evaluates the splits of {@link ScanTrees} on the current tile. */
final class SplitEvaluator {
    private final ScanTrees trees;
    private final TileInputs tile;
    private final RowSets rowSets;

    // One bit per non-null value. The extra word makes a read at any bit offset safe.
    private final long[] valueMatches = new long[RowSets.WORD_COUNT + 1];

    SplitEvaluator(ScanTrees trees, TileInputs tile, RowSets rowSets) {
        this.trees = trees;
        this.tile = tile;
        this.rowSets = rowSets;
    }

    /** Loads the tables that {@link #locateColumn} reads in random order. */
    void prefetchLocations() {
        Prefetch.loadArray(trees.featureIndexes);
        Prefetch.loadArray(trees.elementIndexes);
        tile.getColumns().prefetchTables();
    }

    void locateColumn(SplitVisit visit) {
        int inputIndex = ScanTrees.getInputIndex(visit.tag);
        int featureIndex = trees.featureIndexes[inputIndex];
        ColumnTile columns = tile.getColumns();
        visit.address = columns.getElementAddress(featureIndex, trees.elementIndexes[inputIndex]);
        visit.presenceBitAddress = columns.getPresenceBitAddress(featureIndex);
        visit.valueCount = columns.getValueCount(featureIndex);
    }

    /** Returns 1 if the only row of the split's column matches, or else 0. */
    int evaluateScalar(SplitVisit visit) {
        int tag = visit.tag;
        if (visit.valueCount == 0) {
            return ScanTrees.getNullOutcome(tag);
        }
        if ((tag & USES_PREDICATE) != 0) {
            double value = tile.readValue(trees.inputs[ScanTrees.getInputIndex(tag)], visit.address, 0);
            return trees.predicates.get((int) visit.operand).test(value) ? 1 : 0;
        }
        long bits = NativeMemory.getElement(visit.address, ScanTrees.getByteWidth(tag));
        return (int) Bitsets.compareGreater(bits ^ ScanTrees.getFlipMask(tag), visit.operand);
    }

    /** Computes {@link SplitVisit#matches}. */
    void evaluateColumn(SplitVisit visit) {
        visit.firstMatchBit = 0;
        if ((visit.tag & USES_PREDICATE) != 0) {
            testRows(visit);
            return;
        }
        boolean hasNulls = visit.valueCount < tile.getRowCount();
        compareValues(visit, hasNulls ? valueMatches : visit.matches);
        if (hasNulls) {
            if (visit.valueCount <= Long.SIZE) {
                expandSingleWord(visit);
            } else {
                expandMatches(visit);
            }
        }
    }

    private void compareValues(SplitVisit visit, long[] matches) {
        int byteWidth = ScanTrees.getByteWidth(visit.tag);
        int wordCount = Bitsets.countWords(visit.valueCount);
        long flip = ScanTrees.getFlipMask(visit.tag);
        long bound = visit.operand;
        switch (byteWidth) {
            case Byte.BYTES -> CompareKernels.compareBytes(visit.address, flip, bound, matches, wordCount);
            case Short.BYTES -> CompareKernels.compareShorts(visit.address, flip, bound, matches, wordCount);
            case Integer.BYTES -> CompareKernels.compareInts(visit.address, flip, bound, matches, wordCount);
            default -> CompareKernels.compareLongs(visit.address, flip, bound, matches, wordCount);
        }
    }

    /** Moves the bit of each non-null value to its row, and gives null rows the split's outcome for null. */
    private void expandMatches(SplitVisit visit) {
        long nullMatches = -ScanTrees.getNullOutcome(visit.tag);
        int valueIndex = 0;
        for (int word = 0; word < tile.getWordCount(); word++) {
            long presence = NativeMemory.getBits(visit.presenceBitAddress + (long) word * Long.SIZE);
            long bits = Bitsets.readWord(valueMatches, valueIndex);
            visit.matches[word] = Long.expand(bits ^ nullMatches, presence) ^ nullMatches;
            valueIndex += Long.bitCount(presence);
        }
    }

    /**
     * Equals {@link #expandMatches} for at most 64 values, whose bits stay in a register. The matches keep the alignment
     * of the presence bits, and the constant trip count lets C2 unroll the loop fully.
     */
    private void expandSingleWord(SplitVisit visit) {
        long nullMatches = -ScanTrees.getNullOutcome(visit.tag);
        long presenceAddress = visit.presenceBitAddress >>> 3;
        visit.firstMatchBit = (int) visit.presenceBitAddress & (Byte.SIZE - 1);
        long bits = valueMatches[0] ^ nullMatches;
        long presence = ALL.get(LONG, presenceAddress) & (-1L << visit.firstMatchBit);
        visit.matches[0] = Long.expand(bits, presence) ^ nullMatches;
        for (int word = 1; word <= RowSets.WORD_COUNT; word++) {
            bits >>>= Long.bitCount(presence);
            presence = ALL.get(LONG, presenceAddress + (long) word * Long.BYTES);
            visit.matches[word] = Long.expand(bits, presence) ^ nullMatches;
        }
    }

    private void testRows(SplitVisit visit) {
        InputColumn input = trees.inputs[ScanTrees.getInputIndex(visit.tag)];
        DoublePredicate predicate = trees.predicates.get((int) visit.operand);
        int firstValueIndex = 0;
        for (int word = 0; word < tile.getWordCount(); word++) {
            long presence = tile.getColumns().getPresenceWord(input.featureIndex(), word);
            long matches = -ScanTrees.getNullOutcome(visit.tag) & ~presence;
            for (long rows = rowSets.getWords()[visit.rowSet + word] & presence; rows != 0; rows &= rows - 1) {
                long rowBit = Long.lowestOneBit(rows);
                int valueIndex = firstValueIndex + Long.bitCount(presence & (rowBit - 1));
                double value = tile.readValue(input, visit.address, valueIndex);
                matches |= predicate.test(value) ? rowBit : 0;
            }
            visit.matches[word] = matches;
            firstValueIndex += Long.bitCount(presence);
        }
    }
}
