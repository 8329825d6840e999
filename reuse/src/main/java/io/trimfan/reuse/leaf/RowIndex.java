package io.trimfan.reuse.leaf;

import io.trimfan.core.NativeMemory;
import java.lang.foreign.MemorySegment;

/**
 * Finds cached rows by signature tag and hash, with linear probing. A slot holds 32 bits derived from both, and the row's
 * location. Not thread-safe.
 */
final class RowIndex {
    private static final long EMPTY = 0;

    private final MemorySegment slots;
    private final int slotCount;

    /** The address of location 0, which no row has. */
    private final long baseAddress;

    private int rowCount;

    /** Indexes rows at up to 256 GiB after {@code firstRowAddress}. */
    RowIndex(MemorySegment slots, long firstRowAddress) {
        this.slots = slots.fill((byte) 0);
        slotCount = (int) (slots.byteSize() / Long.BYTES);
        baseAddress = firstRowAddress - RowMemory.ALIGNMENT;
    }

    int getRowCount() {
        return rowCount;
    }

    boolean isFull() {
        return rowCount >= slotCount / 4 * 3;
    }

    /** Overwrites {@code count} elements of {@code addresses}. */
    void prefetchSlots(int tag, long[] hashes, int firstHash, int count, long[] addresses) {
        for (int index = 0; index < count; index++) {
            addresses[index] =
                    slots.address() + (long) getHomeIndex(getCheck(tag, hashes[firstHash + index])) * Long.BYTES;
        }
        RowPrefetcher.loadLines(addresses, count);
    }

    /**
     * Writes the address of the row that each hash probably has, or 0 if there is certainly none. It reads no row, so the
     * caller can overlap those cache misses too.
     */
    void guessRows(int tag, long[] hashes, int firstHash, int count, long[] rows) {
        for (int index = 0; index < count; index++) {
            int check = getCheck(tag, hashes[firstHash + index]);
            long slot = getSlot(findCheck(check, getHomeIndex(check)));
            rows[index] = slot == EMPTY ? 0 : getAddress(slot);
        }
    }

    /** Returns the address of the row with this tag and hash, or 0. */
    long findRow(int tag, long hash) {
        long slot = getSlot(findSlotIndex(tag, hash));
        return slot == EMPTY ? 0 : getAddress(slot);
    }

    /** Adds {@code row}, in place of any other with the same tag and hash. */
    void putRow(long row) {
        int tag = RowMemory.getTag(row);
        long hash = RowMemory.getHash(row);
        int slotIndex = findSlotIndex(tag, hash);
        rowCount += getSlot(slotIndex) == EMPTY ? 1 : 0;
        setSlot(slotIndex, ((long) getCheck(tag, hash) << Integer.SIZE) | ((row - baseAddress) / RowMemory.ALIGNMENT));
    }

    /** Removes {@code row}. Returns false if another row had replaced it. */
    boolean removeRow(long row) {
        int gapIndex = findSlotIndex(RowMemory.getTag(row), RowMemory.getHash(row));
        if (getAddress(getSlot(gapIndex)) != row) {
            return false;
        }
        // Knuth's algorithm 6.4R: later slots of the run move up, unless that would put them before their home.
        for (int index = getNextIndex(gapIndex); getSlot(index) != EMPTY; index = getNextIndex(index)) {
            int homeIndex = getHomeIndex((int) (getSlot(index) >>> Integer.SIZE));
            if (Math.floorMod(index - homeIndex, slotCount) >= Math.floorMod(index - gapIndex, slotCount)) {
                setSlot(gapIndex, getSlot(index));
                gapIndex = index;
            }
        }
        setSlot(gapIndex, EMPTY);
        rowCount--;
        return true;
    }

    static boolean matchesRow(long row, int tag, long hash) {
        return RowMemory.getTag(row) == tag && RowMemory.getHash(row) == hash;
    }

    /** Returns the index of the row's slot, or of the empty one where it belongs. */
    private int findSlotIndex(int tag, long hash) {
        int check = getCheck(tag, hash);
        int index = findCheck(check, getHomeIndex(check));
        while (getSlot(index) != EMPTY && !matchesRow(getAddress(getSlot(index)), tag, hash)) {
            index = findCheck(check, getNextIndex(index));
        }
        return index;
    }

    private int findCheck(int check, int firstIndex) {
        int index = firstIndex;
        while ((int) (getSlot(index) >>> Integer.SIZE) != check && getSlot(index) != EMPTY) {
            index = getNextIndex(index);
        }
        return index;
    }

    private static int getCheck(int tag, long hash) {
        return (int) hash + tag * 0x9E37_79B9;
    }

    private int getHomeIndex(int check) {
        return (int) ((Integer.toUnsignedLong(check) * slotCount) >>> Integer.SIZE);
    }

    private int getNextIndex(int index) {
        return index + 1 == slotCount ? 0 : index + 1;
    }

    private long getAddress(long slot) {
        return baseAddress + Integer.toUnsignedLong((int) slot) * RowMemory.ALIGNMENT;
    }

    private long getSlot(int index) {
        return slots.getAtIndex(NativeMemory.LONG, index);
    }

    private void setSlot(int index, long slot) {
        slots.setAtIndex(NativeMemory.LONG, index, slot);
    }
}
