package io.trimfan.root.fetch;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.row.Row;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The storage of a {@link RowCache}: a bounded map from entity to row. Thread-safe, and reads take no lock. */
final class RowTable {
    /*
     * Rows are appended to large arrays, the slabs, and eviction drops the oldest slab. A slab is never overwritten, so a
     * request's views stay valid for as long as it holds them, and the garbage collector sees a few hundred objects
     * rather than millions. The index is an 8-way set-associative array of longs. See journal/root-cache.md.
     *
     * A slot: 16 bits of the key's hash, the slab's 29-bit sequence number, and the entry's offset / 8.
     * An entry: [0,8) ID, [8,16) start of its fetch, [16,20) row size, [20,24) scope + 2 * shape index, then the row.
     *
     * A slot outlives its slab, and then records roughly when the entity was last seen. A full table admits only an entity
     * that was seen recently, so that rows which are used once do not displace others.
     */
    private static final int WAY_COUNT = 8;
    private static final int TAG_SHIFT = 48;
    private static final int OFFSET_BIT_COUNT = 19;
    private static final int SEQUENCE_MASK = (1 << (TAG_SHIFT - OFFSET_BIT_COUNT)) - 1;
    private static final int ALIGNMENT = 8;
    private static final int FETCH_TIME_OFFSET = 8;
    private static final int SIZE_OFFSET = 16;
    private static final int KIND_OFFSET = 20;
    private static final int HEADER_SIZE = 24;
    private static final int SCOPE_COUNT = 2;
    /** With its array header, a slab fills one 4 MiB region of the collector exactly. */
    private static final int MAX_SLAB_SIZE = (ALIGNMENT << OFFSET_BIT_COUNT) - 64;

    private static final int MIN_SLAB_COUNT = 16;
    private static final int INDEX_DIVISOR = 32;

    /** What the store answered at {@code fetchedNanos}. A null row means that it has no such entity. */
    record Entry(@Nullable Row row, long fetchedNanos) {}

    /** {@code shapes} has one example of each list of group layouts that a row in the slab has. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Slab(int sequence, byte[] bytes, List<Row> shapes) {}

    private final AtomicLongArray slots;
    private final AtomicReferenceArray<@Nullable Slab> slabs;
    private final int slabCount;
    private final int slabSize;

    @GuardedBy("this")
    private long openedSlabCount;

    @GuardedBy("this")
    private int writeOffset;

    RowTable(long capacityBytes) {
        long bucketCount = Math.max(1, capacityBytes / INDEX_DIVISOR / Long.BYTES / WAY_COUNT);
        slots = new AtomicLongArray(Math.toIntExact(bucketCount * WAY_COUNT));
        long slabBytes = capacityBytes - capacityBytes / INDEX_DIVISOR;
        slabSize = Math.clamp(slabBytes / MIN_SLAB_COUNT, 1, MAX_SLAB_SIZE);
        slabCount = (int) Math.max(1, slabBytes / slabSize);
        slabs = new AtomicReferenceArray<>(2 * Integer.highestOneBit(slabCount));
        writeOffset = slabSize;
    }

    /** Returns each ID's entry, or null. Each level of indirection has its own loop, so that cache misses overlap. */
    @Nullable
    Entry[] findEntries(Scope scope, long[] ids) {
        long touchedSum = 0;
        for (long id : ids) {
            int bucket = getBucketStart(hashKey(scope, id));
            touchedSum += slots.getPlain(bucket) + slots.getPlain(bucket + WAY_COUNT - 1);
        }
        long[] foundSlots = new long[ids.length];
        for (int index = 0; index < ids.length; index++) {
            int slotIndex = findSlotIndex(hashKey(scope, ids[index]));
            foundSlots[index] = slotIndex < 0 ? 0 : slots.getAcquire(slotIndex);
        }
        for (long slot : foundSlots) {
            Slab slab = findSlab(slot);
            touchedSum += slab == null ? 0 : slab.bytes[getOffset(slot)];
        }
        Prefetch.consumeSum(touchedSum);
        @Nullable Entry[] entries = new Entry[ids.length];
        for (int index = 0; index < ids.length; index++) {
            entries[index] = readEntry(foundSlots[index], scope, ids[index]);
        }
        return entries;
    }

    synchronized void putEntry(Scope scope, long id, Entry entry) {
        long hash = hashKey(scope, id);
        int slotIndex = findSlotIndex(hash);
        boolean seenRecently = slotIndex >= 0 && getAge(slots.getPlain(slotIndex)) < slabCount + slabCount / 2;
        int size = HEADER_SIZE + (entry.row == null ? 0 : entry.row.getByteSize());
        long location = size <= slabSize && (seenRecently || openedSlabCount < slabCount)
                ? appendEntry(scope, id, entry, size)
                : toLocation(openedSlabCount - slabCount, 0);
        slots.setRelease(
                slotIndex >= 0 ? slotIndex : findOldestSlotIndex(hash), (getTag(hash) << TAG_SHIFT) | location);
    }

    synchronized void removeEntry(Scope scope, long id) {
        int slotIndex = findSlotIndex(hashKey(scope, id));
        if (slotIndex >= 0) {
            slots.setRelease(slotIndex, 0);
        }
    }

    private @Nullable Entry readEntry(long slot, Scope scope, long id) {
        Slab slab = findSlab(slot);
        if (slab == null) {
            return null;
        }
        int offset = getOffset(slot);
        int kind = Bytes.getInt(slab.bytes, offset + KIND_OFFSET);
        if (Bytes.getLong(slab.bytes, offset) != id || kind % SCOPE_COUNT != getScopeCode(scope)) {
            return null;
        }
        int size = Bytes.getInt(slab.bytes, offset + SIZE_OFFSET);
        Row row = size == 0
                ? null
                : slab.shapes.get(kind / SCOPE_COUNT).viewSameShape(slab.bytes, offset + HEADER_SIZE, size);
        return new Entry(row, Bytes.getLong(slab.bytes, offset + FETCH_TIME_OFFSET));
    }

    @GuardedBy("this")
    private long appendEntry(Scope scope, long id, Entry entry, int size) {
        if (size > slabSize - writeOffset) {
            openedSlabCount++;
            slabs.set(getSlabIndex(openedSlabCount - slabCount), null);
            slabs.set(
                    getSlabIndex(openedSlabCount),
                    new Slab((int) openedSlabCount & SEQUENCE_MASK, new byte[slabSize], new CopyOnWriteArrayList<>()));
            writeOffset = 0;
        }
        Slab slab = requireNonNull(slabs.get(getSlabIndex(openedSlabCount)));
        int offset = writeOffset;
        writeOffset += Math.ceilDiv(size, ALIGNMENT) * ALIGNMENT;
        int shapeIndex = 0;
        if (entry.row != null) {
            entry.row.copyTo(slab.bytes, offset + HEADER_SIZE);
            shapeIndex = addShape(slab.shapes, entry.row);
        }
        Bytes.setLong(slab.bytes, offset, id);
        Bytes.setLong(slab.bytes, offset + FETCH_TIME_OFFSET, entry.fetchedNanos);
        Bytes.setInt(slab.bytes, offset + SIZE_OFFSET, size - HEADER_SIZE);
        Bytes.setInt(slab.bytes, offset + KIND_OFFSET, getScopeCode(scope) + SCOPE_COUNT * shapeIndex);
        return toLocation(openedSlabCount, offset);
    }

    private static int addShape(List<Row> shapes, Row row) {
        for (int index = 0; index < shapes.size(); index++) {
            if (shapes.get(index).hasSameShape(row)) {
                return index;
            }
        }
        shapes.add(row);
        return shapes.size() - 1;
    }

    private @Nullable Slab findSlab(long slot) {
        Slab slab = slabs.getAcquire(getSlabIndex(getSequence(slot)));
        return slot != 0 && slab != null && slab.sequence == getSequence(slot) ? slab : null;
    }

    private int findSlotIndex(long hash) {
        int bucket = getBucketStart(hash);
        for (int index = bucket; index < bucket + WAY_COUNT; index++) {
            if (slots.getPlain(index) >>> TAG_SHIFT == getTag(hash)) {
                return index;
            }
        }
        return -1;
    }

    @GuardedBy("this")
    private int findOldestSlotIndex(long hash) {
        int bucket = getBucketStart(hash);
        int oldestIndex = bucket;
        for (int index = bucket + 1; index < bucket + WAY_COUNT; index++) {
            if (getAge(slots.getPlain(index)) > getAge(slots.getPlain(oldestIndex))) {
                oldestIndex = index;
            }
        }
        return oldestIndex;
    }

    /** Returns the number of slabs opened since the slot's. */
    @GuardedBy("this")
    private int getAge(long slot) {
        return slot == 0 ? Integer.MAX_VALUE : ((int) openedSlabCount - getSequence(slot)) & SEQUENCE_MASK;
    }

    private int getBucketStart(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, slots.length() / WAY_COUNT) * WAY_COUNT;
    }

    private int getSlabIndex(long sequence) {
        return (int) sequence & (slabs.length() - 1);
    }

    private static long hashKey(Scope scope, long id) {
        long hash = (id ^ (id >>> 32)) * 0x9E37_79B9_7F4A_7C15L + getScopeCode(scope);
        return (hash ^ (hash >>> 32)) * 0xBF58_476D_1CE4_E5B9L;
    }

    /** Never 0, which marks an empty slot. */
    private static long getTag(long hash) {
        return Math.max(1, (hash >>> 16) & 0xffff);
    }

    private static int getScopeCode(Scope scope) {
        return scope == Scope.USER ? 0 : 1;
    }

    private static long toLocation(long sequence, int offset) {
        return ((sequence & SEQUENCE_MASK) << OFFSET_BIT_COUNT) | (offset / ALIGNMENT);
    }

    private static int getSequence(long slot) {
        return (int) (slot >>> OFFSET_BIT_COUNT) & SEQUENCE_MASK;
    }

    private static int getOffset(long slot) {
        return ((int) slot & ((1 << OFFSET_BIT_COUNT) - 1)) * ALIGNMENT;
    }
}
