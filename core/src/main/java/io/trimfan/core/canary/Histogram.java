package io.trimfan.core.canary;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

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

    private final Map<Integer, Long> countByBin;

    public Histogram() {
        this(Map.of());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Histogram(Map<Integer, Long> countByBin) {
        this.countByBin = new HashMap<>(countByBin);
    }

    public void addValue(float value) {
        countByBin.merge(toBin(value), 1L, Long::sum);
    }

    /** Adds the counts of {@code other} if {@code sign} is 1, and subtracts them if it is -1. */
    void addCounts(Histogram other, int sign) {
        other.countByBin.forEach((bin, count) -> countByBin.merge(bin, sign * count, Long::sum));
    }

    /** Returns the middle of the bin that holds the quantile, or NaN without values. */
    public double computeQuantile(double fraction) {
        double remainingCount = fraction * countValues();
        for (Map.Entry<Integer, Long> entry : getCountByBin().entrySet()) {
            remainingCount -= entry.getValue();
            if (remainingCount <= 0 && entry.getValue() > 0) {
                return toValue(entry.getKey());
            }
        }
        return Double.NaN;
    }

    /** Returns the share of the values that are in later bins than {@code value}, or NaN without values or for NaN. */
    double computeShareAbove(double value) {
        int lastBin = toBin((float) value);
        double count = countByBin.entrySet().stream()
                .filter(entry -> entry.getKey() > lastBin)
                .mapToLong(Map.Entry::getValue)
                .sum();
        return Double.isNaN(value) ? Double.NaN : count / countValues();
    }

    /** Returns the value at which the two cumulative distributions differ most. That difference is the Kolmogorov-Smirnov distance. */
    double findLargestGap(Histogram other) {
        double totalCount = countValues();
        double otherTotalCount = other.countValues();
        Map<Integer, Double> differences = new TreeMap<>();
        countByBin.forEach((bin, count) -> differences.put(bin, count / totalCount));
        other.countByBin.forEach((bin, count) -> differences.merge(bin, -count / otherTotalCount, Double::sum));
        double gap = 0;
        double maxGap = 0;
        int maxBin = 0;
        for (Map.Entry<Integer, Double> entry : differences.entrySet()) {
            gap += entry.getValue();
            if (Math.abs(gap) > maxGap) {
                maxGap = Math.abs(gap);
                maxBin = entry.getKey();
            }
        }
        return toValue(maxBin);
    }

    @JsonValue
    Map<Integer, Long> getCountByBin() {
        return new TreeMap<>(countByBin);
    }

    private long countValues() {
        return countByBin.values().stream().mapToLong(Long::longValue).sum();
    }

    private static int toBin(float value) {
        float magnitude = Math.min(Math.abs(value), MAX_MAGNITUDE);
        int bin = magnitude < MIN_MAGNITUDE ? 0 : Float.floatToRawIntBits(magnitude) >> BIN_SHIFT;
        return value < 0 ? -bin : bin;
    }

    private static double toValue(int bin) {
        return Integer.signum(bin)
                * (double) Float.intBitsToFloat((Math.abs(bin) << BIN_SHIFT) | (1 << (BIN_SHIFT - 1)));
    }
}
