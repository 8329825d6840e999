package io.trimfan.reuse.leaf;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.reuse.leaf.TranspositionKernels.BLOCK_ROW_COUNT;

import io.trimfan.core.Prefetch;
import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Loads cached rows from DRAM into the CPU cache. The CPU overlaps the misses of a loop only while it predicts the loop's
 * branches, so the lines to load are listed first. Not thread-safe.
 */
final class RowPrefetcher {
    /** The hardware prefetcher recognizes the rest of a longer row. */
    private static final int MAX_LINE_COUNT = 16;

    private static final VectorSpecies<Long> LONGS =
            LongVector.SPECIES_PREFERRED.vectorBitSize() > 512 ? LongVector.SPECIES_512 : LongVector.SPECIES_PREFERRED;
    private static final long[] LINE_OFFSETS = LongStream.range(0, MAX_LINE_COUNT)
            .map(line -> line * Prefetch.CACHE_LINE_SIZE)
            .toArray();

    private final long[] lines = new long[BLOCK_ROW_COUNT * MAX_LINE_COUNT];

    /** Returns the row's address, with its number of lines in the bits that are zero by alignment. */
    static long describeRow(long row, int size) {
        return row + Math.min(size / Prefetch.CACHE_LINE_SIZE, MAX_LINE_COUNT);
    }

    static long getAddress(long descriptor) {
        return descriptor & -RowMemory.ALIGNMENT;
    }

    /** Loads a block of rows, and writes their addresses to {@code addresses}. */
    void prefetchRows(long[] descriptors, int firstRow, int rowCount, long[] addresses) {
        int end = 0;
        for (int row = 0; row < rowCount; row++) {
            long address = getAddress(descriptors[firstRow + row]);
            addresses[row] = address;
            // Writes every possible line of the row, and advances only past those that it has.
            for (int line = 0; line < MAX_LINE_COUNT; line += LONGS.length()) {
                LongVector.fromArray(LONGS, LINE_OFFSETS, line).add(address).intoArray(lines, end + line);
            }
            end += (int) (descriptors[firstRow + row] - address);
        }
        loadLines(lines, end);
    }

    /** Floats wait in a longer queue of the CPU than integers do, so more loads are in flight. */
    static void loadLines(long[] lines, int count) {
        float sum = 0;
        for (int index = 0; index < count; index++) {
            sum += ALL.get(FLOAT, boundAddress(lines[index]));
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }

    static void loadLines(long firstLine, int stride, int count) {
        float sum = 0;
        for (int index = 0; index < count; index++) {
            sum += ALL.get(FLOAT, boundAddress(firstLine + (long) index * stride));
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
    }
}
