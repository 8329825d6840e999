package io.trimfan.model.vector;

/** Operations on bitsets that are stored in arrays of longs. */
final class Bitsets {
    private Bitsets() {}

    static int countWords(int bitCount) {
        return (bitCount + Long.SIZE - 1) >>> 6;
    }

    /** Returns 1 if {@code value > bound} and else 0, without a branch that could be mispredicted or deoptimize. */
    static long compareGreater(long value, long bound) {
        // The sign of the difference, corrected for overflow.
        long difference = bound - value;
        return (difference ^ ((bound ^ value) & (difference ^ bound))) >>> 63;
    }

    /** Returns the 64 bits from {@code firstBit}. It also reads the following array element. */
    static long readWord(long[] words, int firstBit) {
        int index = firstBit >>> 6;
        return (words[index] >>> firstBit) | ((words[index + 1] << 1) << ~firstBit);
    }
}
