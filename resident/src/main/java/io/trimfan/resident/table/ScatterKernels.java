package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.SHORT;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.resident.table.RowLayout.ENTRY_GROUP_LENGTH;
import static io.trimfan.resident.table.TranspositionKernels.INTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.column.WordLayout;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops that write the entries of a sparse section to word columns. A loop over each row's entries would mispredict its end,
 * so one pass lists a block's groups of entries, and one loop writes them. An item of that list is the address of a group, with
 * the offset of its row in a column in the highest byte.
 */
final class ScatterKernels {
    private static final VectorSpecies<Long> LONGS = VectorSpecies.of(long.class, INTS.vectorShape());
    private static final LongVector LANES = LongVector.zero(LONGS).addIndex(1);
    private static final int ROW_OFFSET_SHIFT = Long.SIZE - Byte.SIZE;

    /** A row lists this many items at a time, and the next row overwrites those that it lacks. */
    private static final int STEP_LENGTH = 8;

    private ScatterKernels() {}

    /** Returns the size of a list for a section of {@code featureCount} features. */
    static long getListSize(int featureCount) {
        return ((long) WordLayout.ROW_COUNT * Math.ceilDiv(featureCount, ENTRY_GROUP_LENGTH) + STEP_LENGTH)
                * Long.BYTES;
    }

    /** Lists the groups of the section at each cursor, and advances the cursor past it. Returns the end of the list. */
    static long listGroups(long[] cursors, int rowCount, int width, long list) {
        long groupSize = ENTRY_GROUP_LENGTH * (Short.BYTES + (long) width);
        LongVector groupOffsets = LANES.mul(groupSize);
        long next = list;
        for (int row = 0; row != rowCount; row++) {
            long firstGroup = cursors[row] + Integer.BYTES;
            long groupCount = RowLayout.countGroups(ALL.get(INT, boundAddress(cursors[row])));
            cursors[row] = firstGroup + groupCount * groupSize;
            long item = firstGroup + (((long) row * Integer.BYTES) << ROW_OFFSET_SHIFT);
            long end = next + groupCount * Long.BYTES;
            do {
                for (int lane = 0; lane < STEP_LENGTH; lane += LONGS.length()) {
                    groupOffsets
                            .add(item + lane * groupSize)
                            .intoMemorySegment(ALL, boundAddress(next) + (long) lane * Long.BYTES, LITTLE_ENDIAN);
                }
                next += STEP_LENGTH * Long.BYTES;
                item += STEP_LENGTH * groupSize;
            } while (next < end);
            next = end;
        }
        return next;
    }

    // The next two methods are the third with constant arguments, which halves its instructions.

    static void scatterWords(long list, long listEnd, long columns) {
        scatterEntries(list, listEnd, columns, Integer.BYTES, 0);
    }

    static void scatterOrderedWords(long list, long listEnd, long columns) {
        scatterEntries(list, listEnd, columns, Integer.BYTES, Integer.MAX_VALUE);
    }

    static void scatterNarrowValues(long list, long listEnd, long columns, int width, int orderMask) {
        scatterEntries(list, listEnd, columns, width, orderMask);
    }

    /** Returns the number of words other than {@link WordLayout#NULL_WORD} in the columns at {@code indexes}. */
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

    private static void scatterEntries(long list, long listEnd, long columns, int width, int orderMask) {
        int paddingBitCount = WordLayout.getPaddingBitCount(width);
        long entrySize = Short.BYTES + (long) (char) width;
        for (long next = list; next != listEnd; next += Long.BYTES) {
            long item = ALL.get(LONG, boundAddress(next));
            long group = boundAddress(item);
            long firstWord = boundAddress(columns) + (item >>> ROW_OFFSET_SHIFT);
            scatterEntry(group, firstWord, paddingBitCount, orderMask);
            scatterEntry(group + entrySize, firstWord, paddingBitCount, orderMask);
            scatterEntry(group + 2 * entrySize, firstWord, paddingBitCount, orderMask);
            scatterEntry(group + 3 * entrySize, firstWord, paddingBitCount, orderMask);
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
