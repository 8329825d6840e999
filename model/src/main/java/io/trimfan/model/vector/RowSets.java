package io.trimfan.model.vector;

/** A pool of bitsets over the rows of one tile. A set is identified by the index of its first word. */
final class RowSets {
    static final int MAX_ROW_COUNT = 1024;
    static final int WORD_COUNT = MAX_ROW_COUNT / Long.SIZE;

    // The results of splitSet. The first two equal the outcome that all rows share.
    static final int NONE_MATCH = 0;
    static final int ALL_MATCH = 1;
    static final int SOME_MATCH = 2;

    private final long[] words;
    private int lastSet;

    /** Creates a pool for trees of at most {@code maxLeafCount} leaves. */
    RowSets(int maxLeafCount) {
        // The sets are disjoint and non-empty, and splitSet needs one more as scratch.
        words = new long[(Math.min(maxLeafCount, MAX_ROW_COUNT) + 1) * WORD_COUNT];
    }

    /** Releases all sets, and returns a new copy of {@code rows}. */
    int resetSets(long[] rows) {
        System.arraycopy(rows, 0, words, 0, WORD_COUNT);
        lastSet = 0;
        return lastSet;
    }

    /** If {@link #SOME_MATCH}, moves the rows of {@code set} that are in {@code matches} to a new last set. */
    int splitSet(int set, long[] matches) {
        int newSet = lastSet + WORD_COUNT;
        int result = RowSetKernels.moveRows(words, set, newSet, matches);
        if (result == SOME_MATCH) {
            lastSet = newSet;
        } else if (result == ALL_MATCH) {
            System.arraycopy(words, newSet, words, set, WORD_COUNT);
        }
        return result;
    }

    int getLastSet() {
        return lastSet;
    }

    /** Returns the backing array of all sets. */
    long[] getWords() {
        return words;
    }
}
