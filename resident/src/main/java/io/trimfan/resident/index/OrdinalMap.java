package io.trimfan.resident.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Maps entity IDs to ordinals, in 5 to 11 bytes per entry. It stores only the ordinals, and asks its owner for the ID at one. So
 * the owner must remove an ordinal before it changes that ID. Only one thread may modify it. A lookup that runs meanwhile
 * terminates, but may miss an entry.
 */
public final class OrdinalMap {
    public static final int ABSENT = -1;

    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int MIN_CAPACITY = 16;

    private final IntToLongFunction idByOrdinal;

    /** Open addressing with linear probing. At most three quarters of the buckets are used. */
    private volatile int[] buckets = createBuckets(MIN_CAPACITY);

    private int size;

    public OrdinalMap(IntToLongFunction idByOrdinal) {
        this.idByOrdinal = idByOrdinal;
    }

    public int getSize() {
        return size;
    }

    /** Grows the table, so that {@code entryCount} entries need no further rehashing. */
    public void reserveEntries(int entryCount) {
        int[] previous = buckets;
        int capacity = previous.length;
        while (entryCount > capacity / 4 * 3) {
            capacity *= 2;
        }
        if (capacity > previous.length) {
            int[] replacement = createBuckets(capacity);
            for (int ordinal : previous) {
                if (ordinal != ABSENT) {
                    replacement[findBucket(replacement, idByOrdinal.applyAsLong(ordinal))] = ordinal;
                }
            }
            buckets = replacement;
        }
    }

    /** Returns the ordinal of {@code id}, or {@link #ABSENT}. */
    public int findOrdinal(long id) {
        int[] table = buckets;
        for (int bucket = hashId(table, id); ; bucket = (bucket + 1) & (table.length - 1)) {
            int ordinal = table[bucket];
            if (ordinal == ABSENT || idByOrdinal.applyAsLong(ordinal) == id) {
                return ordinal;
            }
        }
    }

    /**
     * Equals {@link #findOrdinal} for each ID. All lookups advance by one bucket per pass, and a pass has no branch on what it loads,
     * so its cache misses overlap.
     */
    public void findOrdinals(long[] ids, int[] ordinals) {
        if (size == 0) {
            Arrays.fill(ordinals, ABSENT);
            return;
        }
        int[] table = buckets;
        int[] pendingIndexes = new int[ids.length];
        Arrays.setAll(pendingIndexes, index -> index);
        for (int probe = 0, pendingCount = ids.length; pendingCount > 0; probe++) {
            for (int position = 0; position < pendingCount; position++) {
                int index = pendingIndexes[position];
                ordinals[index] = table[(hashId(table, ids[index]) + probe) & (table.length - 1)];
            }
            pendingCount = retainCollisions(ids, ordinals, pendingIndexes, pendingCount);
        }
    }

    /** Keeps the pending lookups that have found another ID, and returns their count. */
    private int retainCollisions(long[] ids, int[] ordinals, int[] pendingIndexes, int pendingCount) {
        long[] foundIds = new long[pendingCount];
        for (int position = 0; position < pendingCount; position++) {
            foundIds[position] = idByOrdinal.applyAsLong(Math.max(0, ordinals[pendingIndexes[position]]));
        }
        int keptCount = 0;
        for (int position = 0; position < pendingCount; position++) {
            int index = pendingIndexes[position];
            long difference = foundIds[position] ^ ids[index];
            pendingIndexes[keptCount] = index;
            // Both signs are set exactly if the IDs differ and the bucket is not empty.
            keptCount += (int) (((difference | -difference) & ~(long) ordinals[index]) >>> (Long.SIZE - 1));
        }
        return keptCount;
    }

    /** Maps the ID at {@code ordinal} to it, and returns the ordinal that it had before, or {@link #ABSENT}. */
    @CanIgnoreReturnValue
    public int putOrdinal(int ordinal) {
        reserveEntries(size + 1);
        int[] table = buckets;
        int bucket = findBucket(table, idByOrdinal.applyAsLong(ordinal));
        int previous = table[bucket];
        table[bucket] = ordinal;
        size += previous == ABSENT ? 1 : 0;
        return previous;
    }

    /** Removes the ID at {@code ordinal}, if it is mapped to that ordinal. */
    public void removeOrdinal(int ordinal) {
        int[] table = buckets;
        int gap = findBucket(table, idByOrdinal.applyAsLong(ordinal));
        if (table[gap] != ordinal) {
            return;
        }
        int mask = table.length - 1;
        // Later entries of the same cluster move into the gap, unless that would put them before their first bucket.
        for (int bucket = (gap + 1) & mask; table[bucket] != ABSENT; bucket = (bucket + 1) & mask) {
            int firstBucket = hashId(table, idByOrdinal.applyAsLong(table[bucket]));
            if (((bucket - firstBucket) & mask) >= ((bucket - gap) & mask)) {
                table[gap] = table[bucket];
                gap = bucket;
            }
        }
        table[gap] = ABSENT;
        size--;
    }

    /** Returns the bucket of {@code id}, or the empty one that it would get. */
    private int findBucket(int[] table, long id) {
        int bucket = hashId(table, id);
        while (table[bucket] != ABSENT && idByOrdinal.applyAsLong(table[bucket]) != id) {
            bucket = (bucket + 1) & (table.length - 1);
        }
        return bucket;
    }

    // One multiplication alone would cluster IDs that differ by certain constants.
    private static int hashId(int[] table, long id) {
        long hash = id * HASH_MULTIPLIER;
        return (int)
                (((hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(table.length - 1L));
    }

    private static int[] createBuckets(int capacity) {
        int[] table = new int[capacity];
        Arrays.fill(table, ABSENT);
        return table;
    }
}
