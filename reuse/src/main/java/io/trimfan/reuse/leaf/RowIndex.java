package io.trimfan.reuse.leaf;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.reuse.leaf.SlotTable.EMPTY;

import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Finds cached rows by signature tag and hash. Both select a table, and give the key of a slot, whose low half is the row's
 * location. Each table grows by itself, which bounds the pause. Not thread-safe.
 */
final class RowIndex {
    private static final long MAX_TABLE_SIZE = 1 << 20;

    private final SlotTable[] tables;
    private final MemorySegment scratch;
    private final long maxRowCount;

    /** The address of location 0, which no row has. */
    private final long baseAddress;

    private int rowCount;

    /** Indexes rows at up to 256 GiB after {@code firstRowAddress}, in {@code size} bytes. */
    RowIndex(Arena arena, long size, long firstRowAddress) {
        long address = HugePages.reserveMemory(arena, size).fill((byte) 0).address();
        tables = new SlotTable[(int) Math.ceilDiv(size, MAX_TABLE_SIZE)];
        int slotCount = (int) (size / tables.length / Long.BYTES);
        Arrays.setAll(tables, index -> new SlotTable(address + (long) index * slotCount * Long.BYTES, slotCount));
        scratch = arena.allocate((slotCount / 4 + 1L) * Long.BYTES);
        maxRowCount = size / Long.BYTES / 4 * 3;
        baseAddress = firstRowAddress - RowMemory.ALIGNMENT;
    }

    boolean isFull() {
        return rowCount >= maxRowCount;
    }

    /** Whether the table of {@code row} is full. That takes hashes that are far from uniform. */
    boolean isTableFull(long row) {
        return getTable(RowMemory.getHash(row)).isFull();
    }

    /** Loads the home slot of each hash, and writes its address to {@code addresses}. */
    void prefetchSlots(int tag, long[] hashes, int firstHash, int count, long[] addresses) {
        for (int index = 0; index < count; index++) {
            long hash = hashes[firstHash + index];
            SlotTable table = getTable(hash);
            addresses[index] = table.getSlotAddress(table.getHomeIndex(getKey(tag, hash)));
        }
        RowPrefetcher.loadLines(addresses, count);
    }

    /**
     * Writes the address of the row that each hash probably has, or 0 if there is certainly none. It reads no row, so the
     * caller can overlap those cache misses too.
     */
    void guessRows(int tag, long[] hashes, int firstHash, int count, long[] rows) {
        prefetchSlots(tag, hashes, firstHash, count, rows);
        for (int index = 0; index < count; index++) {
            long hash = hashes[firstHash + index];
            int key = getKey(tag, hash);
            long slot = ALL.get(LONG, boundAddress(rows[index]));
            if (SlotTable.getKey(slot) != key) {
                SlotTable table = getTable(hash);
                slot = table.getSlot(table.findKey(key, table.getHomeIndex(key)));
            }
            rows[index] = getAddress(slot);
        }
    }

    /** Returns the address of the row with this tag and hash, or 0. */
    long findRow(int tag, long hash) {
        SlotTable table = getTable(hash);
        return getAddress(table.getSlot(findSlotIndex(table, tag, hash)));
    }

    /** Adds {@code row}, in place of any other with the same tag and hash. */
    void putRow(long row) {
        int tag = RowMemory.getTag(row);
        long hash = RowMemory.getHash(row);
        SlotTable table = getTable(hash);
        int slotIndex = findSlotIndex(table, tag, hash);
        rowCount += table.getSlot(slotIndex) == EMPTY ? 1 : 0;
        long slot = ((long) getKey(tag, hash) << Integer.SIZE) | ((row - baseAddress) / RowMemory.ALIGNMENT);
        table.putSlot(slotIndex, slot, scratch);
    }

    /** Removes {@code row}. Returns false if another row had replaced it. */
    boolean removeRow(long row) {
        long hash = RowMemory.getHash(row);
        SlotTable table = getTable(hash);
        int slotIndex = findSlotIndex(table, RowMemory.getTag(row), hash);
        if (getAddress(table.getSlot(slotIndex)) != row) {
            return false;
        }
        table.removeSlot(slotIndex);
        rowCount--;
        return true;
    }

    static boolean matchesRow(long row, int tag, long hash) {
        return ((RowMemory.getTag(row) ^ tag) | (RowMemory.getHash(row) ^ hash)) == 0;
    }

    /** Returns the index of the row's slot, or of the empty one where it belongs. */
    private int findSlotIndex(SlotTable table, int tag, long hash) {
        int key = getKey(tag, hash);
        int index = table.findKey(key, table.getHomeIndex(key));
        while (table.getSlot(index) != EMPTY && !matchesRow(getAddress(table.getSlot(index)), tag, hash)) {
            index = table.findKey(key, table.getNextIndex(index));
        }
        return index;
    }

    private SlotTable getTable(long hash) {
        return tables[(int) ((hash * tables.length) >>> (ReuseFormat.HASH_SIZE * Byte.SIZE))];
    }

    /** Reverses the bytes, because the high bits of a key select its slot, and those of a hash its table. */
    private static int getKey(int tag, long hash) {
        return Integer.reverseBytes((int) hash) + tag * 0x9E37_79B9;
    }

    private long getAddress(long slot) {
        return slot == EMPTY ? 0 : baseAddress + Integer.toUnsignedLong((int) slot) * RowMemory.ALIGNMENT;
    }
}
