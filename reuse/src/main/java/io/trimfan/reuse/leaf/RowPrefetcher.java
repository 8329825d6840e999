package io.trimfan.reuse.leaf;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.Prefetch;

/**
 * Loads cached rows from DRAM into the CPU cache. The CPU overlaps the misses of a loop only while it predicts the loop's
 * branches, so the lines to load are listed first. Not thread-safe.
 */
final class RowPrefetcher {
    private static final int BLOCK_ROW_COUNT = 128;

    /** The hardware prefetcher recognizes the rest of a longer row. */
    private static final int MAX_LINE_COUNT = 16;

    private final long[] lines = new long[BLOCK_ROW_COUNT * MAX_LINE_COUNT];
    private final int[] sizes = new int[BLOCK_ROW_COUNT];

    /** Returns the total size of the rows. */
    long prefetchRows(long[] rows, int rowCount) {
        long totalSize = 0;
        for (int first = 0; first < rowCount; first += BLOCK_ROW_COUNT) {
            int count = Math.min(BLOCK_ROW_COUNT, rowCount - first);
            totalSize += loadSizes(rows, first, count);
            loadLines(listLines(rows, first, count));
        }
        return totalSize;
    }

    private long loadSizes(long[] rows, int first, int count) {
        long totalSize = 0;
        for (int index = 0; index < count; index++) {
            int size = RowMemory.getSize(rows[first + index]);
            sizes[index] = size;
            totalSize += size;
        }
        return totalSize;
    }

    /** Writes every possible line of each row, and advances only past those that it has. */
    private int listLines(long[] rows, int first, int count) {
        int end = 0;
        for (int index = 0; index < count; index++) {
            long row = rows[first + index];
            for (int line = 0; line < MAX_LINE_COUNT; line++) {
                lines[end + line] = row + (line + 1L) * Prefetch.CACHE_LINE_SIZE;
            }
            end += Math.min(sizes[index] / Prefetch.CACHE_LINE_SIZE - 1, MAX_LINE_COUNT);
        }
        return end;
    }

    private void loadLines(int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += RowMemory.ALL.get(JAVA_BYTE, lines[index]);
        }
        Prefetch.consumeSum(sum);
    }
}
