package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.Prefetch;
import io.trimfan.core.column.WordLayout;
import java.lang.foreign.Arena;
import java.util.Arrays;

/**
 * Loads rows from DRAM into the CPU cache. The loads of a short loop overlap their misses. They sum floats, which wait in a
 * longer queue of the CPU than integers do.
 */
final class RowPrefetcher {
    /** This many bytes are readable from the start of any row. The hardware prefetcher recognizes the rest of a longer one. */
    static final int MAX_SIZE = 16 * Prefetch.CACHE_LINE_SIZE;

    private static final int GROUP_LINE_COUNT = 8;

    /** The JVM profiles a method from its 200th call on. */
    private static final int PROFILED_CALL_COUNT = 800;

    private RowPrefetcher() {}

    /** Loads {@code size} bytes from {@code offset} of each row. */
    static void loadRows(long[] rows, int rowCount, int offset, int size) {
        int lineCount = Math.ceilDiv(Math.min(size, MAX_SIZE), Prefetch.CACHE_LINE_SIZE);
        for (int line = 0; line < lineCount; line += GROUP_LINE_COUNT) {
            loadLineGroups(rows, rowCount, offset + line * Prefetch.CACHE_LINE_SIZE, lineCount - line);
        }
    }

    /** Loads rows of every line count, often enough for C2's profile. */
    static void profileLineCounts() {
        try (Arena arena = Arena.ofConfined()) {
            long[] rows = new long[WordLayout.ROW_COUNT];
            Arrays.fill(rows, arena.allocate(MAX_SIZE).address());
            for (int call = 0; call < PROFILED_CALL_COUNT; call++) {
                loadLineGroups(rows, rows.length, 0, 1 + call % GROUP_LINE_COUNT);
            }
        }
    }

    /**
     * The fewer instructions a row takes, the more misses overlap. With a constant line count, C2 unrolls the inner loop, which
     * halves the time.
     */
    private static void loadLineGroups(long[] rows, int rowCount, int offset, int maxLineCount) {
        switch (maxLineCount) {
            case 1 -> loadLines(rows, rowCount, offset, 1);
            case 2 -> loadLines(rows, rowCount, offset, 2);
            case 3 -> loadLines(rows, rowCount, offset, 3);
            case 4 -> loadLines(rows, rowCount, offset, 4);
            case 5 -> loadLines(rows, rowCount, offset, 5);
            case 6 -> loadLines(rows, rowCount, offset, 6);
            case 7 -> loadLines(rows, rowCount, offset, 7);
            default -> loadLines(rows, rowCount, offset, GROUP_LINE_COUNT);
        }
    }

    private static void loadLines(long[] rows, int rowCount, int offset, int lineCount) {
        float sum = 0;
        for (int row = 0; row < rowCount; row++) {
            long address = boundAddress(rows[row] + offset);
            for (int line = 0; line < lineCount; line++) {
                sum += ALL.get(FLOAT, address + (long) line * Prefetch.CACHE_LINE_SIZE);
            }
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
