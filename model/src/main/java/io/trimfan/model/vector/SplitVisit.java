package io.trimfan.model.vector;

/** A split that rows of the current tile have reached. It is reused, and each pass of the scorer fills in a part. */
final class SplitVisit {
    int node;
    int rowSet;
    int tag;
    long operand;

    // The split's column in the tile.
    long address;
    long presenceBitAddress;
    int valueCount;

    /** The result of a scalar split: 1 if the value matches, or else 0. */
    int outcome;

    /** The result of a column split: a bit per row from {@link #firstMatchBit}, arbitrary outside {@link #rowSet}. */
    final long[] matches = new long[RowSets.WORD_COUNT + 1];

    /** Less than 64. */
    int firstMatchBit;
}
