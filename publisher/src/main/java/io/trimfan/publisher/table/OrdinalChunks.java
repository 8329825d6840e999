package io.trimfan.publisher.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Per-ordinal arrays that grow by whole chunks and are never copied. A copy for 10 million ordinals would hold the table's lock
 * while it touches 0.5 GB of new memory, which takes seconds in a virtual machine. Not thread-safe.
 */
final class OrdinalChunks<T> {
    private static final int CHUNK_BITS = 13;

    /** The length of each array of a chunk. */
    static final int CHUNK_SIZE = 1 << CHUNK_BITS;

    private final Supplier<T> chunkFactory;
    private final List<T> chunks = new ArrayList<>();

    OrdinalChunks(Supplier<T> chunkFactory) {
        this.chunkFactory = chunkFactory;
    }

    /** Returns the index of {@code ordinal} in the arrays of its chunk. */
    static int getIndex(int ordinal) {
        return ordinal & (CHUNK_SIZE - 1);
    }

    T getChunk(int ordinal) {
        return chunks.get(ordinal >>> CHUNK_BITS);
    }

    void reserveOrdinals(int ordinalCount) {
        while (chunks.size() < Math.ceilDiv(ordinalCount, CHUNK_SIZE)) {
            chunks.add(chunkFactory.get());
        }
    }
}
