package io.trimfan.resident.table;

import java.util.Arrays;

/**
 * Maps ordinals to the addresses of their slots. Immutable.
 *
 * <p>Ordinals are divided into chunks like floating-point numbers, 32 per power of two. So a table grows by whole chunks, of at
 * most 3% of its size, and the directory of any table stays in the L1 cache. Each growth has its own stride.
 */
final class SlotDirectory {
    static final SlotDirectory EMPTY = new SlotDirectory(0, new long[0], new int[0], 0);
    static final int MAX_ORDINAL_COUNT = 1 << 30;

    private static final int MANTISSA_BIT_COUNT = 5;

    private final int ordinalCount;

    // By chunk: the address that ordinal 0 would have, and the distance between slots.
    private final long[] baseAddresses;
    private final int[] strides;

    private final int typicalStride;

    private SlotDirectory(int ordinalCount, long[] baseAddresses, int[] strides, int typicalStride) {
        this.ordinalCount = ordinalCount;
        this.baseAddresses = baseAddresses;
        this.strides = strides;
        this.typicalStride = typicalStride;
    }

    /** Rounds a positive {@code ordinalCount} up to whole chunks. */
    static int roundToChunks(int ordinalCount) {
        return ((ordinalCount - 1) | ((1 << getExponent(ordinalCount - 1)) - 1)) + 1;
    }

    /** Returns a directory whose added slots start at {@code address}. {@code newOrdinalCount} must be whole chunks. */
    SlotDirectory addSlots(int newOrdinalCount, long address, int stride) {
        int chunkCount = getChunk(newOrdinalCount);
        long[] newAddresses = Arrays.copyOf(baseAddresses, chunkCount);
        int[] newStrides = Arrays.copyOf(strides, chunkCount);
        Arrays.fill(newAddresses, strides.length, chunkCount, address - (long) ordinalCount * stride);
        Arrays.fill(newStrides, strides.length, chunkCount, stride);
        return new SlotDirectory(newOrdinalCount, newAddresses, newStrides, newStrides[getChunk(newOrdinalCount / 2)]);
    }

    /** Returns a directory of the first {@code newOrdinalCount} slots, which must be whole chunks. */
    SlotDirectory truncateSlots(int newOrdinalCount) {
        int chunkCount = getChunk(newOrdinalCount);
        return new SlotDirectory(
                newOrdinalCount,
                Arrays.copyOf(baseAddresses, chunkCount),
                Arrays.copyOf(strides, chunkCount),
                strides[getChunk(newOrdinalCount / 2)]);
    }

    int getOrdinalCount() {
        return ordinalCount;
    }

    boolean containsOrdinal(int ordinal) {
        return Integer.compareUnsigned(ordinal, ordinalCount) < 0;
    }

    /** Returns the stride of the middle ordinal. */
    int getTypicalStride() {
        return typicalStride;
    }

    long getSlot(int ordinal) {
        int chunk = getChunk(ordinal);
        return baseAddresses[chunk] + (long) ordinal * strides[chunk];
    }

    /** Writes the slots of {@code ordinals} from {@code firstIndex}. Returns the index of the first that has none, or the end. */
    int locateSlots(int[] ordinals, int firstIndex, int endIndex, long[] slots) {
        int index = firstIndex;
        for (; index < endIndex && containsOrdinal(ordinals[index]); index++) {
            slots[index] = getSlot(ordinals[index]);
        }
        return index;
    }

    int getStride(int ordinal) {
        return strides[getChunk(ordinal)];
    }

    private static int getChunk(int ordinal) {
        int exponent = getExponent(ordinal);
        return (exponent << MANTISSA_BIT_COUNT) + (ordinal >>> exponent);
    }

    private static int getExponent(int ordinal) {
        return Integer.SIZE
                - 1
                - MANTISSA_BIT_COUNT
                - Integer.numberOfLeadingZeros(ordinal | (1 << MANTISSA_BIT_COUNT));
    }
}
