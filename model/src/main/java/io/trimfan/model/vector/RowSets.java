package io.trimfan.model.vector;

import java.util.Arrays;

/** A pool of bitsets over the rows of one tile. A set is identified by the index of its first word. */
final class RowSets {
    static final int MAX_ROW_COUNT = 1024;
    static final int MAX_WORD_COUNT = MAX_ROW_COUNT / Long.SIZE;

    /** The results of {@link #splitSet}. The first two equal the outcome that all rows share. */
    static final int NONE_MATCH = 0;

    static final int ALL_MATCH = 1;
    static final int SOME_MATCH = 2;

    private final long[] words;
    private int wordCount;
    private int lastSet;

    /** Creates a pool for trees of at most {@code maxLeafCount} leaves. */
    RowSets(int maxLeafCount) {
        // The sets are disjoint and non-empty, and splitSet needs one more as scratch.
        words = new long[(Math.min(maxLeafCount, MAX_ROW_COUNT) + 1) * MAX_WORD_COUNT];
    }

    /** Releases all sets, and returns a new set of all {@code rowCount} rows. */
    int resetSets(int rowCount) {
        wordCount = (rowCount + Long.SIZE - 1) >>> 6;
        Arrays.fill(words, 0, MAX_WORD_COUNT, -1L);
        words[wordCount - 1] = -1L >>> -rowCount;
        lastSet = 0;
        return lastSet;
    }

    /** If {@link #SOME_MATCH}, moves the rows of {@code set} that are in {@code matches} to a new last set. */
    int splitSet(int set, long[] matches) {
        int newSet = lastSet + MAX_WORD_COUNT;
        long anyMatching = 0;
        long anyRemaining = 0;
        for (int word = 0; word < wordCount; word++) {
            long matching = words[set + word] & matches[word];
            long remaining = words[set + word] ^ matching;
            words[newSet + word] = matching;
            words[set + word] = remaining;
            anyMatching |= matching;
            anyRemaining |= remaining;
        }
        if (anyMatching == 0) {
            return NONE_MATCH;
        }
        if (anyRemaining == 0) {
            System.arraycopy(words, newSet, words, set, MAX_WORD_COUNT);
            return ALL_MATCH;
        }
        lastSet = newSet;
        return SOME_MATCH;
    }

    int getLastSet() {
        return lastSet;
    }

    /** Returns the backing array of all sets. Words past a tile's word count have arbitrary bits. */
    long[] getWords() {
        return words;
    }
}
