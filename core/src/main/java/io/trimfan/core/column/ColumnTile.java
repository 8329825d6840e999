package io.trimfan.core.column;

import io.trimfan.core.Bytes;
import io.trimfan.core.NativeMemory;
import io.trimfan.core.Prefetch;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import java.util.List;

/**
 * The {@link NativeMemory} addresses of the columns of consecutive rows. This is all that a scorer sees of a frame, whether
 * the values are in its payload or come from a row table. Reusable; not thread-safe.
 *
 * <p>A column has only its non-null values, back to back. A user or context column has one row.
 */
public final class ColumnTile {
    public static final int MAX_ROW_COUNT = 1024;

    /** The readable bytes after each element's values and after presence bits, which spare kernels a scalar tail loop. */
    public static final int PADDING_SIZE = Long.SIZE * Long.BYTES;

    private final Signature signature;

    // By feature index. Primitive arrays, because a frame finds the CPU caches cold.
    private final long[] valueAddresses;
    private final int[] elementStrides;
    private final int[] valueCounts;
    private final long[] presenceBitAddresses;

    // By feature index and value index; null for a feature that is neither a list nor a string.
    private final long[][] listAddresses;
    private final int[][] listLengths;

    private int rowCount;

    private long relocatedAddress;
    private long relocatedSize;
    private long relocationDistance;

    public ColumnTile(Signature signature) {
        this.signature = signature;
        List<Feature> features = signature.getFeatures();
        valueAddresses = new long[features.size()];
        elementStrides = new int[features.size()];
        valueCounts = new int[features.size()];
        presenceBitAddresses = new long[features.size()];
        listAddresses = new long[features.size()][];
        listLengths = new int[features.size()][];
        for (int index = 0; index < features.size(); index++) {
            if (features.get(index).isVariableLength()) {
                int capacity = features.get(index).scope().isPerCandidate() ? MAX_ROW_COUNT : 1;
                listAddresses[index] = new long[capacity];
                listLengths[index] = new int[capacity];
            }
        }
    }

    public Signature getSignature() {
        return signature;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the number of non-null values of a feature. */
    public int getValueCount(int featureIndex) {
        return valueCounts[featureIndex];
    }

    /** Returns the address of element {@code elementIndex} of the first value. That of the next value follows it. */
    public long getElementAddress(int featureIndex, int elementIndex) {
        return relocateAddress(valueAddresses[featureIndex] + (long) elementIndex * elementStrides[featureIndex]);
    }

    /**
     * Returns the location of the first row's presence bit, for {@link NativeMemory#getBits}. It is defined only for a
     * candidate or pair feature that has a null in this tile. The bits after the last row are arbitrary.
     */
    public long getPresenceBitAddress(int featureIndex) {
        return presenceBitAddresses[featureIndex];
    }

    /** Bit {@code b} is set if row {@code 64 * wordIndex + b} of a candidate or pair feature exists and is not null. */
    public long getPresenceWord(int featureIndex, int wordIndex) {
        long rows = Bytes.getLowMask(rowCount - wordIndex * Long.SIZE);
        return valueCounts[featureIndex] == rowCount
                ? rows
                : rows & NativeMemory.getBits(presenceBitAddresses[featureIndex] + (long) wordIndex * Long.SIZE);
    }

    /** Returns the address of the elements of a list or string, which have no padding. */
    public long getListAddress(int featureIndex, int valueIndex) {
        return listAddresses[featureIndex][valueIndex];
    }

    public int getListLength(int featureIndex, int valueIndex) {
        return listLengths[featureIndex][valueIndex];
    }

    /** Loads the tables into the CPU cache, for a scorer that reads features in random order. */
    public void prefetchTables() {
        long sum = 0;
        for (int index = 0; index < valueCounts.length; index += Prefetch.CACHE_LINE_SIZE / Long.BYTES) {
            sum += valueAddresses[index] + elementStrides[index] + valueCounts[index] + presenceBitAddresses[index];
        }
        Prefetch.consumeSum(sum);
    }

    public void setRowCount(int newRowCount) {
        rowCount = newRowCount;
    }

    /** {@code elementStride} is the distance in bytes between two elements of a vector. */
    public void setValueAddress(int featureIndex, long address, int elementStride) {
        valueAddresses[featureIndex] = address;
        elementStrides[featureIndex] = elementStride;
    }

    public void setValueCount(int featureIndex, int valueCount) {
        valueCounts[featureIndex] = valueCount;
    }

    public void setPresenceAddress(int featureIndex, long address, int firstBit) {
        presenceBitAddresses[featureIndex] = address * Byte.SIZE + firstBit;
    }

    public void setList(int featureIndex, int valueIndex, long address, int length) {
        listAddresses[featureIndex][valueIndex] = address;
        listLengths[featureIndex][valueIndex] = length;
    }

    /** Makes columns that start in {@code [address, address + size]} read a copy of that range, which has padding. */
    void relocateRange(long address, long size, long copyAddress) {
        relocatedAddress = address;
        relocatedSize = size;
        relocationDistance = copyAddress - address;
    }

    /** Has no branch, which a model's first column in the range would deoptimize. */
    long relocateAddress(long address) {
        long offset = address - relocatedAddress;
        long outsideMask = (offset | (relocatedSize - offset)) >> (Long.SIZE - 1);
        return address + (relocationDistance & ~outsideMask);
    }
}
