package io.trimfan.reuse.root;

import com.google.common.math.IntMath;
import io.trimfan.core.Prefetch;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import java.math.RoundingMode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Which leaves hold each row: a bounded table from a row's hash to one bit per {@link CacheMirror}. It is only a belief, which
 * the leaf checks, so races and replaced entries cost bytes or a resend and never a score. Thread-safe, without locks.
 */
final class RowDirectory {
    /*
     * The table is 8-way set-associative. A key is the hash and the time of the entry's last use. Time advances with the
     * number of new entries, so a lookup seldom writes, and the entries of superseded rows are replaced first.
     */
    static final int WORD_COUNT = 3;
    static final int BIT_COUNT = WORD_COUNT * Long.SIZE;

    private static final int WAY_COUNT = 8;
    private static final int ENTRY_SIZE = (1 + WORD_COUNT) * Long.BYTES;
    private static final int TIME_BIT_COUNT = Long.SIZE - ReuseFormat.HASH_SIZE * Byte.SIZE;
    private static final long TIME_MASK = (1L << TIME_BIT_COUNT) - 1;
    private static final int TICKS_PER_TURNOVER = 64;
    private static final int MAX_BUCKET_COUNT = 1 << 25;
    private static final long EMPTY = 0;

    /** The lines of this many changes fit the L2 cache. */
    private static final int PREFETCH_COUNT = 512;

    private final AtomicLongArray keys;
    private final AtomicLongArray words;
    private final AtomicLong insertionCount = new AtomicLong();
    private final int bucketCount;
    private final int tickShift;

    RowDirectory(long capacityBytes) {
        bucketCount = Math.clamp(capacityBytes / ENTRY_SIZE / WAY_COUNT, 1, MAX_BUCKET_COUNT);
        keys = new AtomicLongArray(bucketCount * WAY_COUNT);
        words = new AtomicLongArray(keys.length() * WORD_COUNT);
        tickShift = IntMath.log2(Math.ceilDiv(keys.length(), TICKS_PER_TURNOVER), RoundingMode.FLOOR);
    }

    int getEntryCount() {
        return keys.length();
    }

    /** Returns the bits of each hash, as {@code [word][row]}. Each level has its own loop, so that cache misses overlap. */
    long[][] findHolders(long[] hashes) {
        prefetchBuckets(hashes, 0, hashes.length);
        long time = getTime();
        int[] entries = new int[hashes.length];
        for (int row = 0; row < hashes.length; row++) {
            entries[row] = findEntry(hashes[row]);
            if (entries[row] >= 0) {
                refreshEntry(entries[row], hashes[row], time);
            }
        }
        long[][] holders = new long[WORD_COUNT][hashes.length];
        for (int word = 0; word < WORD_COUNT; word++) {
            for (int row = 0; row < hashes.length; row++) {
                holders[word][row] = entries[row] < 0 ? 0 : words.getPlain(entries[row] * WORD_COUNT + word);
            }
        }
        return holders;
    }

    /** Applies {@link CacheReport#changes} from {@code firstIndex}. A new mirror of a warm leaf gets thousands per answer. */
    void applyChanges(long[] changes, int firstIndex, int bit) {
        for (int fromIndex = firstIndex; fromIndex < changes.length; fromIndex += PREFETCH_COUNT) {
            int toIndex = Math.min(changes.length, fromIndex + PREFETCH_COUNT);
            prefetchBuckets(changes, fromIndex, toIndex);
            if (toIndex - fromIndex == PREFETCH_COUNT) {
                prefetchWords(changes, fromIndex, toIndex, bit / Long.SIZE);
            }
            for (int index = fromIndex; index < toIndex; index++) {
                setBit(toHash(changes[index]), bit, changes[index] >= 0);
            }
        }
    }

    void setBit(long hash, int bit, boolean value) {
        int entry = findEntry(hash);
        if (entry < 0 && value) {
            entry = insertEntry(hash);
        }
        if (entry >= 0) {
            updateWord(entry * WORD_COUNT + bit / Long.SIZE, 1L << bit, value);
        }
    }

    void clearBits(int fromEntry, int toEntry, long[] mask) {
        for (int entry = fromEntry; entry < toEntry; entry++) {
            for (int word = 0; word < WORD_COUNT; word++) {
                updateWord(entry * WORD_COUNT + word, mask[word], false);
            }
        }
    }

    private void updateWord(int index, long mask, boolean value) {
        for (long word = words.getPlain(index); ; word = words.get(index)) {
            long updated = value ? word | mask : word & ~mask;
            if (updated == word || words.compareAndSet(index, word, updated)) {
                return;
            }
        }
    }

    private void prefetchBuckets(long[] changes, int fromIndex, int toIndex) {
        long sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            int start = getBucketStart(toHash(changes[index]));
            sum += keys.getPlain(start) + keys.getPlain(start + WAY_COUNT - 1);
        }
        Prefetch.consumeSum(sum);
    }

    /**
     * An atomic update waits for every earlier load, so the words' cache misses overlap only in a loop without one. A short report
     * does not need this, since its rows were just looked up, or reported by another leaf.
     */
    private void prefetchWords(long[] changes, int fromIndex, int toIndex, int word) {
        int[] entries = new int[toIndex - fromIndex];
        for (int index = 0; index < entries.length; index++) {
            entries[index] = Math.max(0, findEntry(toHash(changes[fromIndex + index])));
        }
        long sum = 0;
        for (int entry : entries) {
            sum += words.getPlain(entry * WORD_COUNT + word);
        }
        Prefetch.consumeSum(sum);
    }

    private int findEntry(long hash) {
        int start = getBucketStart(hash);
        for (int entry = start; entry < start + WAY_COUNT; entry++) {
            if (keys.getPlain(entry) >>> TIME_BIT_COUNT == hash) {
                return entry;
            }
        }
        return -1;
    }

    private void refreshEntry(int entry, long hash, long time) {
        long key = keys.getPlain(entry);
        if ((key & TIME_MASK) != time && key >>> TIME_BIT_COUNT == hash) {
            keys.compareAndSet(entry, key, (hash << TIME_BIT_COUNT) | time);
        }
    }

    /** Replaces the bucket's least recently used entry. Returns -1 if another thread gave that entry to another row first. */
    private int insertEntry(long hash) {
        long time = getTime();
        int start = getBucketStart(hash);
        int oldestEntry = start;
        long oldestKey = EMPTY;
        long maxAge = -1;
        for (int entry = start; entry < start + WAY_COUNT; entry++) {
            long key = keys.get(entry);
            long age = key == EMPTY ? Long.MAX_VALUE : (time - key) & TIME_MASK;
            if (age > maxAge) {
                oldestEntry = entry;
                oldestKey = key;
                maxAge = age;
            }
        }
        if (!keys.compareAndSet(oldestEntry, oldestKey, (hash << TIME_BIT_COUNT) | time)) {
            return findEntry(hash);
        }
        insertionCount.incrementAndGet();
        for (int word = 0; word < WORD_COUNT; word++) {
            words.setRelease(oldestEntry * WORD_COUNT + word, 0);
        }
        return oldestEntry;
    }

    private long getTime() {
        return (insertionCount.get() >>> tickShift) & TIME_MASK;
    }

    private int getBucketStart(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash << TIME_BIT_COUNT, bucketCount) * WAY_COUNT;
    }

    private static long toHash(long change) {
        return change ^ (change >> (Long.SIZE - 1));
    }
}
