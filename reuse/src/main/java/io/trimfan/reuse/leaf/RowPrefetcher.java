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
    private static final int MAX_LINE_COUNT = 17;

    private static final int MAX_PAIR_COUNT = MAX_LINE_COUNT / 2;

    private static final VectorSpecies<Long> LONGS =
            LongVector.SPECIES_PREFERRED.vectorBitSize() > 512 ? LongVector.SPECIES_512 : LongVector.SPECIES_PREFERRED;
    private static final long[] PAIR_OFFSETS = LongStream.range(0, MAX_PAIR_COUNT)
            .map(pair -> pair * 2 * Prefetch.CACHE_LINE_SIZE)
            .toArray();

    private final long[] pairs = new long[BLOCK_ROW_COUNT * MAX_PAIR_COUNT];

    /** Returns the row's address, with its number of lines in the bits that are zero by alignment. */
    static long describeRow(long row, int size) {
        return row + Math.min(size / Prefetch.CACHE_LINE_SIZE, MAX_LINE_COUNT);
    }

    /** Loads a block of rows, and writes their addresses to {@code addresses}. */
    void prefetchRows(long[] descriptors, int firstRow, int rowCount, long[] addresses) {
        int end = 0;
        for (int row = 0; row < rowCount; row++) {
            long address = descriptors[firstRow + row] & -RowMemory.ALIGNMENT;
            addresses[row] = address;
            // The header's line is cached already, so the pairs need it only if the row has an even number of lines.
            long lineCount = descriptors[firstRow + row] - address;
            long firstPair = address + (lineCount & 1) * Prefetch.CACHE_LINE_SIZE;
            // Writes every possible pair of the row, and advances only past those that it has.
            for (int pair = 0; pair < MAX_PAIR_COUNT; pair += LONGS.length()) {
                LongVector.fromArray(LONGS, PAIR_OFFSETS, pair).add(firstPair).intoArray(pairs, end + pair);
            }
            end += (int) (lineCount >>> 1);
        }
        loadPairs(end);
    }

    /** Each address occupies a register until its loads complete, so two lines per address put more loads in flight. */
    private void loadPairs(int count) {
        float sum = 0;
        for (int index = 0; index < count; index++) {
            long address = boundAddress(pairs[index]);
            sum += ALL.get(FLOAT, address) + ALL.get(FLOAT, address + Prefetch.CACHE_LINE_SIZE);
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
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
