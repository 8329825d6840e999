package io.trimfan.resident.index;

import io.trimfan.core.Prefetch;
import io.trimfan.resident.IndexBlock;
import java.util.Arrays;

/** What a {@link ResidentIndex} knows of each ordinal, in three words. Its owner excludes readers during a change. */
final class IndexEntries {
    private static final int WORD_COUNT = 3;
    static final int ENTRY_SIZE = WORD_COUNT * Long.BYTES;

    // The words are the ID, the revision, and these bits: [0,15) shape index, [15] written, [16,32) size, [32,64)
    // expiry.
    static final int MAX_SHAPE_COUNT = 1 << 15;
    private static final long WRITTEN_BIT = MAX_SHAPE_COUNT;

    /** The size is a float16 in this unit, which covers the largest row. */
    private static final int SIZE_UNIT = 2_048;

    /** The expiry is rounded down to a multiple of 134 ms, which covers 9 years. */
    private static final int EXPIRY_SHIFT = 27;

    private static final int CHUNK_SHIFT = 13;
    private static final int CHUNK_MASK = (1 << CHUNK_SHIFT) - 1;

    private final long originNanos;
    private volatile long[][] chunks = {};

    IndexEntries(long originNanos) {
        this.originNanos = originNanos;
    }

    /** Needs no exclusion of readers. */
    void reserveOrdinals(int ordinalCount) {
        long[][] previous = chunks;
        int chunkCount = Math.ceilDiv(ordinalCount, 1 << CHUNK_SHIFT);
        if (chunkCount > previous.length) {
            long[][] grown = Arrays.copyOf(previous, chunkCount);
            for (int chunk = previous.length; chunk < chunkCount; chunk++) {
                grown[chunk] = new long[WORD_COUNT << CHUNK_SHIFT];
            }
            chunks = grown;
        }
    }

    void setEntry(int ordinal, long id, long revision, int shapeIndex, int size, long expiryNanos) {
        long expiry = expiryNanos == IndexBlock.NEVER
                ? Integer.MAX_VALUE
                : Math.clamp(toExpiryUnits(expiryNanos), 0, Integer.MAX_VALUE);
        long sizeBits = Short.toUnsignedLong(Float.floatToFloat16((float) size / SIZE_UNIT));
        setWord(ordinal, 0, id);
        setWord(ordinal, 1, revision);
        setWord(ordinal, 2, expiry << Integer.SIZE | sizeBits << Short.SIZE | shapeIndex);
    }

    /** Marks a row that a write of this root may have superseded. */
    void setWritten(int ordinal, boolean written) {
        setWord(ordinal, 2, (getWord(ordinal, 2) & ~WRITTEN_BIT) | (written ? WRITTEN_BIT : 0));
    }

    long getId(int ordinal) {
        return getWord(ordinal, 0);
    }

    long getRevision(int ordinal) {
        return getWord(ordinal, 1);
    }

    /** Loads the entries into the CPU cache. It skips negative ordinals. */
    void prefetchEntries(int[] ordinals) {
        long[][] currentChunks = chunks;
        long sum = 0;
        for (int ordinal : ordinals) {
            if (ordinal >= 0) {
                long[] chunk = currentChunks[ordinal >>> CHUNK_SHIFT];
                int offset = (ordinal & CHUNK_MASK) * WORD_COUNT;
                sum += chunk[offset] + chunk[offset + WORD_COUNT - 1];
            }
        }
        Prefetch.consumeSum(sum);
    }

    int getSize(int ordinal) {
        return (int) (Float.float16ToFloat((short) (getWord(ordinal, 2) >>> Short.SIZE)) * SIZE_UNIT);
    }

    /** Returns -1 if the row is marked as written, or one of its groups may have expired. */
    int findUsableShapeIndex(int ordinal, long nowNanos) {
        long bits = getWord(ordinal, 2);
        return (bits & WRITTEN_BIT) == 0 && toExpiryUnits(nowNanos) < bits >>> Integer.SIZE
                ? (int) bits & (MAX_SHAPE_COUNT - 1)
                : -1;
    }

    private long toExpiryUnits(long nanos) {
        return (nanos - originNanos) >> EXPIRY_SHIFT;
    }

    private long getWord(int ordinal, int word) {
        return chunks[ordinal >>> CHUNK_SHIFT][(ordinal & CHUNK_MASK) * WORD_COUNT + word];
    }

    private void setWord(int ordinal, int word, long value) {
        chunks[ordinal >>> CHUNK_SHIFT][(ordinal & CHUNK_MASK) * WORD_COUNT + word] = value;
    }
}
