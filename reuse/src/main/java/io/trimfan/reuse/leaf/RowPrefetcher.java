package io.trimfan.reuse.leaf;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.reuse.leaf.RowIndex.MAX_LINE_COUNT;

import io.trimfan.core.Prefetch;
import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Loads cached rows from DRAM into the CPU cache. The CPU overlaps the misses of a loop only while it predicts the loop's
 * branches, so the lines to load are listed first. Not thread-safe.
 */
final class RowPrefetcher {
    private static final int BLOCK_ROW_COUNT = 128;
    private static final VectorSpecies<Long> LONGS =
            LongVector.SPECIES_PREFERRED.vectorBitSize() > 512 ? LongVector.SPECIES_512 : LongVector.SPECIES_PREFERRED;
    private static final long[] LINE_OFFSETS = LongStream.range(0, MAX_LINE_COUNT)
            .map(line -> line * Prefetch.CACHE_LINE_SIZE)
            .toArray();

    private final long[] lines = new long[BLOCK_ROW_COUNT * MAX_LINE_COUNT];

    /** Loads the rows of {@code guesses}, which are from {@link RowIndex#guessRows}. */
    void prefetchRows(long[] guesses, int rowCount) {
        for (int first = 0; first < rowCount; first += BLOCK_ROW_COUNT) {
            loadLines(lines, listLines(guesses, first, Math.min(first + BLOCK_ROW_COUNT, rowCount)));
        }
    }

    /** Writes every possible line of each row, and advances only past those that it has. */
    private int listLines(long[] guesses, int fromIndex, int toIndex) {
        int end = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            long guess = guesses[index];
            for (int line = 0; line < MAX_LINE_COUNT; line += LONGS.length()) {
                LongVector.fromArray(LONGS, LINE_OFFSETS, line)
                        .add(guess & -RowMemory.ALIGNMENT)
                        .intoArray(lines, end + line);
            }
            end += ((int) guess & (MAX_LINE_COUNT - 1)) + Long.signum(guess);
        }
        return end;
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
