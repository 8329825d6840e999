package io.trimfan.core;

/**
 * Java has no prefetch instruction. A short loop of independent loads does the same job: the CPU overlaps their cache
 * misses, which it cannot do across the long iterations of a loop that also processes the data.
 */
public final class Prefetch {
    public static final int CACHE_LINE_SIZE = 64;

    private Prefetch() {}

    /** Loads a byte from each cache line of a non-empty range, and returns their sum for {@link #consumeSum}. */
    public static int touchLines(byte[] bytes, int fromOffset, int toOffset) {
        int sum = bytes[toOffset - 1];
        for (int offset = fromOffset; offset < toOffset; offset += CACHE_LINE_SIZE) {
            sum += bytes[offset];
        }
        return sum;
    }

    /** Loads a range into the CPU cache. */
    public static void loadRange(byte[] bytes, int fromOffset, int toOffset) {
        if (fromOffset < toOffset) {
            consumeSum(touchLines(bytes, fromOffset, toOffset));
        }
    }

    /** Loads {@code values} into the CPU cache. */
    public static void loadArray(int[] values) {
        int sum = 0;
        for (int index = 0; index < values.length; index += CACHE_LINE_SIZE / Integer.BYTES) {
            sum += values[index];
        }
        consumeSum(sum);
    }

    /** Keeps the JIT compiler from removing the loads that {@code sum} depends on, without a shared write. */
    public static void consumeSum(long sum) {
        if (sum == Integer.MIN_VALUE) {
            Thread.onSpinWait();
        }
    }
}
