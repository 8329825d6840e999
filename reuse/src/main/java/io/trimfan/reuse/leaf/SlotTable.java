package io.trimfan.reuse.leaf;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;

import java.lang.foreign.MemorySegment;

/**
 * One part of a {@link RowIndex}: slots with linear probing, whose high 32 bits are their key. It uses only a prefix of its
 * memory, which doubles when a quarter full, because a lookup in fewer pages needs a shorter page walk. Not thread-safe.
 */
final class SlotTable {
    static final long EMPTY = 0;

    private static final int INITIAL_SLOT_COUNT = 64;

    private final long address;
    private final int maxSlotCount;
    private int slotCount;
    private int usedCount;

    /** The {@code maxSlotCount} slots at {@code address} must be {@link #EMPTY}. */
    SlotTable(long address, int maxSlotCount) {
        this.address = address;
        this.maxSlotCount = maxSlotCount;
        slotCount = Math.min(maxSlotCount, INITIAL_SLOT_COUNT);
    }

    boolean isFull() {
        return usedCount >= maxSlotCount - maxSlotCount / 8;
    }

    int getHomeIndex(int key) {
        return (int) ((Integer.toUnsignedLong(key) * slotCount) >>> Integer.SIZE);
    }

    int getNextIndex(int index) {
        return index + 1 == slotCount ? 0 : index + 1;
    }

    long getSlotAddress(int index) {
        return boundAddress(address + (long) index * Long.BYTES);
    }

    long getSlot(int index) {
        return ALL.get(LONG, getSlotAddress(index));
    }

    /** Returns the index of the first slot from {@code firstIndex} that has {@code key} or is empty. */
    int findKey(int key, int firstIndex) {
        int index = firstIndex;
        while (getKey(getSlot(index)) != key && getSlot(index) != EMPTY) {
            index = getNextIndex(index);
        }
        return index;
    }

    /** Sets a slot that {@link #findKey} has returned for its key. All indexes are invalid afterwards. */
    void putSlot(int index, long slot, MemorySegment scratch) {
        usedCount += getSlot(index) == EMPTY ? 1 : 0;
        setSlot(index, slot);
        if (usedCount > slotCount / 4 && slotCount < maxSlotCount) {
            growTable(scratch);
        }
    }

    /** Knuth's algorithm 6.4R: later slots of the run move up, unless that would put them before their home. */
    void removeSlot(int removedIndex) {
        int gapIndex = removedIndex;
        for (int index = getNextIndex(gapIndex); getSlot(index) != EMPTY; index = getNextIndex(index)) {
            int homeIndex = getHomeIndex(getKey(getSlot(index)));
            if (Math.floorMod(index - homeIndex, slotCount) >= Math.floorMod(index - gapIndex, slotCount)) {
                setSlot(gapIndex, getSlot(index));
                gapIndex = index;
            }
        }
        setSlot(gapIndex, EMPTY);
        usedCount--;
    }

    private void growTable(MemorySegment scratch) {
        int count = 0;
        for (int index = 0; index < slotCount; index++) {
            if (getSlot(index) != EMPTY) {
                scratch.setAtIndex(LONG, count++, getSlot(index));
                setSlot(index, EMPTY);
            }
        }
        slotCount = Math.min(2 * slotCount, maxSlotCount);
        for (int source = 0; source < count; source++) {
            long slot = scratch.getAtIndex(LONG, source);
            int index = getHomeIndex(getKey(slot));
            while (getSlot(index) != EMPTY) {
                index = getNextIndex(index);
            }
            setSlot(index, slot);
        }
    }

    static int getKey(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    private void setSlot(int index, long slot) {
        ALL.set(LONG, getSlotAddress(index), slot);
    }
}
