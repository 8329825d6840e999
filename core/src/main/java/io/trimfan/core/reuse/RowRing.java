package io.trimfan.core.reuse;

import static io.trimfan.core.Prefetch.CACHE_LINE_SIZE;
import static io.trimfan.core.reuse.RowIndex.NO_LOCATION;

import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/** The memory and the CLOCK eviction of a {@link TrimmedRowCache}, which does the locking. */
final class RowRing {
    /*
     * Entries of any size lie back to back in a ring of chunks. The hand moves through the current chunk, evicts
     * unreferenced entries, and moves referenced ones back to the write offset. New entries go in the gap between the
     * two. So there are no size classes and no fragmentation, and each step of eviction is small.
     *
     * An entry: [0,8) entity ID, [8,16) revision, [16,20) signature tag, [20,24) row size with REFERENCED, then the row.
     * A location is 1 + the entry's offset in the ring, in units of ALIGNMENT.
     */
    private static final int REVISION_OFFSET = 8;
    private static final int TAG_OFFSET = 16;
    private static final int SIZE_OFFSET = 20;
    private static final int HEADER_SIZE = 24;
    private static final int REFERENCED = Integer.MIN_VALUE;
    private static final int ALIGNMENT = 8;

    private static final int MAX_CHUNK_SIZE = 4 << 20;
    private static final int MIN_CHUNK_COUNT = 16;
    private static final int INDEX_FRACTION = 16;

    /** Bounds one insertion's time. A row is not cached if the hand meets this many referenced entries first. */
    private static final int MAX_SURVIVOR_COUNT = 128;

    private static final int MAX_ROW_PREFETCH_SIZE = 1 << 10;
    private static final int VICTIM_PREFETCH_SIZE = 16 << 10;

    private final MemorySegment memory;
    private final RowIndex index;
    private final long indexSize;
    private final int chunkSize;
    private final int chunkShift;
    private final int[] chunkEnds;
    private final int[] victimSlots = new int[VICTIM_PREFETCH_SIZE / HEADER_SIZE];

    /** The chunks that the hand has reached so far. */
    private ByteBuffer[] chunks = new ByteBuffer[0];

    private long passedChunkCount;
    private int currentChunk;
    private int writeOffset;
    private int handOffset;
    private int prefetchedVictimCount;

    RowRing(Arena arena, long capacity) {
        indexSize = capacity / INDEX_FRACTION;
        memory = HugePages.reserveMemory(arena, capacity - indexSize);
        index = new RowIndex(HugePages.reserveMemory(arena, indexSize), (int) (memory.byteSize() / ALIGNMENT));
        chunkSize = (int) Math.min(Long.highestOneBit(capacity / MIN_CHUNK_COUNT), MAX_CHUNK_SIZE);
        chunkShift = Integer.numberOfTrailingZeros(chunkSize / ALIGNMENT);
        chunkEnds = new int[(int) (memory.byteSize() / chunkSize)];
        allocateChunk();
    }

    int getRowCount() {
        return index.getEntryCount();
    }

    long getCommittedBytes() {
        return indexSize + (long) chunks.length * chunkSize;
    }

    double getRevolutionCount() {
        return (double) passedChunkCount / chunkEnds.length;
    }

    /** Computes the hashes that the other methods need, and starts loading their index slots. */
    void prefetchSlots(int tag, RowBatch batch) {
        for (int row = 0; row < batch.rowCount; row++) {
            batch.hashes[row] = addTag(RowQuery.hashKey(batch.getEntityId(row), batch.getRevision(row)), tag);
        }
        index.prefetchSlots(batch.hashes, batch.rowCount);
    }

    /**
     * Returns the indexes of the key hashes that are not in the index, and overwrites {@code hashes}. Of the entries it
     * touches only those that the hand is about to reach, to keep them until the payload arrives.
     */
    BitSet findMissingRows(int tag, long[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = addTag(hashes[row], tag);
        }
        index.prefetchSlots(hashes, hashes.length);
        BitSet missingRows = new BitSet(hashes.length);
        int nextChunk = getNextChunk();
        for (int row = 0; row < hashes.length; row++) {
            int location = index.findFirstLocation(hashes[row]);
            if (location == NO_LOCATION) {
                missingRows.set(row);
            } else if (getChunkIndex(location) == currentChunk || getChunkIndex(location) == nextChunk) {
                markReferenced(getChunk(location), getOffset(location));
            }
        }
        return missingRows;
    }

    /** Caches the rows that are available in {@code batch}. */
    void insertRows(int tag, RowBatch batch) {
        for (int row = 0; row < batch.rowCount; row++) {
            if (!batch.isAvailable(row) || batch.getRevision(row) == ReuseFormat.NO_REVISION) {
                continue;
            }
            int location = findLocation(tag, batch, row);
            if (location != NO_LOCATION) {
                markReferenced(getChunk(location), getOffset(location));
            } else if (reserveEntry(getEntrySize(batch.sizes[row]))) {
                chunks[currentChunk]
                        .putLong(writeOffset, batch.getEntityId(row))
                        .putLong(writeOffset + REVISION_OFFSET, batch.getRevision(row))
                        .putInt(writeOffset + TAG_OFFSET, tag)
                        .putInt(writeOffset + SIZE_OFFSET, batch.sizes[row])
                        .put(writeOffset + HEADER_SIZE, batch.bytes, batch.offsets[row], batch.sizes[row]);
                index.addEntry(batch.hashes[row], toLocation(writeOffset));
                writeOffset += getEntrySize(batch.sizes[row]);
            }
        }
    }

    /** See {@link TrimmedRowCache#checkRows}. It marks the cached rows as referenced, to keep them for a retry. */
    BitSet checkRows(int tag, RowBatch batch) {
        BitSet missingRows = new BitSet(0);
        int totalSize = batch.end;
        for (int row = 0; row < batch.rowCount; row++) {
            if (batch.isAvailable(row)) {
                continue;
            }
            int location = findLocation(tag, batch, row);
            if (location == NO_LOCATION) {
                missingRows.set(row);
            } else {
                totalSize = Bytes.checkSize((long) totalSize + getRowSize(getChunk(location), getOffset(location)));
                markReferenced(getChunk(location), getOffset(location));
            }
        }
        return missingRows;
    }

    /** See {@link TrimmedRowCache#copyRows}. Concurrent calls race only to set the same bit. */
    void copyRows(int tag, RowBatch batch, int fromRow, int toRow, BitSet missingRows) {
        for (int row = fromRow; row < toRow; row++) {
            batch.locations[row] = index.findFirstLocation(batch.hashes[row]);
        }
        int prefetchSize = HEADER_SIZE + Math.min(batch.meanRowSize, MAX_ROW_PREFETCH_SIZE) + CACHE_LINE_SIZE;
        for (int offset = 0; offset < prefetchSize; offset += CACHE_LINE_SIZE) {
            prefetchEntryLines(batch.locations, fromRow, toRow, offset);
        }
        int totalSize = 0;
        for (int row = fromRow; row < toRow; row++) {
            if (!batch.isAvailable(row) && !copyRow(tag, batch, row)) {
                missingRows.set(row);
            }
            totalSize += batch.sizes[row];
        }
        batch.meanRowSize = totalSize / (toRow - fromRow);
    }

    /** Loads one cache line of each entry. Without a branch or an inner loop, the most loads are in flight. */
    private void prefetchEntryLines(int[] locations, int fromRow, int toRow, int offset) {
        long lastOffset = (long) chunks.length * chunkSize - 1;
        long sum = 0;
        for (int row = fromRow; row < toRow; row++) {
            long entryOffset = (long) Math.max(locations[row] - 1, 0) * ALIGNMENT;
            sum += memory.get(ValueLayout.JAVA_BYTE, Math.min(entryOffset + offset, lastOffset));
        }
        Prefetch.consumeSum(sum);
    }

    /** Starts loading the next entries at the hand, and the index slots that refer to them. */
    private void prefetchVictims() {
        ByteBuffer chunk = chunks[currentChunk];
        int end = Math.min(handOffset + VICTIM_PREFETCH_SIZE, chunkEnds[currentChunk]);
        long sum = touchLines(chunk, handOffset, end);
        int count = 0;
        for (int offset = handOffset; offset < end; count++) {
            victimSlots[count] = index.getHomeSlot(computeEntryHash(chunk, offset));
            offset += getEntrySize(getRowSize(chunk, offset));
        }
        for (int victim = 0; victim < count; victim++) {
            sum += index.getLocation(victimSlots[victim]);
        }
        Prefetch.consumeSum(sum);
        prefetchedVictimCount = count;
    }

    /** Returns whether the row is cached. */
    private boolean copyRow(int tag, RowBatch batch, int row) {
        int location = batch.locations[row];
        if (location != NO_LOCATION && !hasKey(location, tag, batch, row)) {
            location = findLocation(tag, batch, row);
        }
        if (location != NO_LOCATION) {
            ByteBuffer chunk = getChunk(location);
            int offset = getOffset(location);
            int size = getRowSize(chunk, offset);
            batch.reserveBytes(size);
            chunk.get(offset + HEADER_SIZE, batch.bytes, batch.end, size);
            batch.commitRow(row, size);
            markReferenced(chunk, offset);
        }
        return location != NO_LOCATION;
    }

    private int findLocation(int tag, RowBatch batch, int row) {
        long hash = batch.hashes[row];
        int slot = index.findSlot(hash, index.getHomeSlot(hash));
        while (index.getLocation(slot) != NO_LOCATION && !hasKey(index.getLocation(slot), tag, batch, row)) {
            slot = index.findSlot(hash, index.getNextSlot(slot));
        }
        return index.getLocation(slot);
    }

    private boolean hasKey(int location, int tag, RowBatch batch, int row) {
        ByteBuffer chunk = getChunk(location);
        int offset = getOffset(location);
        return chunk.getLong(offset) == batch.getEntityId(row)
                && chunk.getLong(offset + REVISION_OFFSET) == batch.getRevision(row)
                && chunk.getInt(offset + TAG_OFFSET) == tag;
    }

    /** Advances the hand until an entry fits at the write offset and in the index. Returns whether it does. */
    private boolean reserveEntry(int entrySize) {
        int survivorCount = 0;
        while (entrySize <= chunkSize && survivorCount < MAX_SURVIVOR_COUNT) {
            boolean handAtEnd = handOffset == chunkEnds[currentChunk];
            if (writeOffset + entrySize <= (handAtEnd ? chunkSize : handOffset) && !index.isFull()) {
                return true;
            }
            if (handAtEnd) {
                advanceChunk();
            } else if (advanceHand()) {
                survivorCount++;
            }
        }
        return false;
    }

    /** Evicts or keeps the entry at the hand. Returns whether it was kept. */
    private boolean advanceHand() {
        if (prefetchedVictimCount == 0) {
            prefetchVictims();
        }
        prefetchedVictimCount--;
        ByteBuffer chunk = chunks[currentChunk];
        int rowSize = getRowSize(chunk, handOffset);
        int entrySize = getEntrySize(rowSize);
        int slot = index.findEntry(computeEntryHash(chunk, handOffset), toLocation(handOffset));
        boolean referenced = isReferenced(chunk, handOffset);
        if (referenced) {
            chunk.put(writeOffset, chunk, handOffset, entrySize).putInt(writeOffset + SIZE_OFFSET, rowSize);
            index.setLocation(slot, toLocation(writeOffset));
            writeOffset += entrySize;
        } else {
            index.removeEntry(slot);
        }
        handOffset += entrySize;
        return referenced;
    }

    private void advanceChunk() {
        int nextChunk = getNextChunk();
        if (nextChunk == chunks.length) {
            allocateChunk();
        }
        chunkEnds[currentChunk] = writeOffset;
        passedChunkCount += nextChunk == 0 ? chunkEnds.length - currentChunk : 1;
        currentChunk = nextChunk;
        writeOffset = 0;
        handOffset = 0;
    }

    private void allocateChunk() {
        ByteBuffer chunk = memory.asSlice((long) chunks.length * chunkSize, chunkSize)
                .asByteBuffer()
                .order(ByteOrder.nativeOrder());
        chunks = Arrays.copyOf(chunks, chunks.length + 1);
        chunks[chunks.length - 1] = chunk;
    }

    private int toLocation(int offsetInCurrentChunk) {
        return 1 + (currentChunk << chunkShift) + offsetInCurrentChunk / ALIGNMENT;
    }

    private ByteBuffer getChunk(int location) {
        return chunks[getChunkIndex(location)];
    }

    private int getChunkIndex(int location) {
        return (location - 1) >>> chunkShift;
    }

    /** Small rows fill the index before the ring. Further chunks would stay empty, so they are not committed. */
    private int getNextChunk() {
        return (currentChunk + 1) % (index.isFull() ? chunks.length : chunkEnds.length);
    }

    private int getOffset(int location) {
        return ((location - 1) * ALIGNMENT) & (chunkSize - 1);
    }

    private static int getRowSize(ByteBuffer chunk, int offset) {
        return chunk.getInt(offset + SIZE_OFFSET) & ~REFERENCED;
    }

    private static boolean isReferenced(ByteBuffer chunk, int offset) {
        return (chunk.getInt(offset + SIZE_OFFSET) & REFERENCED) != 0;
    }

    // Testing first keeps the cache lines of popular rows clean.
    private static void markReferenced(ByteBuffer chunk, int offset) {
        if (!isReferenced(chunk, offset)) {
            chunk.putInt(offset + SIZE_OFFSET, getRowSize(chunk, offset) | REFERENCED);
        }
    }

    private static int getEntrySize(int rowSize) {
        return (HEADER_SIZE + rowSize + ALIGNMENT - 1) & -ALIGNMENT;
    }

    private static long touchLines(ByteBuffer chunk, int fromOffset, int toOffset) {
        long sum = 0;
        for (int offset = fromOffset; offset < toOffset; offset += CACHE_LINE_SIZE) {
            sum += chunk.get(offset);
        }
        return sum;
    }

    private static long computeEntryHash(ByteBuffer chunk, int offset) {
        long keyHash = RowQuery.hashKey(chunk.getLong(offset), chunk.getLong(offset + REVISION_OFFSET));
        return addTag(keyHash, chunk.getInt(offset + TAG_OFFSET));
    }

    private static long addTag(long keyHash, int tag) {
        return keyHash + ((tag * 0x9E37_79B9_7F4A_7C15L) << RowQuery.HASH_SHIFT);
    }
}
