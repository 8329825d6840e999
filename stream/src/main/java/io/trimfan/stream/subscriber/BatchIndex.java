package io.trimfan.stream.subscriber;

import java.util.Arrays;

/** The batch in which each ordinal last changed, with a search for the ordinals that changed after a batch. Not thread-safe. */
public final class BatchIndex {
    /*
     * A tree of maxima, with one cache line per node. It replaces a log of changes: it takes 4.3 bytes per ordinal however far
     * behind a reader is, and a reader needs no memory of its own.
     */
    public static final int NONE = Integer.MAX_VALUE;

    private static final int FANOUT_BITS = 4;
    private static final int FANOUT = 1 << FANOUT_BITS;
    private static final int LEVEL_COUNT = 4;

    /** Level 0 is by ordinal. Every length is a multiple of {@link #FANOUT}. */
    private final int[][] levels = new int[LEVEL_COUNT][0];

    /** Returns 0 for an ordinal that has never changed. */
    public int getBatch(int ordinal) {
        return ordinal < levels[0].length ? levels[0][ordinal] : 0;
    }

    public void setBatch(int ordinal, int batch) {
        reserveOrdinals(ordinal + 1);
        int index = ordinal;
        int maximum = batch;
        for (int level = 0; level < LEVEL_COUNT && levels[level][index] != maximum; level++) {
            int[] nodes = levels[level];
            boolean decreases = maximum < nodes[index];
            nodes[index] = maximum;
            index >>>= FANOUT_BITS;
            if (decreases) {
                for (int child = index * FANOUT; child < (index + 1) * FANOUT; child++) {
                    maximum = Math.max(maximum, nodes[child]);
                }
            } else if (level + 1 < LEVEL_COUNT && levels[level + 1][index] >= maximum) {
                return;
            }
        }
    }

    /** Returns the first ordinal from {@code fromOrdinal} that changed after {@code batch}, or {@link #NONE}. */
    public int findNextChange(int fromOrdinal, int batch) {
        int level = 0;
        int index = fromOrdinal;
        while (index < levels[level].length) {
            if (levels[level][index] <= batch) {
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
        return Arrays.stream(levels[LEVEL_COUNT - 1]).max().orElse(0);
    }

    /** Growing in steps during a load would leave four times the final size as garbage, which costs a leaf a full collection. */
    public void reserveOrdinals(int ordinalCount) {
        if (ordinalCount <= levels[0].length) {
            return;
        }
        int length = ordinalCount + ordinalCount / 8;
        for (int level = 0; level < LEVEL_COUNT; level++) {
            length = Math.ceilDiv(length, FANOUT);
            levels[level] = Arrays.copyOf(levels[level], length * FANOUT);
        }
    }
}
