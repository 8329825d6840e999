package io.trimfan.storeserver.state;

import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A part of an {@link EntityCache}: a hash table with linear probing, followed by a log of records. When either is full,
 * the log is compacted in place. Both grow with the live records, so unused memory is never touched. Thread-safe.
 */
final class CacheSegment {
    /** Small enough that a compaction holds the lock for well under a millisecond. */
    static final int BYTES = 2 << 20;

    /** RocksDB's overhead is a small part of the cost of a larger value. */
    static final int MAX_VALUE_BYTES = 16 << 10;

    /** A slot has a record's hash in its high half and its offset in the low half, or is 0. */
    private static final int MAX_SLOT_COUNT = 1 << 14;

    private static final int MIN_SLOT_COUNT = 1 << 8;
    private static final int LOG_OFFSET = MAX_SLOT_COUNT * Long.BYTES;

    // A compaction evicts the oldest records beyond these limits, which bounds its cost per insertion.
    private static final int MAX_RETAINED_BYTES = (BYTES - LOG_OFFSET) / 8 * 7;
    private static final int MAX_RETAINED_COUNT = MAX_SLOT_COUNT / 8 * 3;

    // The fields of a record.
    private static final int ID_OFFSET = 0;
    private static final int HASH_OFFSET = 8;
    private static final int SIZE_OFFSET = 12;
    private static final int SCOPE_OFFSET = 16;
    private static final int LIVE_OFFSET = 17;
    private static final int VALUE_OFFSET = 18;

    private final MemorySegment memory;
    private int slotCount;
    private int usedSlotCount;
    private int endOffset = LOG_OFFSET;
    private int limitOffset = LOG_OFFSET;
    private int liveCount;
    private int liveBytes;
    private long writeCount;

    /** {@code memory} need not be initialized. */
    CacheSegment(MemorySegment memory) {
        this.memory = memory;
    }

    synchronized byte @Nullable [] findValue(byte[] key) {
        int offset = findLiveRecord(key);
        if (offset == 0) {
            return null;
        }
        byte[] value = new byte[getRecordSize(offset) - VALUE_OFFSET];
        MemorySegment.copy(memory, JAVA_BYTE, offset + VALUE_OFFSET, value, 0, value.length);
        return value;
    }

    synchronized long getWriteCount() {
        return writeCount;
    }

    synchronized void fillValue(byte[] key, byte[] value, long expectedWriteCount) {
        if (writeCount == expectedWriteCount) {
            replaceRecord(key, value);
        }
    }

    synchronized void writeValue(byte[] key, byte[] value) {
        writeCount++;
        replaceRecord(key, value);
    }

    private void replaceRecord(byte[] key, byte[] value) {
        int previousOffset = findLiveRecord(key);
        int size = VALUE_OFFSET + value.length;
        if (previousOffset != 0 && getRecordSize(previousOffset) == size) {
            // Most updates keep the size. In place they leave no garbage, so the log is not compacted for them.
            MemorySegment.copy(value, 0, memory, JAVA_BYTE, previousOffset + VALUE_OFFSET, value.length);
            return;
        }
        if (previousOffset != 0) {
            removeRecord(previousOffset);
        }
        if (value.length == 0 || value.length > MAX_VALUE_BYTES) {
            return;
        }
        if (endOffset + size > limitOffset || usedSlotCount >= slotCount / 2) {
            compactLog(size);
        }
        int hash = Keys.getHash(key);
        setSlot(findSlot(key), hash, endOffset);
        memory.set(LONG, endOffset + ID_OFFSET, Keys.getLastLong(key));
        memory.set(INT, endOffset + HASH_OFFSET, hash);
        memory.set(INT, endOffset + SIZE_OFFSET, size);
        memory.set(JAVA_BYTE, endOffset + SCOPE_OFFSET, Keys.getScopeCode(key));
        memory.set(JAVA_BYTE, endOffset + LIVE_OFFSET, (byte) 1);
        MemorySegment.copy(value, 0, memory, JAVA_BYTE, endOffset + VALUE_OFFSET, value.length);
        endOffset += size;
        liveBytes += size;
        liveCount++;
    }

    /** The record keeps its slot until the next compaction. */
    private void removeRecord(int offset) {
        memory.set(JAVA_BYTE, offset + LIVE_OFFSET, (byte) 0);
        liveBytes -= getRecordSize(offset);
        liveCount--;
    }

    private void compactLog(int minFreeBytes) {
        slotCount = Math.clamp(Integer.highestOneBit(6 * liveCount), MIN_SLOT_COUNT, MAX_SLOT_COUNT);
        usedSlotCount = 0;
        memory.asSlice(0, (long) slotCount * Long.BYTES).fill((byte) 0);
        int targetOffset = LOG_OFFSET;
        for (int offset = LOG_OFFSET, size; offset < endOffset; offset += size) {
            size = getRecordSize(offset);
            if (!isLive(offset)) {
                continue;
            }
            if (liveBytes > MAX_RETAINED_BYTES || liveCount > MAX_RETAINED_COUNT) {
                removeRecord(offset);
                continue;
            }
            int hash = memory.get(INT, offset + HASH_OFFSET);
            int slot =
                    findSlot(hash, memory.get(JAVA_BYTE, offset + SCOPE_OFFSET), memory.get(LONG, offset + ID_OFFSET));
            setSlot(slot, hash, targetOffset);
            if (targetOffset < offset) {
                MemorySegment.copy(memory, offset, memory, targetOffset, size);
            }
            targetOffset += size;
        }
        endOffset = targetOffset;
        limitOffset = Math.clamp(endOffset + liveBytes / 4L + minFreeBytes, limitOffset, BYTES);
    }

    /** Returns the record's offset, or 0. */
    private int findLiveRecord(byte[] key) {
        int offset = liveCount == 0 ? 0 : (int) memory.getAtIndex(LONG, findSlot(key));
        return offset != 0 && isLive(offset) ? offset : 0;
    }

    private int findSlot(byte[] key) {
        return findSlot(Keys.getHash(key), Keys.getScopeCode(key), Keys.getLastLong(key));
    }

    /** Returns the entity's slot, or the empty one that it would take. */
    private int findSlot(int hash, byte scopeCode, long id) {
        for (int slot = hash & (slotCount - 1); ; slot = (slot + 1) & (slotCount - 1)) {
            long content = memory.getAtIndex(LONG, slot);
            int offset = (int) content;
            if (content == 0
                    || ((int) (content >>> Integer.SIZE) == hash
                            && memory.get(LONG, offset + ID_OFFSET) == id
                            && memory.get(JAVA_BYTE, offset + SCOPE_OFFSET) == scopeCode)) {
                return slot;
            }
        }
    }

    private void setSlot(int slot, int hash, int offset) {
        usedSlotCount += memory.getAtIndex(LONG, slot) == 0 ? 1 : 0;
        memory.setAtIndex(LONG, slot, ((long) hash << Integer.SIZE) | offset);
    }

    private int getRecordSize(int offset) {
        return memory.get(INT, offset + SIZE_OFFSET);
    }

    private boolean isLive(int offset) {
        return memory.get(JAVA_BYTE, offset + LIVE_OFFSET) != 0;
    }
}
