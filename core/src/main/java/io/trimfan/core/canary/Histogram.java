package io.trimfan.core.canary;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts values of either sign in bins that are 1.6 to 3.1% wide. Every histogram has the same bins, so merging loses nothing.
 * Not thread-safe.
 */
public final class Histogram {
    /** A bin is a float's exponent and the first 5 bits of its fraction. */
    private static final int BIN_SHIFT = 18;

    // These bound the number of bins at about 4,000.
    private static final float MIN_MAGNITUDE = 0x1p-30f;
    private static final float MAX_MAGNITUDE = 0x1p30f;

    private static final int MAX_BIN = toBin(MAX_MAGNITUDE);
    private static final int PAGE_SIZE = 64;

    private interface BinConsumer {
        void accept(int bin, long count);
    }

    /** The counts from bin {@code -MAX_BIN} on. A page is allocated at its first value. */
    private final long[] @Nullable [] pages = new long[2 * MAX_BIN / PAGE_SIZE + 1][];

    private long valueCount;

    public Histogram() {}

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Histogram(Map<Integer, Long> countByBin) {
        countByBin.forEach((bin, count) -> {
            if (bin < -MAX_BIN || bin > MAX_BIN) {
                throw invalidArgument("a histogram has bin=%d, expected %d to %d", bin, -MAX_BIN, MAX_BIN);
            }
            addCount(bin, count);
        });
    }

    /** {@code value} must not be NaN. */
    public void addValue(float value) {
        addCount(toBin(value), 1);
    }

    /** Adds the counts of {@code other} if {@code sign} is 1, and subtracts them if it is -1. */
    public void addCounts(Histogram other, int sign) {
        other.forEachBin((bin, count) -> addCount(bin, sign * count));
    }

    public long getCount() {
        return valueCount;
    }

    /** Returns the middle of the bin that holds the quantile, or NaN without values. */
    public double computeQuantile(double fraction) {
        double remainingCount = fraction * getCount();
        for (Map.Entry<Integer, Long> entry : getCountByBin().entrySet()) {
            remainingCount -= entry.getValue();
            if (remainingCount <= 0) {
                return toValue(entry.getKey());
            }
        }
        return Double.NaN;
    }

    /** Returns the share of the values that are in later bins than {@code value}, or NaN without values or for NaN. */
    double computeShareAbove(double value) {
        int lastBin = toBin((float) value);
        long[] countAbove = {0};
        forEachBin((bin, count) -> countAbove[0] += bin > lastBin ? count : 0);
        return Double.isNaN(value) ? Double.NaN : (double) countAbove[0] / valueCount;
    }

    @JsonValue
    Map<Integer, Long> getCountByBin() {
        Map<Integer, Long> countByBin = new TreeMap<>();
        forEachBin(countByBin::put);
        return countByBin;
    }

    private void addCount(int bin, long count) {
        int index = bin + MAX_BIN;
        long[] page = pages[index / PAGE_SIZE];
        if (page == null) {
            page = new long[PAGE_SIZE];
            pages[index / PAGE_SIZE] = page;
        }
        page[index % PAGE_SIZE] += count;
        valueCount += count;
    }

    /** Visits the bins that have values. */
    private void forEachBin(BinConsumer consumer) {
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            long[] page = pages[pageIndex];
            for (int offset = 0; page != null && offset < PAGE_SIZE; offset++) {
                if (page[offset] != 0) {
                    consumer.accept(pageIndex * PAGE_SIZE + offset - MAX_BIN, page[offset]);
                }
            }
        }
    }

    static int toBin(float value) {
        float magnitude = Math.min(Math.abs(value), MAX_MAGNITUDE);
        int bin = magnitude < MIN_MAGNITUDE ? 0 : Float.floatToRawIntBits(magnitude) >> BIN_SHIFT;
        return value < 0 ? -bin : bin;
    }

    static double toValue(int bin) {
        return Integer.signum(bin)
                * (double) Float.intBitsToFloat((Math.abs(bin) << BIN_SHIFT) | (1 << (BIN_SHIFT - 1)));
    }
}
