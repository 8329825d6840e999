package io.trimfan.core.reuse;

import io.trimfan.core.Prefetch;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * An off-heap map from hashes to the locations of cached rows, with linear probing. A slot holds a location and
 * the high bits of its hash, so a
 * lookup reads no row and usually one cache line. Distinct keys may share a hash: the caller compares the row's key,
 * and continues from the next slot if it differs.
 */
final class RowIndex {
    static final int NO_LOCATION = 0;

    private static final int SLOT_SIZE = Long.BYTES;

    private final ByteBuffer slots;
    private final int slotCount;
    private final long locationMask;
    private int entryCount;

    RowIndex(MemorySegment memory, int maxLocation) {
        locationMask = -1L >>> Long.numberOfLeadingZeros(maxLocation);
        slotCount = (int) (memory.byteSize() / SLOT_SIZE);
        slots = memory.fill((byte) 0).asByteBuffer().order(ByteOrder.nativeOrder());
    }

    int getEntryCount() {
        return entryCount;
    }

    boolean isFull() {
        return entryCount >= slotCount / 4 * 3;
    }

    int getHomeSlot(long hash) {
        return (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
    }

    int getNextSlot(int slot) {
        return slot + 1 == slotCount ? 0 : slot + 1;
    }

    /** Returns the first slot from {@code firstSlot} that has {@code hash} or is empty. */
    int findSlot(long hash, int firstSlot) {
        int slot = firstSlot;
        for (long entry = getEntry(slot); entry != 0 && ((entry ^ hash) & ~locationMask) != 0; entry = getEntry(slot)) {
            slot = getNextSlot(slot);
        }
        return slot;
    }

    /** Returns the location of the first entry with {@code hash}, or {@link #NO_LOCATION}. */
    int findFirstLocation(long hash) {
        return getLocation(findSlot(hash, getHomeSlot(hash)));
    }

    void prefetchSlots(long[] hashes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getEntry(getHomeSlot(hashes[index]));
        }
        Prefetch.consumeSum(sum);
    }

    /** Returns the slot of an entry that exists. */
    int findEntry(long hash, int location) {
        int slot = getHomeSlot(hash);
        while (getLocation(slot) != location) {
            slot = getNextSlot(slot);
        }
        return slot;
    }

    int getLocation(int slot) {
        return (int) (getEntry(slot) & locationMask);
    }

    void setLocation(int slot, int location) {
        setSlot(slot, getEntry(slot), location);
    }

    void addEntry(long hash, int location) {
        setSlot(findEntry(hash, NO_LOCATION), hash, location);
        entryCount++;
    }

    /** Closes the gap by moving later entries of the cluster back, so that no tombstones accumulate. */
    void removeEntry(int removedSlot) {
        int gap = removedSlot;
        for (int slot = getNextSlot(gap); getLocation(slot) != NO_LOCATION; slot = getNextSlot(slot)) {
            if (getDistance(getHomeSlot(getEntry(slot)), slot) >= getDistance(gap, slot)) {
                setSlot(gap, getEntry(slot), getLocation(slot));
                gap = slot;
            }
        }
        setSlot(gap, 0, NO_LOCATION);
        entryCount--;
    }

    private long getEntry(int slot) {
        return slots.getLong(slot * SLOT_SIZE);
    }

    private void setSlot(int slot, long hash, int location) {
        slots.putLong(slot * SLOT_SIZE, (hash & ~locationMask) | location);
    }

    private int getDistance(int fromSlot, int toSlot) {
        return toSlot >= fromSlot ? toSlot - fromSlot : toSlot - fromSlot + slotCount;
    }
}
