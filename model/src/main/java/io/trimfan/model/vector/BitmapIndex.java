package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A range-encoded bitmap index of one tile's inputs. A bin has two digits, and each value {@code d} of each digit has
 * the bitset of rows whose digit is at least {@code d}. So 256 bins take 33 bitsets, and the rows with a bin of at
 * least {@code (h, l)} are {@code high[h + 1] | (high[h] & low[l])}.
 */
final class BitmapIndex {
    static final int MAX_ROW_COUNT = Species.MAX_BIT_SIZE;
    static final int BITSET_SIZE = MAX_ROW_COUNT / Byte.SIZE;

    private static final int WORD_COUNT = MAX_ROW_COUNT / Long.SIZE;

    private final IndexTrees trees;
    private final MemorySegment bitsets;
    private final double[] values = new double[MAX_ROW_COUNT];
    private final long[] keys = new long[MAX_ROW_COUNT];
    private final int[] bins = new int[MAX_ROW_COUNT];

    /** The bitsets of the input that is being indexed. */
    private final long[] words;

    BitmapIndex(IndexTrees trees) {
        this.trees = trees;
        bitsets = NativeMemory.allocateAligned((long) trees.bitsetCount * BITSET_SIZE);
        words = new long
                [Arrays.stream(trees.bins)
                        .mapToInt(BitmapIndex::countWords)
                        .max()
                        .orElse(0)];
    }

    MemorySegment getBitsets() {
        return bitsets;
    }

    void indexTile(TileInputs tile) {
        for (int inputIndex = 0; inputIndex < trees.inputs.length; inputIndex++) {
            InputColumn input = trees.inputs[inputIndex];
            InputBins inputBins = trees.bins[inputIndex];
            int rowCount = tile.decodeColumn(input, values, 0);
            for (int row = 0; row < rowCount; row++) {
                keys[row] = InputBins.toKey(values[row]);
            }
            inputBins.findBins(keys, bins, rowCount);
            writeBitsets(inputBins, rowCount);
        }
    }

    private void writeBitsets(InputBins inputBins, int rowCount) {
        int wordCount = countWords(inputBins);
        Arrays.fill(words, 0, wordCount, 0);
        if (rowCount == 1) {
            // The only row of a user or context column stands for all rows.
            for (int word = 0; word < WORD_COUNT; word++) {
                addRows(inputBins, bins[0], word, -1L);
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                addRows(inputBins, bins[row], row >>> 6, 1L << row);
            }
        }
        int firstBitset = inputBins.getLowBitset(0);
        int firstHighWord = (inputBins.getHighBitset(0) - firstBitset) * WORD_COUNT;
        includeGreaterDigits(0, firstHighWord);
        includeGreaterDigits(firstHighWord, wordCount);
        MemorySegment.copy(words, 0, bitsets, NativeMemory.LONG, (long) firstBitset * BITSET_SIZE, wordCount);
    }

    private void addRows(InputBins inputBins, int bin, int word, long rowBits) {
        int firstBitset = inputBins.getLowBitset(0);
        words[(inputBins.getLowBitset(bin) - firstBitset) * WORD_COUNT + word] |= rowBits;
        words[(inputBins.getHighBitset(bin) - firstBitset) * WORD_COUNT + word] |= rowBits;
    }

    private void includeGreaterDigits(int firstWord, int endWord) {
        for (int word = endWord - WORD_COUNT - 1; word >= firstWord; word--) {
            words[word] |= words[word + WORD_COUNT];
        }
    }

    private static int countWords(InputBins inputBins) {
        return (inputBins.getEndBitset() - inputBins.getLowBitset(0)) * WORD_COUNT;
    }
}
