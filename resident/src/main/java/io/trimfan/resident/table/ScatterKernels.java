package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.SHORT;
import static io.trimfan.core.NativeMemory.boundAddress;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.column.WordLayout;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** The loops that write the entries of a sparse section to word columns, and advance each row's cursor past that section. */
final class ScatterKernels {
    private static final VectorSpecies<Integer> INTS = TranspositionKernels.INTS;

    private ScatterKernels() {}

    // The next two methods are the third with constant arguments, which halves its instructions.

    static void scatterWords(long[] cursors, int rowCount, long columns) {
        scatterEntries(cursors, rowCount, columns, Integer.BYTES, 0);
    }

    static void scatterOrderedWords(long[] cursors, int rowCount, long columns) {
        scatterEntries(cursors, rowCount, columns, Integer.BYTES, Integer.MAX_VALUE);
    }

    static void scatterNarrowValues(long[] cursors, int rowCount, long columns, int width, int orderMask) {
        scatterEntries(cursors, rowCount, columns, width, orderMask);
    }

    /** Returns the number of non-null words in the columns at {@code indexes}. */
    static int countValues(long columns, int[] indexes) {
        int count = 0;
        for (int index : indexes) {
            long column = boundAddress(columns + (long) index * WordLayout.COLUMN_SIZE);
            for (int offset = 0; offset < WordLayout.COLUMN_SIZE; offset += INTS.vectorByteSize()) {
                count += IntVector.fromMemorySegment(INTS, ALL, column + offset, LITTLE_ENDIAN)
                        .lt(WordLayout.NULL_WORD)
                        .trueCount();
            }
        }
        return count;
    }

    private static void scatterEntries(long[] cursors, int rowCount, long columns, int width, int orderMask) {
        int paddingBitCount = WordLayout.getPaddingBitCount(width);
        long entrySize = Short.BYTES + (width & 0xFL);
        for (int row = 0; row != rowCount; row++) {
            long firstWord = boundAddress(columns + (long) row * Integer.BYTES);
            long address = cursors[row] + Integer.BYTES;
            long end = address + RowLayout.padEntryCount(ALL.get(INT, boundAddress(cursors[row]))) * entrySize;
            cursors[row] = end;
            for (; address != end; address += RowLayout.ENTRY_GROUP_LENGTH * entrySize) {
                long group = boundAddress(address);
                scatterEntry(group, firstWord, paddingBitCount, orderMask);
                scatterEntry(group + entrySize, firstWord, paddingBitCount, orderMask);
                scatterEntry(group + 2 * entrySize, firstWord, paddingBitCount, orderMask);
                scatterEntry(group + 3 * entrySize, firstWord, paddingBitCount, orderMask);
            }
        }
    }

    private static void scatterEntry(long entry, long firstWord, int paddingBitCount, int orderMask) {
        ALL.set(
                INT,
                firstWord
                        + Short.toUnsignedLong(ALL.get(SHORT, entry))
                                * (WordLayout.COLUMN_SIZE >> RowLayout.INDEX_SHIFT),
                WordLayout.encodeWord(ALL.get(INT, entry + Short.BYTES), paddingBitCount, orderMask));
    }
}
