package io.trimfan.resident.table;

import io.trimfan.core.NativeMemory;
import java.lang.foreign.MemorySegment;

/** The memory in which one thread builds a tile or a block, whatever its signature. Nothing in it outlasts that. */
final class TileScratch {
    final ElementTransposer transposer = new ElementTransposer();
    private MemorySegment columns = MemorySegment.NULL;

    /** Returns the address of {@code size} bytes, which stay allocated until the next call. */
    long reserveMemory(long size) {
        columns = NativeMemory.ensureCapacity(columns, size);
        return columns.address();
    }
}
