package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.Prefetch;

/**
 * Loads rows from DRAM into the CPU cache. The loads of a short loop overlap their misses. They sum floats, which wait in a
 * longer queue of the CPU than integers do.
 */
final class RowPrefetcher {
    /** This many bytes are readable from the start of any row. The hardware prefetcher recognizes the rest of a longer one. */
    static final int MAX_SIZE = 16 * Prefetch.CACHE_LINE_SIZE;

    private static final int GROUP_SIZE = 8 * Prefetch.CACHE_LINE_SIZE;

    private RowPrefetcher() {}

    /** Loads the header at {@code offset} of each row, and the address of an overflow area. They may span two lines. */
    static void loadHeaders(long[] rows, int firstRow, int endRow, int offset) {
        float sum = 0;
        for (int row = firstRow; row < endRow; row++) {
            long header = boundAddress(rows[row] + offset);
            sum += ALL.get(FLOAT, header) + ALL.get(FLOAT, header + RowLayout.OVERFLOW_SIZE_OFFSET);
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }

    /** Loads the first {@code size} bytes of each row. */
    static void loadRows(long[] rows, int rowCount, int size) {
        // A slot of one line has been loaded with its header.
        int end = size <= Prefetch.CACHE_LINE_SIZE ? 0 : Math.min(size, MAX_SIZE);
        for (int offset = 0; offset < end; offset += GROUP_SIZE) {
            loadLineGroups(rows, rowCount, offset, end - offset - Float.BYTES);
        }
    }

    /**
     * Loads up to 8 lines of each row, each with its own instruction. A loop over the lines takes twice as long. A short row
     * repeats its last load, which costs less than a branch that a new table would deoptimize.
     */
    private static void loadLineGroups(long[] rows, int rowCount, int offset, int maxOffset) {
        long offset1 = clampOffset(1, maxOffset);
        long offset2 = clampOffset(2, maxOffset);
        long offset3 = clampOffset(3, maxOffset);
        long offset4 = clampOffset(4, maxOffset);
        long offset5 = clampOffset(5, maxOffset);
        long offset6 = clampOffset(6, maxOffset);
        long offset7 = clampOffset(7, maxOffset);
        float sum = 0;
        for (int row = 0; row != rowCount; row++) {
            long address = boundAddress(rows[row] + offset);
            sum += ALL.get(FLOAT, address)
                    + ALL.get(FLOAT, address + offset1)
                    + ALL.get(FLOAT, address + offset2)
                    + ALL.get(FLOAT, address + offset3)
                    + ALL.get(FLOAT, address + offset4)
                    + ALL.get(FLOAT, address + offset5)
                    + ALL.get(FLOAT, address + offset6)
                    + ALL.get(FLOAT, address + offset7);
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }

    /** The conversion shows C2 that the result is not negative. */
    private static long clampOffset(int line, int maxOffset) {
        return (char) Math.min(line * Prefetch.CACHE_LINE_SIZE, maxOffset);
    }

    /** Loads the first lines of the overflow area of the row with each of {@code headers}. */
    static void loadOverflowAreas(long[] headers, int count) {
        float sum = 0;
        for (int index = 0; index != count; index++) {
            long header = boundAddress(headers[index]);
            long area = boundAddress(ALL.get(LONG, header + RowLayout.OVERFLOW_ADDRESS_OFFSET));
            int size = ALL.get(INT, header + RowLayout.OVERFLOW_SIZE_OFFSET);
            sum += ALL.get(FLOAT, area)
                    + ALL.get(FLOAT, area + clampOffset(1, size))
                    + ALL.get(FLOAT, area + clampOffset(2, size))
                    + ALL.get(FLOAT, area + clampOffset(3, size))
                    + ALL.get(FLOAT, area + clampOffset(4, size))
                    + ALL.get(FLOAT, area + clampOffset(5, size));
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }

    static void loadStrided(long firstLine, int stride, int count) {
        float sum = 0;
        for (int index = 0; index < count; index++) {
            sum += ALL.get(FLOAT, boundAddress(firstLine + (long) index * stride));
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }
}
