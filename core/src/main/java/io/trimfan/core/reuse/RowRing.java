package io.trimfan.core.reuse;

import static io.trimfan.core.reuse.RowIndex.NO_LOCATION;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The memory and the CLOCK eviction of a {@link RowCache}, which does the locking. */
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
    private static final int CACHE_LINE_SIZE = 64;
    private static final int MAX_CHUNK_SIZE = 4 << 20;
    private static final int MIN_CHUNK_COUNT = 16;
    private static final int INDEX_FRACTION = 16;

    /** Bounds one insertion's time. A row is not cached if the hand meets this many referenced entries first. */
    private static final int MAX_SURVIVOR_COUNT = 128;

    private final Arena arena;
    private final RowIndex index;
    private final long indexSize;
    private final int chunkSize;
    private final int chunkShift;
    private final int[] chunkEnds;

    /** The chunks that the hand has reached so far. */
    private ByteBuffer[] chunks = new ByteBuffer[0];

    private long passedChunkCount;
    private int currentChunk;
    private int writeOffset;
    private int handOffset;

    RowRing(Arena arena, long capacity) {
        this.arena = arena;
        indexSize = capacity / INDEX_FRACTION;
        index = new RowIndex(arena, (int) (indexSize / RowIndex.SLOT_SIZE));
        chunkSize = (int) Math.min(Long.highestOneBit(capacity / MIN_CHUNK_COUNT), MAX_CHUNK_SIZE);
        chunkShift = Integer.numberOfTrailingZeros(chunkSize / ALIGNMENT);
        chunkEnds = new int[(int) ((capacity - indexSize) / chunkSize)];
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
            batch.hashes[row] = computeHash(tag, batch.getEntityId(row), batch.getRevision(row));
        }
        long sum = 0;
        for (int row = 0; row < batch.rowCount; row++) {
            sum += index.getLocation(index.getHomeSlot(batch.hashes[row]));
        }
        batch.prefetchSum = sum;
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

    /**
     * Copies into {@code batch} the cached rows that it lacks. Concurrent calls race only to set the same bit.
     *
     * <p>Java has no prefetch instruction. Each level of indirection is therefore first read in a loop of independent
     * loads, whose cache misses the CPU overlaps. {@code expectedRowSize} says how far to read.
     */
    void copyRows(int tag, RowBatch batch, int expectedRowSize) {
        for (int row = 0; row < batch.rowCount; row++) {
            int hash = batch.hashes[row];
            batch.locations[row] = index.getLocation(index.findSlot(hash, index.getHomeSlot(hash)));
        }
        batch.prefetchSum = prefetchEntries(batch.locations, batch.rowCount, HEADER_SIZE + expectedRowSize);
        for (int row = 0; row < batch.rowCount; row++) {
            if (!batch.isAvailable(row)) {
                copyRow(tag, batch, row);
            }
        }
    }

    private long prefetchEntries(int[] locations, int count, int entrySize) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            if (locations[row] != NO_LOCATION) {
                ByteBuffer chunk = getChunk(locations[row]);
                int start = getOffset(locations[row]);
                int end = Math.min(start + entrySize + CACHE_LINE_SIZE, chunkSize);
                for (int offset = start; offset < end; offset += CACHE_LINE_SIZE) {
                    sum += chunk.get(offset);
                }
            }
        }
        return sum;
    }

    private void copyRow(int tag, RowBatch batch, int row) {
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
    }

    private int findLocation(int tag, RowBatch batch, int row) {
        int hash = batch.hashes[row];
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
        ByteBuffer chunk = chunks[currentChunk];
        int rowSize = getRowSize(chunk, handOffset);
        int entrySize = getEntrySize(rowSize);
        int hash = computeHash(
                chunk.getInt(handOffset + TAG_OFFSET),
                chunk.getLong(handOffset),
                chunk.getLong(handOffset + REVISION_OFFSET));
        int slot = index.findEntry(hash, toLocation(handOffset));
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
        int nextChunk = (currentChunk + 1) % chunkEnds.length;
        if (nextChunk == chunks.length) {
            allocateChunk();
        }
        chunkEnds[currentChunk] = writeOffset;
        currentChunk = nextChunk;
        passedChunkCount++;
        writeOffset = 0;
        handOffset = 0;
    }

    private void allocateChunk() {
        ByteBuffer chunk = arena.allocate(chunkSize).asByteBuffer().order(ByteOrder.nativeOrder());
        chunks = Arrays.copyOf(chunks, chunks.length + 1);
        chunks[chunks.length - 1] = chunk;
    }

    private int toLocation(int offsetInCurrentChunk) {
        return 1 + (currentChunk << chunkShift) + offsetInCurrentChunk / ALIGNMENT;
    }

    private ByteBuffer getChunk(int location) {
        return chunks[(location - 1) >>> chunkShift];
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

    static int computeHash(int tag, long entityId, long revision) {
        long hash = (entityId * 0x9E37_79B9_7F4A_7C15L + revision) * 0xBF58_476D_1CE4_E5B9L + tag;
        return (int) (((hash ^ (hash >>> 31)) * 0x94D0_49BB_1331_11EBL) >>> Integer.SIZE);
    }
}
