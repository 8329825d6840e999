package io.trimfan.reuse.root;

import com.google.common.math.IntMath;
import io.trimfan.core.Prefetch;
import io.trimfan.reuse.ReuseFormat;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.Stream;

/**
 * A bounded memo of {@link ContentKeys}: a map from a group set, an entity ID and a revision to a key, at 40 bytes per entry.
 * That is a pure function, so no entry is ever invalid. Thread-safe, and reads take no lock.
 */
final class KeyTable {
    /*
     * The table is 8-way set-associative, and a full bucket evicts its least recently used entry. A tag is the positive
     * ID of the group set (32 bits), part of a hash (16) and the time of the last use (16). Time advances with the number
     * of insertions, so a lookup seldom writes. An entry's words are the entity ID, the revision and the key.
     */
    private static final int WAY_COUNT = 8;
    private static final int WORD_COUNT = 4;
    private static final int ENTRY_SIZE = (1 + WORD_COUNT) * Long.BYTES;
    private static final long TIME_MASK = 0xffff;
    private static final int TICKS_PER_TURNOVER = 64;
    private static final int MAX_BUCKET_COUNT = 1 << 25;
    private static final int LOCK_COUNT = 64;
    private static final long EMPTY = 0;
    /** A large array starts at a region boundary, so its header and this many longs fill the first cache line. */
    private static final int PADDING = 6;

    private final int bucketCount;
    private final int tickShift;
    private final AtomicLongArray tags;
    private final long[] words;
    private final AtomicLong insertionCount = new AtomicLong();
    private final StampedLock[] locks =
            Stream.generate(StampedLock::new).limit(LOCK_COUNT).toArray(StampedLock[]::new);

    KeyTable(long capacityBytes) {
        bucketCount = Math.clamp(capacityBytes / ENTRY_SIZE / WAY_COUNT, 1, MAX_BUCKET_COUNT);
        tags = new AtomicLongArray(PADDING + bucketCount * WAY_COUNT);
        words = new long[PADDING + bucketCount * WAY_COUNT * WORD_COUNT];
        tickShift = IntMath.log2(Math.ceilDiv(bucketCount * WAY_COUNT, TICKS_PER_TURNOVER), RoundingMode.FLOOR);
    }

    /**
     * Writes two words per row to {@code keys}, and returns the indexes of the rows that the table lacks. Each level has its own
     * loop, so that cache misses overlap.
     */
    BitSet readKeys(int groupSetId, long[] entityIds, long[] revisions, long[] keys) {
        long[] hashes = new long[entityIds.length];
        long touchedSum = 0;
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = computeHash(groupSetId, entityIds[index], revisions[index]);
        }
        for (long hash : hashes) {
            touchedSum += tags.getPlain(PADDING + getBucketStart(hash));
        }
        int[] entries = new int[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            entries[index] = findEntry(groupSetId, hashes[index]);
        }
        for (int entry : entries) {
            touchedSum += words[PADDING + entry * WORD_COUNT];
        }
        Prefetch.consumeSum(touchedSum);
        BitSet misses = new BitSet();
        for (int index = 0; index < hashes.length; index++) {
            if (!tryReadEntry(entries[index], groupSetId, entityIds[index], revisions[index], keys, 2 * index)) {
                misses.set(index);
            }
        }
        return misses;
    }

    void putKey(int groupSetId, long entityId, long revision, long firstWord, long secondWord) {
        long hash = computeHash(groupSetId, entityId, revision);
        StampedLock lock = getLock(getBucketStart(hash));
        long stamp = lock.writeLock();
        int existingEntry = findEntry(groupSetId, hash);
        int entry = existingEntry >= 0 ? existingEntry : selectVictim(getBucketStart(hash));
        int wordIndex = PADDING + entry * WORD_COUNT;
        tags.set(PADDING + entry, createTag(groupSetId, hash) | getTime());
        words[wordIndex] = entityId;
        words[wordIndex + 1] = revision;
        words[wordIndex + 2] = firstWord;
        words[wordIndex + 3] = secondWord;
        lock.unlockWrite(stamp);
        insertionCount.incrementAndGet();
    }

    private boolean tryReadEntry(int entry, int groupSetId, long entityId, long revision, long[] keys, int keyOffset) {
        if (entry < 0) {
            return false;
        }
        StampedLock lock = getLock(entry);
        int wordIndex = PADDING + entry * WORD_COUNT;
        while (true) {
            long stamp = lock.tryOptimisticRead();
            long tag = tags.getPlain(PADDING + entry);
            boolean matches = tag >>> Integer.SIZE == groupSetId
                    && words[wordIndex] == entityId
                    && words[wordIndex + 1] == revision;
            long firstWord = words[wordIndex + 2];
            long secondWord = words[wordIndex + 3];
            if (lock.validate(stamp)) {
                if (matches) {
                    keys[keyOffset] = firstWord;
                    keys[keyOffset + 1] = secondWord;
                    recordUse(entry, tag);
                }
                return matches;
            }
            lock.unlockRead(lock.readLock()); // Waits for the writer.
        }
    }

    private void recordUse(int entry, long tag) {
        long usedTag = (tag & ~TIME_MASK) | getTime();
        if (usedTag != tag) {
            tags.compareAndSet(PADDING + entry, tag, usedTag);
        }
    }

    /** Returns the entry that has the tag, or -1. It may be another row's. */
    private int findEntry(int groupSetId, long hash) {
        int start = getBucketStart(hash);
        long expectedTag = createTag(groupSetId, hash);
        int matches = 0;
        for (int way = 0; way < WAY_COUNT; way++) {
            matches |= ((tags.getPlain(PADDING + start + way) & ~TIME_MASK) == expectedTag ? 1 : 0) << way;
        }
        return matches == 0 ? -1 : start + Integer.numberOfTrailingZeros(matches);
    }

    private int selectVictim(int start) {
        long time = getTime();
        int victim = start;
        long maxAge = -1;
        for (int entry = start; entry < start + WAY_COUNT; entry++) {
            long tag = tags.getPlain(PADDING + entry);
            // Signed, because another thread may have recorded a use at a later time.
            long age = tag == EMPTY ? Long.MAX_VALUE : (short) (time - tag);
            if (age > maxAge) {
                victim = entry;
                maxAge = age;
            }
        }
        return victim;
    }

    private long getTime() {
        return (insertionCount.getOpaque() >>> tickShift) & TIME_MASK;
    }

    private StampedLock getLock(int entry) {
        return locks[(entry / WAY_COUNT) & (LOCK_COUNT - 1)];
    }

    private int getBucketStart(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash << (Long.SIZE - ReuseFormat.HASH_SIZE * Byte.SIZE), bucketCount)
                * WAY_COUNT;
    }

    private static long createTag(int groupSetId, long hash) {
        return ((long) groupSetId << Integer.SIZE) | ((hash & 0xffff) << Short.SIZE);
    }

    private static long computeHash(int groupSetId, long entityId, long revision) {
        return ReuseFormat.hashKey(entityId, revision + ((long) groupSetId << Integer.SIZE));
    }
}
