package io.trimfan.stream.subscriber;

import static io.trimfan.core.NativeMemory.INT;

import io.trimfan.resident.table.MemoryRegion;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** The batch in which each ordinal last changed, with a search for the ordinals that changed after a batch. Not thread-safe. */
public final class BatchIndex {
    /*
     * A tree of maxima, with one cache line per node. It replaces a log of changes: it takes 4.3 bytes per ordinal however far
     * behind a reader is, and a reader needs no memory of its own. It is off the heap, where the index of a new table would cost
     * a leaf a full collection.
     */
    public static final int NONE = Integer.MAX_VALUE;

    private static final int FANOUT_BITS = 4;
    private static final int FANOUT = 1 << FANOUT_BITS;
    private static final int LEVEL_COUNT = 4;

    /** Growth copies this many bytes at a time, because a copy delays the JVM's safepoints while it waits for new pages. */
    private static final long COPY_STEP_SIZE = 256 << 10;

    private @Nullable MemoryRegion region;
    private MemorySegment nodes = MemorySegment.NULL;

    // By level, the index of its first node and its number of nodes, which is a multiple of FANOUT. Level 0 is by
    // ordinal.
    private long[] levelStarts = new long[LEVEL_COUNT];
    private int[] levelLengths = new int[LEVEL_COUNT];

    /** Returns 0 for an ordinal that has never changed. */
    public int getBatch(int ordinal) {
        return ordinal < levelLengths[0] ? getNode(0, ordinal) : 0;
    }

    public void setBatch(int ordinal, int batch) {
        reserveOrdinals(ordinal + 1);
        int index = ordinal;
        int maximum = batch;
        for (int level = 0; level < LEVEL_COUNT && getNode(level, index) != maximum; level++) {
            boolean decreases = maximum < getNode(level, index);
            nodes.setAtIndex(INT, levelStarts[level] + index, maximum);
            index >>>= FANOUT_BITS;
            if (decreases) {
                for (int child = index * FANOUT; child < (index + 1) * FANOUT; child++) {
                    maximum = Math.max(maximum, getNode(level, child));
                }
            } else if (level + 1 < LEVEL_COUNT && getNode(level + 1, index) >= maximum) {
                return;
            }
        }
    }

    /** Returns the first ordinal from {@code fromOrdinal} that changed after {@code batch}, or {@link #NONE}. */
    public int findNextChange(int fromOrdinal, int batch) {
        int level = 0;
        int index = fromOrdinal;
        while (index < levelLengths[level]) {
            if (getNode(level, index) <= batch) {
                index++;
                while (index % FANOUT == 0 && level + 1 < LEVEL_COUNT) {
                    index >>>= FANOUT_BITS;
                    level++;
                }
            } else if (level == 0) {
                return index;
            } else {
                index <<= FANOUT_BITS;
                level--;
            }
        }
        return NONE;
    }

    /** Returns the highest batch of any ordinal. */
    public int findLastBatch() {
        int lastBatch = 0;
        for (int index = 0; index < levelLengths[LEVEL_COUNT - 1]; index++) {
            lastBatch = Math.max(lastBatch, getNode(LEVEL_COUNT - 1, index));
        }
        return lastBatch;
    }

    /** Grows the index at once, which saves the copies of growing it in steps. */
    public void reserveOrdinals(int ordinalCount) {
        if (ordinalCount > levelLengths[0]) {
            growLevels(ordinalCount + ordinalCount / 8);
        }
    }

    /** Empties the index. Otherwise its memory stays allocated until a full collection. */
    public void freeMemory() {
        levelLengths = new int[LEVEL_COUNT];
        nodes = MemorySegment.NULL;
        if (region != null) {
            region.freeMemory();
            region = null;
        }
    }

    private void growLevels(int ordinalCount) {
        long[] starts = new long[LEVEL_COUNT];
        int[] lengths = new int[LEVEL_COUNT];
        long nodeCount = 0;
        for (int level = 0; level < LEVEL_COUNT; level++) {
            starts[level] = nodeCount;
            lengths[level] = Math.ceilDiv(level == 0 ? ordinalCount : lengths[level - 1] / FANOUT, FANOUT) * FANOUT;
            nodeCount += lengths[level];
        }
        MemoryRegion grown = new MemoryRegion(nodeCount * Integer.BYTES);
        for (int level = 0; level < LEVEL_COUNT; level++) {
            long size = (long) levelLengths[level] * Integer.BYTES;
            for (long offset = 0; offset < size; offset += COPY_STEP_SIZE) {
                MemorySegment.copy(
                        nodes,
                        levelStarts[level] * Integer.BYTES + offset,
                        grown.getSegment(),
                        starts[level] * Integer.BYTES + offset,
                        Math.min(COPY_STEP_SIZE, size - offset));
            }
        }
        freeMemory();
        region = grown;
        nodes = grown.getSegment();
        levelStarts = starts;
        levelLengths = lengths;
    }

    private int getNode(int level, int index) {
        return nodes.getAtIndex(INT, levelStarts[level] + index);
    }
}
