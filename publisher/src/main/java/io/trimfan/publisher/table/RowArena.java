package io.trimfan.publisher.table;

import static io.trimfan.publisher.table.OrdinalChunks.CHUNK_SIZE;
import static io.trimfan.publisher.table.OrdinalChunks.getIndex;

import io.trimfan.core.Bytes;
import java.util.ArrayList;
import java.util.List;

/** The bytes of one row per ordinal, in large arrays, with no object per row. Not thread-safe. */
final class RowArena {
    /*
     * Each size class is a dense array of slots: removing a row moves the class's last row into its slot. So no memory is stranded
     * when a backfill moves every row to another class, and there is no compaction to schedule. A slot is the int32 ordinal, the
     * int32 size and the row.
     */
    private static final int SLOT_HEADER_SIZE = 2 * Integer.BYTES;
    private static final int SLAB_SIZE = 256 << 10;

    /** Each power of two has 32 classes, so a slot wastes 1.2% on average. */
    private static final int CLASS_BITS = 5;

    private static final int MIN_SLOT_SIZE = 1 << (CLASS_BITS + 1);
    private static final short NO_CLASS = 0;

    private final List<SizeClass> classes = new ArrayList<>();
    private final OrdinalChunks<Locations> locations = new OrdinalChunks<>(Locations::new);
    private long byteCount;

    private static final class Locations {
        final short[] classIndexes = new short[CHUNK_SIZE];
        final int[] slots = new int[CHUNK_SIZE];
    }

    private static final class SizeClass {
        final int slotSize;
        final int slotsPerSlab;
        final List<byte[]> slabs = new ArrayList<>();
        int slotCount;

        SizeClass(int index) {
            int mantissa = (1 << CLASS_BITS) + index % (1 << CLASS_BITS);
            slotSize = mantissa << (index >>> CLASS_BITS);
            slotsPerSlab = Math.max(1, SLAB_SIZE / slotSize);
        }

        byte[] getSlab(int slot) {
            return slabs.get(slot / slotsPerSlab);
        }

        int getOffset(int slot) {
            return slot % slotsPerSlab * slotSize;
        }
    }

    void reserveOrdinals(int ordinalCount) {
        locations.reserveOrdinals(ordinalCount);
    }

    /** Returns the size of the occupied slots. */
    long getByteCount() {
        return byteCount;
    }

    /** Returns the array that holds the row, until the next change of any row. */
    byte[] getBytes(int ordinal) {
        return classes.get(getClassIndex(ordinal)).getSlab(getSlot(ordinal));
    }

    int getOffset(int ordinal) {
        return classes.get(getClassIndex(ordinal)).getOffset(getSlot(ordinal)) + SLOT_HEADER_SIZE;
    }

    int getSize(int ordinal) {
        return Bytes.getInt(getBytes(ordinal), getOffset(ordinal) - Integer.BYTES);
    }

    /** Replaces the ordinal's row with {@code size} bytes, which the caller then writes. */
    void allocateRow(int ordinal, int size) {
        int classIndex = selectClass(size + SLOT_HEADER_SIZE);
        if (classIndex != getClassIndex(ordinal)) {
            removeRow(ordinal);
            while (classes.size() <= classIndex) {
                classes.add(new SizeClass(classes.size()));
            }
            SizeClass sizeClass = classes.get(classIndex);
            if (sizeClass.slotCount == sizeClass.slabs.size() * sizeClass.slotsPerSlab) {
                sizeClass.slabs.add(new byte[sizeClass.slotsPerSlab * sizeClass.slotSize]);
            }
            setLocation(ordinal, classIndex, sizeClass.slotCount++);
            byteCount += sizeClass.slotSize;
        }
        byte[] slab = getBytes(ordinal);
        int offset = getOffset(ordinal);
        Bytes.setInt(slab, offset - SLOT_HEADER_SIZE, ordinal);
        Bytes.setInt(slab, offset - Integer.BYTES, size);
    }

    void removeRow(int ordinal) {
        if (getClassIndex(ordinal) == NO_CLASS) {
            return;
        }
        SizeClass sizeClass = classes.get(getClassIndex(ordinal));
        int slot = getSlot(ordinal);
        int lastSlot = --sizeClass.slotCount;
        byte[] lastSlab = sizeClass.getSlab(lastSlot);
        int lastOffset = sizeClass.getOffset(lastSlot);
        setLocation(Bytes.getInt(lastSlab, lastOffset), getClassIndex(ordinal), slot);
        System.arraycopy(lastSlab, lastOffset, sizeClass.getSlab(slot), sizeClass.getOffset(slot), sizeClass.slotSize);
        setLocation(ordinal, NO_CLASS, 0);
        byteCount -= sizeClass.slotSize;
        // Half a slab of slack keeps a class at a boundary from allocating a slab for every other row.
        if (sizeClass.slabs.size() * sizeClass.slotsPerSlab - sizeClass.slotCount >= sizeClass.slotsPerSlab * 3 / 2) {
            sizeClass.slabs.removeLast();
        }
    }

    private int getClassIndex(int ordinal) {
        return locations.getChunk(ordinal).classIndexes[getIndex(ordinal)];
    }

    private int getSlot(int ordinal) {
        return locations.getChunk(ordinal).slots[getIndex(ordinal)];
    }

    private void setLocation(int ordinal, int classIndex, int slot) {
        Locations chunk = locations.getChunk(ordinal);
        chunk.classIndexes[getIndex(ordinal)] = (short) classIndex;
        chunk.slots[getIndex(ordinal)] = slot;
    }

    /** Returns the smallest class whose slots have {@code size} bytes. */
    private static int selectClass(int size) {
        int largestExcluded = Math.max(size, MIN_SLOT_SIZE) - 1;
        int shift = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(largestExcluded) - CLASS_BITS;
        return (shift << CLASS_BITS) + (largestExcluded >>> shift) - (1 << CLASS_BITS) + 1;
    }
}
