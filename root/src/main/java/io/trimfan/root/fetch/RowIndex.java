package io.trimfan.root.fetch;

import com.google.common.collect.Comparators;
import io.trimfan.core.Prefetch;
import io.trimfan.root.fetch.CacheEntry.State;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded map from entity ID to a {@link Descriptor}, at 40 bytes per entry. One thread at a time may write, and any
 * number may read meanwhile.
 */
final class RowIndex {
    /*
     * The map is 8-way set-associative, and a full bucket evicts its least recently used entry. A bucket's IDs fill one
     * cache line and a descriptor half of another. A descriptor is four longs:
     *
     *   REVISION  the revision
     *   TIME      the time in nanoseconds
     *   EXTENT    size (25 bits), offset / 8 (19), shape index (16), TTL_FLAG (1), state + 1 (3); 0 marks an empty entry
     *   USE       slab sequence number (32 bits), shard (16), tick of the last use (16)
     */
    static final int ENTRY_SIZE = 40;
    static final int MAX_ROW_SIZE = (1 << 25) - 1;
    static final int MAX_SHAPE_INDEX = 0xffff;
    static final int OFFSET_ALIGNMENT = 8;
    static final int OFFSET_LIMIT = OFFSET_ALIGNMENT << 19;

    private static final int WAY_COUNT = 8;
    private static final int REVISION = 0;
    private static final int TIME = 1;
    private static final int EXTENT = 2;
    private static final int USE = 3;
    private static final int WORD_COUNT = 4;
    private static final int MAX_BUCKET_COUNT = Integer.MAX_VALUE / WAY_COUNT / WORD_COUNT - 2;
    /** A large array starts at a region boundary, so its header and this many longs fill the first cache line. */
    private static final int PADDING = 6;
    /** A tick is 268 ms, and ticks wrap after 4.9 hours, which can only make an old entry seem recently used. */
    static final int TICK_SHIFT = 28;

    private static final int TTL_FLAG = 8;
    private static final int TICK_MASK = 0xffff;
    private static final State[] STATES = State.values();
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    /** What the index has for an entity. */
    record Descriptor(
            long revision,
            long nanos,
            long ttlEndNanos,
            State state,
            int shard,
            int shapeIndex,
            int slabSequence,
            int offset,
            int size) {
        boolean hasTtlEnded(long nowNanos) {
            return ttlEndNanos != CacheEntry.NO_TTL && nowNanos - ttlEndNanos >= 0;
        }

        State getState(long nowNanos) {
            return hasTtlEnded(nowNanos) ? State.CHANGED : state;
        }

        Descriptor withLocation(int newSlabSequence, int newOffset) {
            return new Descriptor(
                    revision, nanos, ttlEndNanos, state, shard, shapeIndex, newSlabSequence, newOffset, size);
        }

        Descriptor withRevision(long newRevision, int newShapeIndex) {
            return new Descriptor(
                    newRevision, nanos, ttlEndNanos, state, shard, newShapeIndex, slabSequence, offset, size);
        }

        Descriptor withState(State newState, long newNanos) {
            return new Descriptor(
                    revision, newNanos, ttlEndNanos, newState, shard, shapeIndex, slabSequence, offset, size);
        }
    }

    private final int bucketCount;
    private final long[] ids;
    private final long[] words;
    /** Held for one entry at a time, so that an optimistic read seldom fails. */
    private final StampedLock lock = new StampedLock();
    /** By position, for the entries with {@link #TTL_FLAG}. It takes memory only once there is one. */
    private volatile long[] ttlEndNanos = {};

    RowIndex(long capacityBytes) {
        bucketCount = Math.clamp(capacityBytes / ENTRY_SIZE / WAY_COUNT, 1, MAX_BUCKET_COUNT);
        ids = new long[PADDING + bucketCount * WAY_COUNT];
        words = new long[PADDING + bucketCount * WAY_COUNT * WORD_COUNT];
    }

    /** Returns each ID's position, or -1. Each level of indirection has its own loop, so that cache misses overlap. */
    int[] findPositions(long[] entityIds) {
        int[] positions = new int[entityIds.length];
        long touchedSum = 0;
        for (int index = 0; index < positions.length; index++) {
            positions[index] = getBucketStart(entityIds[index]);
            touchedSum += ids[PADDING + positions[index]];
        }
        for (int index = 0; index < positions.length; index++) {
            positions[index] = searchBucket(positions[index], entityIds[index]);
        }
        for (int position : positions) {
            int wordIndex = getWordIndex(Math.max(position, 0));
            touchedSum += words[wordIndex];
        }
        Prefetch.consumeSum(touchedSum);
        return positions;
    }

    int findPosition(long id) {
        return searchBucket(getBucketStart(id), id);
    }

    /** Returns null if {@code position} is -1, or does not hold {@code id} any more. */
    @Nullable
    Descriptor readDescriptor(int position, long id) {
        if (position < 0) {
            return null;
        }
        int wordIndex = getWordIndex(position);
        while (true) {
            long stamp = lock.tryOptimisticRead();
            long foundId = ids[PADDING + position];
            long revision = words[wordIndex + REVISION];
            long nanos = words[wordIndex + TIME];
            long extent = words[wordIndex + EXTENT];
            long use = words[wordIndex + USE];
            long[] ttlEnds = ttlEndNanos;
            long ttlEnd = (extent & TTL_FLAG) != 0 && ttlEnds.length > 0 ? ttlEnds[position] : CacheEntry.NO_TTL;
            if (lock.validate(stamp)) {
                return foundId != id || extent == 0
                        ? null
                        : new Descriptor(
                                revision,
                                nanos,
                                ttlEnd,
                                STATES[((int) extent & (TTL_FLAG - 1)) - 1],
                                (int) use >>> 16,
                                getShapeIndex(extent),
                                (int) (use >>> 32),
                                (int) (extent >>> 20) * OFFSET_ALIGNMENT & (OFFSET_LIMIT - 1),
                                (int) (extent >>> 39));
            }
            lock.unlockRead(lock.readLock()); // Waits for the writer.
        }
    }

    /** Writes only once per tick, so that threads share the cache lines of popular entries. */
    void recordUse(int position, long nowNanos) {
        int wordIndex = getWordIndex(position) + USE;
        long use = words[wordIndex];
        if ((use & TICK_MASK) != toTick(nowNanos)) {
            var _ = (boolean)
                    WORDS.weakCompareAndSetPlain(words, wordIndex, use, (use & ~TICK_MASK) | toTick(nowNanos));
        }
    }

    /** Returns the time since the last use, to the nearest tick. */
    long getIdleNanos(int position, long nowNanos) {
        // Another thread may have recorded a use with a later clock reading than nowNanos.
        int slackTickCount = 256;
        long tickCount = (toTick(nowNanos) + slackTickCount - words[getWordIndex(position) + USE]) & TICK_MASK;
        return Math.max(0, tickCount - slackTickCount) << TICK_SHIFT;
    }

    /** Returns up to {@code maxCount} IDs, most recently used first. Takes no lock, so a concurrent write can replace an ID. */
    long[] listRecentIds(int maxCount, long nowNanos) {
        return IntStream.range(0, bucketCount * WAY_COUNT)
                .filter(position -> !isEmpty(position))
                .mapToLong(position -> (getIdleNanos(position, nowNanos) >>> TICK_SHIFT << Integer.SIZE) | position)
                .boxed()
                .collect(Comparators.least(maxCount, Comparator.<Long>naturalOrder()))
                .stream()
                .mapToLong(sortKey -> ids[PADDING + sortKey.intValue()])
                .toArray();
    }

    /** A new entry counts as used at {@code nowNanos}. An existing one keeps its time of use. */
    @SuppressWarnings("EnumOrdinal") // The index is never stored.
    void putDescriptor(long id, Descriptor descriptor, long nowNanos) {
        int position = findPosition(id);
        boolean exists = position >= 0 && !isEmpty(position);
        if (position < 0) {
            position = selectVictim(getBucketStart(id), nowNanos);
        }
        int wordIndex = getWordIndex(position);
        long tick = exists ? words[wordIndex + USE] & TICK_MASK : toTick(nowNanos);
        boolean hasTtl = descriptor.ttlEndNanos != CacheEntry.NO_TTL;
        if (hasTtl && ttlEndNanos.length == 0) {
            ttlEndNanos = new long[bucketCount * WAY_COUNT];
        }
        long stamp = lock.writeLock();
        if (hasTtl) {
            ttlEndNanos[position] = descriptor.ttlEndNanos;
        }
        ids[PADDING + position] = id;
        words[wordIndex + REVISION] = descriptor.revision;
        words[wordIndex + TIME] = descriptor.nanos;
        words[wordIndex + EXTENT] = ((long) descriptor.size << 39)
                | ((long) (descriptor.offset / OFFSET_ALIGNMENT) << 20)
                | ((long) descriptor.shapeIndex << 4)
                | (hasTtl ? TTL_FLAG : 0)
                | (descriptor.state.ordinal() + 1);
        words[wordIndex + USE] = ((long) descriptor.slabSequence << 32) | ((long) descriptor.shard << 16) | tick;
        lock.unlockWrite(stamp);
    }

    void removeDescriptor(long id) {
        int position = findPosition(id);
        if (position >= 0) {
            removeEntry(position);
        }
    }

    private void removeEntry(int position) {
        long stamp = lock.writeLock();
        words[getWordIndex(position) + EXTENT] = 0;
        lock.unlockWrite(stamp);
    }

    /** Returns the up to {@code maxCount} shape indexes whose entries were used most recently. */
    BitSet findRecentShapes(int maxCount, long nowNanos) {
        long[] idleNanosByShape = new long[MAX_SHAPE_INDEX + 1];
        Arrays.fill(idleNanosByShape, Long.MAX_VALUE);
        for (int position = 0; position < bucketCount * WAY_COUNT; position++) {
            if (!isEmpty(position)) {
                int shapeIndex = getShapeIndex(words[getWordIndex(position) + EXTENT]);
                idleNanosByShape[shapeIndex] = Math.min(idleNanosByShape[shapeIndex], getIdleNanos(position, nowNanos));
            }
        }
        BitSet shapeIndexes = new BitSet();
        IntStream.rangeClosed(0, MAX_SHAPE_INDEX)
                .filter(shapeIndex -> idleNanosByShape[shapeIndex] != Long.MAX_VALUE)
                .boxed()
                .sorted(Comparator.comparingLong(shapeIndex -> idleNanosByShape[shapeIndex]))
                .limit(maxCount)
                .forEach(shapeIndexes::set);
        return shapeIndexes;
    }

    /** Removes the entries whose shape is not among {@code shapeIndexes}. */
    void retainShapes(BitSet shapeIndexes) {
        for (int position = 0; position < bucketCount * WAY_COUNT; position++) {
            if (!isEmpty(position) && !shapeIndexes.get(getShapeIndex(words[getWordIndex(position) + EXTENT]))) {
                removeEntry(position);
            }
        }
    }

    void clear() {
        long stamp = lock.writeLock();
        Arrays.fill(words, 0);
        lock.unlockWrite(stamp);
    }

    /** Returns the first match. An empty entry keeps its ID, and is the one that the same ID uses again. */
    private int searchBucket(int bucketStart, long id) {
        int matches = 0;
        for (int way = 0; way < WAY_COUNT; way++) {
            matches |= (ids[PADDING + bucketStart + way] == id ? 1 : 0) << way;
        }
        return matches == 0 ? -1 : bucketStart + Integer.numberOfTrailingZeros(matches);
    }

    private int selectVictim(int bucketStart, long nowNanos) {
        int victim = bucketStart;
        for (int position = bucketStart; position < bucketStart + WAY_COUNT; position++) {
            if (isEmpty(position)) {
                return position;
            }
            // Of two entries that were used in the same tick, the one in the older slab loses its values first anyway.
            long extraIdleNanos = getIdleNanos(position, nowNanos) - getIdleNanos(victim, nowNanos);
            if (extraIdleNanos > 0
                    || (extraIdleNanos == 0
                            && words[getWordIndex(position) + USE] < words[getWordIndex(victim) + USE])) {
                victim = position;
            }
        }
        return victim;
    }

    private boolean isEmpty(int position) {
        return words[getWordIndex(position) + EXTENT] == 0;
    }

    private int getBucketStart(long id) {
        long hash = (id ^ (id >>> 32)) * 0x9E37_79B9_7F4A_7C15L;
        hash = (hash ^ (hash >>> 32)) * 0xBF58_476D_1CE4_E5B9L;
        return (int) Math.unsignedMultiplyHigh(hash, bucketCount) * WAY_COUNT;
    }

    private static int getWordIndex(int position) {
        return PADDING + position * WORD_COUNT;
    }

    private static int getShapeIndex(long extent) {
        return (int) (extent >>> 4) & MAX_SHAPE_INDEX;
    }

    private static long toTick(long nanos) {
        return (nanos >>> TICK_SHIFT) & TICK_MASK;
    }
}
