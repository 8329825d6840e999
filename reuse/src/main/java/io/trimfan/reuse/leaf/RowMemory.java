package io.trimfan.reuse.leaf;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.Prefetch;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Reads converted rows by their absolute address, so that one loop serves both cached and inline rows, without a bounds check
 * per value. That is safe because {@link RowConverter} writes only rows that it has validated, and because the memory that
 * holds rows ends with {@link #PADDING_SIZE} spare bytes.
 *
 * <pre>
 * [0,8) entity ID   [8,16) revision   [16,20) size of the row   [20,24) signature tag   [24] referenced flag
 * [25,size) the parts of each group, see {@link RowPart}
 * </pre>
 */
final class RowMemory {
    /** A vector load may read this far past the end of a row. */
    static final int PADDING_SIZE = 64;

    static final int REVISION_OFFSET = 8;
    static final int SIZE_OFFSET = 16;
    static final int TAG_OFFSET = 20;
    static final int REFERENCED_OFFSET = 24;
    static final int HEADER_SIZE = 25;

    /** A row's address and size are multiples of this, so that reading it takes the fewest cache lines. */
    static final int ALIGNMENT = Prefetch.CACHE_LINE_SIZE;

    static final ValueLayout.OfShort SHORT = ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

    @SuppressWarnings("restricted") // Every trimfan JVM runs with --enable-native-access.
    static final MemorySegment ALL =
            MemorySegment.NULL.reinterpret(Long.MAX_VALUE).asReadOnly();

    private RowMemory() {}

    static long getEntityId(long row) {
        return ALL.get(LONG, row);
    }

    static long getRevision(long row) {
        return ALL.get(LONG, row + REVISION_OFFSET);
    }

    static long getHash(long row) {
        return ReuseFormat.hashKey(getEntityId(row), getRevision(row));
    }

    static int getSize(long row) {
        return ALL.get(INT, row + SIZE_OFFSET);
    }

    static int getTag(long row) {
        return ALL.get(INT, row + TAG_OFFSET);
    }

    static boolean isReferenced(long row) {
        return ALL.get(JAVA_BYTE, row + REFERENCED_OFFSET) != 0;
    }

    /** Loads a range into the CPU cache. Sequential loads overlap their misses, which scattered stores would not. */
    static void prefetchRange(long address, int size) {
        int sum = 0;
        for (int offset = 0; offset < size; offset += Prefetch.CACHE_LINE_SIZE) {
            sum += ALL.get(JAVA_BYTE, address + offset);
        }
        Prefetch.consumeSum(sum);
    }

    /** Returns {@code segment}, or zeroed and aligned memory that replaces it if it has fewer than {@code size} bytes. */
    static MemorySegment ensureCapacity(MemorySegment segment, long size) {
        return size <= segment.byteSize() ? segment : allocateAligned(size + size / 4);
    }

    static MemorySegment allocateAligned(long size) {
        return Arena.ofAuto().allocate(size, Prefetch.CACHE_LINE_SIZE);
    }
}
