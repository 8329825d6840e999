package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.Prefetch;

/**
 * Loads rows from DRAM into the CPU cache. The loads of a short loop overlap their misses. They sum floats, which wait in a
 * longer queue of the CPU than integers do.
 */
final class RowPrefetcher {
    /** This many bytes are readable from the start of any row. The hardware prefetcher recognizes the rest of a longer one. */
    static final int MAX_SIZE = 16 * Prefetch.CACHE_LINE_SIZE;

    private RowPrefetcher() {}

    /** Loads the line at {@code offset} of each row. */
    static void loadLines(long[] rows, int rowCount, int offset) {
        float sum = 0;
        for (int row = 0; row < rowCount; row++) {
            sum += ALL.get(FLOAT, boundAddress(rows[row] + offset));
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }

    /** Loads the first {@code size} bytes of each row. */
    static void loadRows(long[] rows, int rowCount, int size) {
        long end = RowLayout.alignToLine(Math.min(size, MAX_SIZE));
        float sum = 0;
        for (int row = 0; row < rowCount; row++) {
            for (long offset = 0; offset != end; offset += Prefetch.CACHE_LINE_SIZE) {
                sum += ALL.get(FLOAT, boundAddress(rows[row] + offset));
            }
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }

    /** Loads the start of an overflow area, and returns a term of the sum for {@link Prefetch#consumeSum}. */
    static float loadTail(long tail, int size) {
        long address = boundAddress(tail);
        long lastOffset = Math.min(size, 4 * Prefetch.CACHE_LINE_SIZE) & 0xFFFF;
        return ALL.get(FLOAT, address)
                + ALL.get(FLOAT, address + lastOffset / 4)
                + ALL.get(FLOAT, address + lastOffset / 2)
                + ALL.get(FLOAT, address + lastOffset * 3 / 4)
                + ALL.get(FLOAT, address + lastOffset);
    }

    static void loadStrided(long firstLine, int stride, int count) {
        float sum = 0;
        for (int index = 0; index < count; index++) {
            sum += ALL.get(FLOAT, boundAddress(firstLine + (long) index * stride));
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }
}
