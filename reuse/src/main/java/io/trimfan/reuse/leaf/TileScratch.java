package io.trimfan.reuse.leaf;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The memory in which one thread builds a tile, whatever its signature. Nothing in it outlasts that tile. */
final class TileScratch {
    final ElementTransposer transposer = new ElementTransposer();

    final RowPrefetcher prefetcher = new RowPrefetcher();

    /** By row of a block, the address of its next part. */
    final long[] cursors = new long[TranspositionKernels.BLOCK_ROW_COUNT];

    private final Arena arena;
    private MemorySegment columns = MemorySegment.NULL;

    TileScratch(Arena arena) {
        this.arena = arena;
    }

    /** Returns the address of {@code size} bytes. Sizes are powers of two, so all outgrown memory is less than the current. */
    long reserveMemory(long size) {
        if (size > columns.byteSize()) {
            columns = HugePages.reserveMemory(arena, Math.max(Long.highestOneBit(size - 1) * 2, HugePages.PAGE_SIZE));
        }
        return columns.address();
    }
}
