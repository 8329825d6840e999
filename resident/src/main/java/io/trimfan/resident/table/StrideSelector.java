package io.trimfan.resident.table;

import io.trimfan.core.Prefetch;

/** Chooses the size of a table's slots from the sizes of the rows that it has received. Not thread-safe. */
final class StrideSelector {
    /** Strides are half a cache line, or whole lines. */
    private static final int MIN_STRIDE = Prefetch.CACHE_LINE_SIZE / 2;

    /** A longer tail always overflows, which costs little beside reading it. */
    private static final int CANDIDATE_COUNT = 64;

    /** The bytes per slot that cost a frame as much as one row that overflows: a dependent cache miss and a TLB miss. */
    private static final int OVERFLOW_PENALTY = 1024;

    private final RowLayout layout;
    private final int[] strides = new int[CANDIDATE_COUNT];

    /** By the first stride that fits a row, the total cost if those rows overflow. The last element is for larger rows. */
    private final long[] overflowCosts = new long[CANDIDATE_COUNT + 1];

    /** The number of rows in each element of {@link #overflowCosts}. */
    private final long[] rowCounts = new long[CANDIDATE_COUNT + 1];

    private long rowCount;

    StrideSelector(RowLayout layout) {
        this.layout = layout;
        strides[0] = roundToStride(layout.getMinSlotSize());
        for (int index = 1; index < CANDIDATE_COUNT; index++) {
            strides[index] = roundToStride(strides[index - 1] + 1);
        }
    }

    void addRow(int size) {
        int index = Math.ceilDiv(size, Prefetch.CACHE_LINE_SIZE) - strides[0] / Prefetch.CACHE_LINE_SIZE;
        int bucket = size <= strides[0] ? 0 : Math.min(index, CANDIDATE_COUNT);
        overflowCosts[bucket] += size - layout.getTailOffset() + OVERFLOW_PENALTY;
        rowCounts[bucket]++;
        rowCount++;
    }

    /** Returns the memory that an average row would take at the selected stride, with its overflow area. */
    double estimateRowBytes() {
        int stride = selectStride();
        long overflowBytes = 0;
        for (int index = CANDIDATE_COUNT; index > 0 && strides[index - 1] >= stride; index--) {
            overflowBytes += overflowCosts[index] + rowCounts[index] * (RowLayout.PADDING_SIZE - OVERFLOW_PENALTY);
        }
        return stride + (double) overflowBytes / Math.max(1, rowCount);
    }

    int selectStride() {
        int bestStride = 0;
        long bestCost = Long.MAX_VALUE;
        long overflowCost = 0;
        for (int index = CANDIDATE_COUNT - 1; index >= 0; index--) {
            overflowCost += overflowCosts[index + 1];
            long cost = rowCount * strides[index] + overflowCost;
            if (cost <= bestCost) {
                bestCost = cost;
                bestStride = strides[index];
            }
        }
        return bestStride;
    }

    private static int roundToStride(int size) {
        return size <= MIN_STRIDE ? MIN_STRIDE : RowLayout.alignToLine(size);
    }
}
