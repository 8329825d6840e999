package io.trimfan.model.vector;

import io.trimfan.core.Bytes;

/** A pool of bitsets over the rows of one tile. A set is identified by the index of its first word. */
final class RowSets {
    static final int MAX_ROW_COUNT = 1024;
    static final int WORD_COUNT = MAX_ROW_COUNT / Long.SIZE;

    private final long[] allRows = new long[WORD_COUNT];
    private final long[] words;
    private int nextSet;

    /** Creates a pool for trees of {@code maxLeafCount} leaves in all. Above {@link #MAX_ROW_COUNT} it is one tree. */
    RowSets(int maxLeafCount) {
        // The sets of a tree are disjoint and non-empty, and splitSet needs one more as scratch.
        words = new long[(Math.min(maxLeafCount, MAX_ROW_COUNT) + 1) * WORD_COUNT];
    }

    void setRowCount(int rowCount) {
        for (int word = 0; word < WORD_COUNT; word++) {
            allRows[word] = Bytes.getLowMask(Math.max(rowCount - word * Long.SIZE, 0));
        }
    }

    void releaseSets() {
        nextSet = 0;
    }

    int createSetOfAllRows() {
        int set = nextSet;
        System.arraycopy(allRows, 0, words, set, WORD_COUNT);
        nextSet += WORD_COUNT;
        return set;
    }

    /**
     * Moves the rows of {@code set} that are in {@code matches}, counting from {@code firstBit}, to {@link #getNextSet}.
     * Bit 0 of the result tells whether any row stayed, and bit 1 whether any moved.
     */
    int splitSet(int set, long[] matches, int firstBit) {
        int nonEmptySets = RowSetKernels.moveRows(words, set, nextSet, matches, firstBit);
        nextSet += (nonEmptySets >> 1) * WORD_COUNT;
        return nonEmptySets;
    }

    int getNextSet() {
        return nextSet;
    }

    /** Returns the backing array of all sets. */
    long[] getWords() {
        return words;
    }
}
