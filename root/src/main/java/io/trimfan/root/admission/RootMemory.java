package io.trimfan.root.admission;

import io.trimfan.resident.index.ResidentIndex;

/** Divides a root's memory among the stages of its calls. See journal/memory-limits.md. */
public final class RootMemory {
    /** Request bodies, from their first byte until the response, since their decoded form is as large. */
    public static final int MAX_BODY_BYTES = 64 << 20;

    /** Responses that clients have not read yet. They are off the heap. */
    public static final int MAX_RESPONSE_BYTES = 256 << 20;

    private RootMemory() {}

    /** Each role has its own, so that a backfill cannot cause scoring calls to be refused. */
    public static MemoryBudget createBodyBudget() {
        return new MemoryBudget(MAX_BODY_BYTES);
    }

    /** The calls that wait for one shard may use {@link #MAX_BODY_BYTES}, which leaves as much for the other shards. */
    public static MemoryBudget createWriteBodyBudget(int shardCount) {
        return new MemoryBudget((long) MAX_BODY_BYTES * Math.min(shardCount, 2));
    }

    /** The JVM limits off-heap buffers to the heap's size, and the frames for the leaves need most of that. */
    public static MemoryBudget createResponseBudget() {
        return new MemoryBudget(
                Math.min(MAX_RESPONSE_BYTES, Runtime.getRuntime().maxMemory() / 4));
    }

    /** The index of resident rows may take a third of the heap beside the cache, which by default is 16 million rows. */
    public static int computeMaxOrdinalCount(long cacheBytes) {
        return Math.clamp(
                (Runtime.getRuntime().maxMemory() - cacheBytes) / 3 / ResidentIndex.BYTES_PER_ORDINAL, 0, 1 << 29);
    }

    /** Stored rows, their columns and their scores. The other half is for the index, bodies, store reads and the collector. */
    public static MemoryBudget createRowBudget(long cacheBytes) {
        return new MemoryBudget((Runtime.getRuntime().maxMemory() - cacheBytes) / 2);
    }
}
