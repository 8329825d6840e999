package io.trimfan.publisher.residency;

/** Estimates how often each ID has been sampled recently. Not thread-safe. */
final class FrequencySketch {
    /*
     * A count-min sketch with conservative updates. An ID's four counters lie within 64 bytes, so an access costs one or two cache
     * misses. The TinyLFU sketch of Caffeine is not public, and its counters end at 15, which is below the noise of a uniform load.
     */

    static final int MAX_COUNT = 255;
    static final int BYTES_PER_ROW = 8;

    /** The counts are halved whenever they add up to this many samples per row. */
    private static final int WINDOW_PER_ROW = 32;

    private static final int MIN_ROW_COUNT = 1 << 10;
    private static final int MAX_ROW_COUNT = 1 << 27;
    private static final int COUNTERS_PER_ID = 4;
    private static final int GROUP_BITS = 4;
    private static final int BLOCK_SIZE = COUNTERS_PER_ID << GROUP_BITS;

    private final int rowCount;
    private final byte[] counters;
    private long sampleCount;

    /** Creates the sketch for a resident set of {@code rowCount} rows. */
    FrequencySketch(int rowCount) {
        this.rowCount = clampRowCount(rowCount);
        counters = new byte[Math.ceilDiv(this.rowCount * BYTES_PER_ROW, BLOCK_SIZE) * BLOCK_SIZE];
    }

    /** Whether its size is right for a set of {@code otherRowCount} rows, within a factor of three. */
    boolean matchesSize(int otherRowCount) {
        int clampedCount = clampRowCount(otherRowCount);
        return Math.max(rowCount, clampedCount) <= 3L * Math.min(rowCount, clampedCount);
    }

    int estimateCount(long id) {
        long hash = hashId(id);
        int count = MAX_COUNT;
        for (int index = 0; index < COUNTERS_PER_ID; index++) {
            count = Math.min(count, Byte.toUnsignedInt(counters[locateCounter(hash, index)]));
        }
        return count;
    }

    void addSample(long id) {
        long hash = hashId(id);
        int count = Math.min(MAX_COUNT, estimateCount(id) + 1);
        for (int index = 0; index < COUNTERS_PER_ID; index++) {
            int offset = locateCounter(hash, index);
            counters[offset] = (byte) Math.max(count, Byte.toUnsignedInt(counters[offset]));
        }
        if (++sampleCount == (long) WINDOW_PER_ROW * rowCount) {
            sampleCount /= 2;
            for (int offset = 0; offset < counters.length; offset++) {
                counters[offset] = (byte) (Byte.toUnsignedInt(counters[offset]) >>> 1);
            }
        }
    }

    private int locateCounter(long hash, int index) {
        int block = (int) Math.unsignedMultiplyHigh(hash, counters.length / BLOCK_SIZE);
        return block * BLOCK_SIZE
                + (index << GROUP_BITS)
                + ((int) hash >>> (index * GROUP_BITS) & ((1 << GROUP_BITS) - 1));
    }

    private static int clampRowCount(int rowCount) {
        return Math.clamp(rowCount, MIN_ROW_COUNT, MAX_ROW_COUNT);
    }

    /** The finalizer of SplitMix64, in which every bit of the ID affects every bit of the hash. */
    private static long hashId(long id) {
        long hash = (id ^ (id >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }
}
