package io.trimfan.resident.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Prefetch;
import java.util.function.IntToLongFunction;

/**
 * Maps entity IDs to ordinals, in 5 to 11 bytes per ordinal. It stores no IDs, and asks its owner for the ID at an ordinal. So
 * the owner must remove an ordinal before it changes that ID. Only one thread may modify it. A lookup that runs meanwhile
 * terminates, but may miss an entry.
 */
public final class OrdinalMap {
    /*
     * A bucket holds its ordinal plus one, which is below the capacity, and in the remaining high bits a tag: those of the ID's hash.
     * So a collision rarely costs the cache miss of asking for an ID.
     */
    public static final int ABSENT = -1;

    private static final int EMPTY = 0;
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int MIN_CAPACITY = 16;

    private final IntToLongFunction idByOrdinal;

    /** Open addressing with linear probing. At most three quarters of the buckets are used. */
    private volatile int[] buckets = new int[MIN_CAPACITY];

    private int size;

    public OrdinalMap(IntToLongFunction idByOrdinal) {
        this.idByOrdinal = idByOrdinal;
    }

    public int getSize() {
        return size;
    }

    /** Grows the table, so that the ordinals below {@code ordinalCount} need no further rehashing. */
    public void reserveEntries(int ordinalCount) {
        int[] previous = buckets;
        int capacity = previous.length;
        while (ordinalCount > capacity / 4 * 3) {
            capacity *= 2;
        }
        if (capacity > previous.length) {
            int[] replacement = new int[capacity];
            for (int content : previous) {
                if (content != EMPTY) {
                    storeOrdinal(replacement, getOrdinal(previous, content));
                }
            }
            buckets = replacement;
        }
    }

    /** Returns the ordinal of {@code id}, or {@link #ABSENT}. */
    public int findOrdinal(long id) {
        int[] table = buckets;
        long hash = hashId(id);
        for (int bucket = getFirstBucket(table, hash); ; bucket = (bucket + 1) & (table.length - 1)) {
            int content = table[bucket];
            if (content == EMPTY || hasId(table, content, hash, id)) {
                return getOrdinal(table, content);
            }
        }
    }

    /**
     * Like {@link #findOrdinal} for each ID, but compares only tags, so a few of the ordinals are another ID's. The caller must check
     * them. {@link #ABSENT} is certain.
     */
    int[] guessOrdinals(long[] ids) {
        int[] table = buckets;
        int[] ordinals = new int[ids.length];
        for (int index = 0; index < ids.length; index++) {
            ordinals[index] = getFirstBucket(table, hashId(ids[index]));
        }
        int sum = 0;
        for (int bucket : ordinals) {
            sum += table[bucket];
        }
        Prefetch.consumeSum(sum);
        for (int index = 0; index < ids.length; index++) {
            long hash = hashId(ids[index]);
            int bucket = ordinals[index];
            while (table[bucket] != EMPTY && !hasTag(table, table[bucket], hash)) {
                bucket = (bucket + 1) & (table.length - 1);
            }
            ordinals[index] = getOrdinal(table, table[bucket]);
        }
        return ordinals;
    }

    /** Maps the ID at {@code ordinal} to it, and returns the ordinal that it had before, or {@link #ABSENT}. */
    @CanIgnoreReturnValue
    public int putOrdinal(int ordinal) {
        reserveEntries(ordinal + 1);
        int previous = storeOrdinal(buckets, ordinal);
        size += previous == ABSENT ? 1 : 0;
        return previous;
    }

    /** Removes the ID at {@code ordinal}, if it is mapped to that ordinal. */
    public void removeOrdinal(int ordinal) {
        int[] table = buckets;
        int gap = findBucket(table, idByOrdinal.applyAsLong(ordinal));
        if (getOrdinal(table, table[gap]) != ordinal) {
            return;
        }
        int mask = table.length - 1;
        // Later entries of the same cluster move into the gap, unless that would put them before their first bucket.
        for (int bucket = (gap + 1) & mask; table[bucket] != EMPTY; bucket = (bucket + 1) & mask) {
            int firstBucket = getFirstBucket(table, hashId(idByOrdinal.applyAsLong(getOrdinal(table, table[bucket]))));
            if (((bucket - firstBucket) & mask) >= ((bucket - gap) & mask)) {
                table[gap] = table[bucket];
                gap = bucket;
            }
        }
        table[gap] = EMPTY;
        size--;
    }

    /** Returns the ordinal that {@code ordinal} has replaced, or {@link #ABSENT}. */
    @CanIgnoreReturnValue
    private int storeOrdinal(int[] table, int ordinal) {
        long id = idByOrdinal.applyAsLong(ordinal);
        int bucket = findBucket(table, id);
        int previous = getOrdinal(table, table[bucket]);
        table[bucket] = ((int) hashId(id) & -table.length) | (ordinal + 1);
        return previous;
    }

    /** Returns the bucket of {@code id}, or the empty one that it would get. */
    private int findBucket(int[] table, long id) {
        long hash = hashId(id);
        int bucket = getFirstBucket(table, hash);
        while (table[bucket] != EMPTY && !hasId(table, table[bucket], hash, id)) {
            bucket = (bucket + 1) & (table.length - 1);
        }
        return bucket;
    }

    private boolean hasId(int[] table, int content, long hash, long id) {
        return hasTag(table, content, hash) && idByOrdinal.applyAsLong(getOrdinal(table, content)) == id;
    }

    private static boolean hasTag(int[] table, int content, long hash) {
        return ((content ^ (int) hash) & -table.length) == 0;
    }

    /** Returns {@link #ABSENT} for {@link #EMPTY}. */
    private static int getOrdinal(int[] table, int content) {
        return (content & (table.length - 1)) - 1;
    }

    private static int getFirstBucket(int[] table, long hash) {
        return (int) (hash >>> Long.numberOfLeadingZeros(table.length - 1L));
    }

    // One multiplication alone would cluster IDs that differ by certain constants.
    private static long hashId(long id) {
        long hash = id * HASH_MULTIPLIER;
        return (hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER;
    }
}
