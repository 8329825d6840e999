package io.trimfan.reuse.leaf;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import io.trimfan.reuse.ReuseFormat;

/**
 * Reads converted rows by their absolute address, so that one loop serves both cached and inline rows, without a bounds check
 * per value. That is safe because {@link RowConverter} writes only rows that it has validated, and because the memory that
 * holds rows ends with {@link #PADDING_SIZE} spare bytes.
 *
 * <pre>
 * [0,16) key   [16] referenced flag   [17,20) size in cache lines   [20,24) signature tag
 * [24,size) the values, see {@link RowLayout}
 * </pre>
 */
final class RowMemory {
    /** A vector load may read this far past the end of a row. */
    static final int PADDING_SIZE = 64;

    static final int SECOND_KEY_WORD_OFFSET = 8;
    static final int REFERENCED_OFFSET = 16;
    static final int TAG_OFFSET = 20;
    static final int HEADER_SIZE = 24;

    /** A row's address and size are multiples of this, so that reading it takes the fewest cache lines. */
    static final int ALIGNMENT = Prefetch.CACHE_LINE_SIZE;

    private RowMemory() {}

    static long getFirstKeyWord(long row) {
        return ALL.get(LONG, boundAddress(row));
    }

    static long getSecondKeyWord(long row) {
        return ALL.get(LONG, boundAddress(row) + SECOND_KEY_WORD_OFFSET);
    }

    static long getHash(long row) {
        return ReuseFormat.hashKey(getFirstKeyWord(row), getSecondKeyWord(row));
    }

    static int getSize(long row) {
        return (ALL.get(INT, boundAddress(row) + REFERENCED_OFFSET) >>> Byte.SIZE) * ALIGNMENT;
    }

    static int getTag(long row) {
        return ALL.get(INT, boundAddress(row) + TAG_OFFSET);
    }

    static boolean isReferenced(long row) {
        return ALL.get(JAVA_BYTE, boundAddress(row) + REFERENCED_OFFSET) != 0;
    }

    /** Completes the header of an unreferenced row that has its key and its values, and returns its padded size. */
    static int finishRow(byte[] rows, int rowOffset, int valueEnd, int tag) {
        // A last float32 is read as 8 bytes, which should not touch a line of the next row.
        int size = alignSize(valueEnd - rowOffset + Integer.BYTES);
        Bytes.setInt(rows, rowOffset + REFERENCED_OFFSET, (size / ALIGNMENT) << Byte.SIZE);
        Bytes.setInt(rows, rowOffset + TAG_OFFSET, tag);
        return size;
    }

    static int alignSize(int size) {
        return (size + ALIGNMENT - 1) & -ALIGNMENT;
    }
}
