package io.trimfan.resident;

import static io.trimfan.core.NativeMemory.LONG;

import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;

/**
 * Proves that a leaf has found the rows that a root named: it covers the entity ID and the revision at each position of a frame.
 * Not thread-safe.
 */
public final class RowDigest {
    /*
     * Two instances of NH, the hash of UMAC, with 64-bit words. Each sums 128-bit products, and two different inputs collide in
     * it for at most 2^-64 of the keys, so in both for 2^-128. The keys are fixed, because no input depends on them. SHA-256 would
     * cost 10 to 23 us per frame.
     */
    public static final int SIZE = 4 * Long.BYTES;

    private static final long[] KEYS =
            new SplittableRandom(0).longs(2L * ResidentFormat.MAX_ROW_COUNT + 2).toArray();

    private final long[] sums = new long[SIZE / Long.BYTES];

    /** Computes the digest of the first {@code rowCount} rows. An inline row counts with an ID and a revision of 0. */
    public void computeDigest(long[] ids, long[] revisions, int rowCount) {
        sumProducts(ids, revisions, rowCount, 0);
        sumProducts(ids, revisions, rowCount, 2);
    }

    public void writeTo(MemorySegment target, long offset) {
        MemorySegment.copy(sums, 0, target, LONG, offset, sums.length);
    }

    public boolean matches(MemorySegment source, long offset) {
        long difference = 0;
        for (int index = 0; index < sums.length; index++) {
            difference |= sums[index] ^ source.get(LONG, offset + (long) index * Long.BYTES);
        }
        return difference == 0;
    }

    /** {@code shift} selects both the keys and the two words of the result. */
    private void sumProducts(long[] ids, long[] revisions, int rowCount, int shift) {
        long low = 0;
        long high = 0;
        // The carries out of the low word follow from the sum of its terms' high halves.
        long middle = 0;
        for (int row = 0; row < rowCount; row++) {
            long first = ids[row] + KEYS[2 * row + shift];
            long second = revisions[row] + KEYS[2 * row + shift + 1];
            long product = first * second;
            low += product;
            middle += product >>> Integer.SIZE;
            high += Math.unsignedMultiplyHigh(first, second);
        }
        long lowHalves = low - (middle << Integer.SIZE);
        sums[shift] = low;
        sums[shift + 1] = high + ((middle + (lowHalves >>> Integer.SIZE)) >>> Integer.SIZE);
    }
}
