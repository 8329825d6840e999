package io.trimfan.model.vector;

import io.trimfan.core.Bytes;

/** A pool of bitsets over the rows of one tile. A set is identified by the index of its first word. */
final class RowSets {
    static final int MAX_ROW_COUNT = 1024;
    static final int WORD_COUNT = MAX_ROW_COUNT / Long.SIZE;

    private final long[] allRows = new long[WORD_COUNT];
    private final long[] words;

    /** The set that receives the matching rows of the next split. It is the only unused set up to {@link #lastSet}. */
    private int spareSet;

    private int lastSet;

    /** Creates a pool for trees of {@code maxLeafCount} leaves in all. Above {@link #MAX_ROW_COUNT} it is one tree. */
    RowSets(int maxLeafCount) {
        // The used sets of a tree are disjoint and non-empty, so it has at most one per leaf and one per row.
        // The additional set is spareSet.
        words = new long[(Math.min(maxLeafCount, MAX_ROW_COUNT) + 1) * WORD_COUNT];
    }

    void setRowCount(int rowCount) {
        for (int word = 0; word < WORD_COUNT; word++) {
            allRows[word] = Bytes.getLowMask(Math.max(rowCount - word * Long.SIZE, 0));
        }
    }

    void releaseSets() {
        spareSet = 0;
        lastSet = 0;
    }

    int createSetOfAllRows() {
        int set = spareSet;
        System.arraycopy(allRows, 0, words, set, WORD_COUNT);
        lastSet += WORD_COUNT;
        spareSet = lastSet;
        return set;
    }

    /**
     * Moves the rows of {@code set} that are in {@code matches}, counting from {@code firstBit}, to {@link #getSpareSet}.
     * Bit 0 of the result tells whether any row stayed, and bit 1 whether any moved. If all moved, {@code set}
     * becomes the spare set.
     */
    int splitSet(int set, long[] matches, int firstBit) {
        int nonEmptySets = RowSetKernels.moveRows(words, set, spareSet, matches, firstBit);
        // Masks replace branches, which the CPU would mispredict.
        int stayedMask = -(nonEmptySets & 1);
        int movedMask = -(nonEmptySets >> 1);
        int unusedSet = set + ((lastSet + WORD_COUNT - set) & stayedMask);
        spareSet += (unusedSet - spareSet) & movedMask;
        lastSet += WORD_COUNT & stayedMask & movedMask;
        return nonEmptySets;
    }

    int getSpareSet() {
        return spareSet;
    }

    /** Returns the backing array of all sets. */
    long[] getWords() {
        return words;
    }
}
