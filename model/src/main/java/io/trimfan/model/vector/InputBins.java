package io.trimfan.model.vector;

import io.trimfan.model.tree.TreeNode;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * Divides the values of one input into bins that no split distinguishes within, and locates the input's bitsets in a
 * {@link BitmapIndex}. Bin 0 is the missing value; the other bins ascend, and each includes its upper cut.
 */
final class InputBins {
    private static final long MISSING_KEY = Long.MIN_VALUE;

    private final long[] cutKeys;
    private final int firstBitset;
    private final int lowBitCount;

    InputBins(DoubleStream cuts, int firstBitset) {
        cutKeys = LongStream.concat(LongStream.of(MISSING_KEY), cuts.mapToLong(InputBins::toKey))
                .distinct()
                .sorted()
                .toArray();
        this.firstBitset = firstBitset;
        lowBitCount = (Integer.SIZE - Integer.numberOfLeadingZeros(cutKeys.length)) / 2;
    }

    /** Returns, in ascending order, each value after which the direction of {@code split} can change. NaN is first. */
    static double[] listCuts(TreeNode.Split split) {
        return switch (split) {
            case TreeNode.NumericSplit numeric -> new double[] {Double.NaN, numeric.threshold()};
            case TreeNode.CategoricalSplit categorical -> {
                // Truncation makes category 0 start above -1.
                DoubleStream.Builder cuts = DoubleStream.builder().add(-1).add(Math.nextDown(categorical.minValue()));
                for (double category : categorical.categories()) {
                    cuts.add(Math.nextDown(category)).add(Math.nextDown(category + 1));
                }
                yield DoubleStream.concat(
                                DoubleStream.of(Double.NaN), cuts.build().sorted())
                        .toArray();
            }
        };
    }

    /** Returns the least value of the bin {@link #getBinAbove}. */
    static double getValueAbove(double cut) {
        return Double.isNaN(cut) ? Double.NEGATIVE_INFINITY : Math.nextUp(cut);
    }

    /** Returns an integer with the order of {@code value}, in which both zeros are equal and NaN is smallest. */
    static long toKey(double value) {
        long bits = Double.doubleToRawLongBits(value + 0.0);
        return Double.isNaN(value) ? MISSING_KEY : bits ^ ((bits >> 63) >>> 1);
    }

    int getBinCount() {
        return cutKeys.length + 1;
    }

    /** Returns the first bin above {@code cut}, which is one of the cuts, or NaN for the first bin of present values. */
    int getBinAbove(double cut) {
        return Arrays.binarySearch(cutKeys, toKey(cut)) + 1;
    }

    /** Finds the bin of each key. The binary searches advance together and without branches, so they overlap. */
    void findBins(long[] keys, int[] bins, int count) {
        Arrays.fill(bins, 0, count, 0);
        for (int candidateCount = cutKeys.length + 1; candidateCount > 1; candidateCount -= candidateCount / 2) {
            int step = candidateCount / 2;
            for (int index = 0; index < count; index++) {
                long cut = cutKeys[bins[index] + step - 1];
                bins[index] += step & -(int) Bitsets.compareGreater(keys[index], cut);
            }
        }
    }

    /** Returns the index of the bitset of rows whose bin's low digit is at least that of {@code bin}. */
    int getLowBitset(int bin) {
        return firstBitset + (bin & ((1 << lowBitCount) - 1));
    }

    /** Returns the index of the bitset of rows whose bin's high digit is at least that of {@code bin}. */
    int getHighBitset(int bin) {
        return firstBitset + (1 << lowBitCount) + (bin >>> lowBitCount);
    }

    /** Returns the index after this input's last bitset, which is always empty. */
    int getEndBitset() {
        return getHighBitset(cutKeys.length) + 2;
    }
}
