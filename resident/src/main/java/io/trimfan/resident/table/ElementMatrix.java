package io.trimfan.resident.table;

import io.trimfan.core.Prefetch;

/** Consecutive elements of one width in each row, and the scratch memory of their columns. Not thread-safe. */
final class ElementMatrix {
    final int width;

    // The elements' range in a row, in 32-bit words. The elements that fill up the last word have columns too.
    final int firstWord;
    final int endWord;

    private long address;
    private int stride;

    ElementMatrix(int width, int firstWord, int elementCount) {
        this.width = width;
        this.firstWord = firstWord;
        endWord = firstWord + (int) Math.ceilDiv((long) elementCount * width, Integer.BYTES);
    }

    /** Returns the distance between columns. One more line keeps them from competing for the same sets of the CPU cache. */
    static int computeStride(int rowCapacity, int width) {
        return rowCapacity * width + Prefetch.CACHE_LINE_SIZE;
    }

    /** Implements {@link RowPart#assignMemory}. */
    long assignMemory(long newAddress, int rowCapacity) {
        address = newAddress;
        stride = computeStride(rowCapacity, width);
        return getWordColumnAddress(endWord);
    }

    int getStride() {
        return stride;
    }

    long getColumnAddress(long elementIndex) {
        return address + elementIndex * stride;
    }

    /** Returns the address of the column of the first element in {@code word}. */
    long getWordColumnAddress(int word) {
        return getColumnAddress(((long) (word - firstWord) * Integer.BYTES) >> Integer.numberOfTrailingZeros(width));
    }
}
