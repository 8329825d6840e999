package io.trimfan.core.reuse;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * An off-heap map from 32-bit hashes to the locations of cached rows, with linear probing. A slot holds both, so a
 * lookup reads no row and usually one cache line. Distinct keys may share a hash: the caller compares the row's key,
 * and continues from the next slot if it differs.
 */
final class RowIndex {
    static final int SLOT_SIZE = Long.BYTES;
    static final int NO_LOCATION = 0;

    private final ByteBuffer slots;
    private final int slotCount;
    private int entryCount;

    RowIndex(Arena arena, int slotCount) {
        this.slotCount = slotCount;
        slots = arena.allocate((long) slotCount * SLOT_SIZE).asByteBuffer().order(ByteOrder.nativeOrder());
    }

    int getEntryCount() {
        return entryCount;
    }

    boolean isFull() {
        return entryCount >= slotCount / 4 * 3;
    }

    int getHomeSlot(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
    }

    int getNextSlot(int slot) {
        return slot + 1 == slotCount ? 0 : slot + 1;
    }

    /** Returns the first slot from {@code firstSlot} that has {@code hash} or is empty. */
    int findSlot(int hash, int firstSlot) {
        int slot = firstSlot;
        while (getHash(slot) != hash && getLocation(slot) != NO_LOCATION) {
            slot = getNextSlot(slot);
        }
        return slot;
    }

    /** Returns the slot of an entry that exists. */
    int findEntry(int hash, int location) {
        int slot = getHomeSlot(hash);
        while (getLocation(slot) != location) {
            slot = getNextSlot(slot);
        }
        return slot;
    }

    int getLocation(int slot) {
        return slots.getInt(slot * SLOT_SIZE);
    }

    void setLocation(int slot, int location) {
        slots.putInt(slot * SLOT_SIZE, location);
    }

    void addEntry(int hash, int location) {
        setSlot(findEntry(hash, NO_LOCATION), hash, location);
        entryCount++;
    }

    /** Closes the gap by moving later entries of the cluster back, so that no tombstones accumulate. */
    void removeEntry(int removedSlot) {
        int gap = removedSlot;
        for (int slot = getNextSlot(gap); getLocation(slot) != NO_LOCATION; slot = getNextSlot(slot)) {
            if (getDistance(getHomeSlot(getHash(slot)), slot) >= getDistance(gap, slot)) {
                setSlot(gap, getHash(slot), getLocation(slot));
                gap = slot;
            }
        }
        setSlot(gap, 0, NO_LOCATION);
        entryCount--;
    }

    private int getHash(int slot) {
        return slots.getInt(slot * SLOT_SIZE + Integer.BYTES);
    }

    private void setSlot(int slot, int hash, int location) {
        slots.putInt(slot * SLOT_SIZE, location).putInt(slot * SLOT_SIZE + Integer.BYTES, hash);
    }

    private int getDistance(int fromSlot, int toSlot) {
        return toSlot >= fromSlot ? toSlot - fromSlot : toSlot - fromSlot + slotCount;
    }
}
