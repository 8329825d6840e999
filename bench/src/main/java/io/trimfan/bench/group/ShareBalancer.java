package io.trimfan.bench.group;

import io.trimfan.bench.driver.RateShare;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Moves load away from drivers whose hosts take their CPU time, and keeps the total rate. It ignores latencies, so
 * the cluster's behavior cannot influence its own load. Thread-safe.
 */
public final class ShareBalancer {
    private static final double HARMLESS_STOLEN_FRACTION = 0.08;
    // A driver with less load loses less time, so its estimate falls slowly.
    private static final double RISE_FACTOR = 0.5;
    private static final double FALL_FACTOR = 0.05;
    private static final int RETAINED_SECOND_COUNT = 30;

    /** A driver's latest measurement, with which it asks for its weight in {@code second} after the warm-up. */
    public record Request(int driverIndex, int second, double stolenFraction) {}

    private final double[] stolenFractions;
    private final NavigableMap<Integer, double[]> weightsBySecond = new TreeMap<>();

    public ShareBalancer(int driverCount) {
        stolenFractions = new double[driverCount];
    }

    /** The first request for a second fixes all drivers' weights in it, so that their mean is 1. */
    public synchronized double assignWeight(Request request) {
        int index = request.driverIndex();
        double change = request.stolenFraction() - stolenFractions[index];
        stolenFractions[index] += change * (change > 0 ? RISE_FACTOR : FALL_FACTOR);
        weightsBySecond.headMap(request.second() - RETAINED_SECOND_COUNT).clear();
        return weightsBySecond.computeIfAbsent(request.second(), _ -> computeWeights())[index];
    }

    /** Divides the load in proportion to health. What exceeds a driver's limit goes to the less healthy ones. */
    private double[] computeWeights() {
        double[] health = Arrays.stream(stolenFractions)
                .map(stolen -> Math.pow(HARMLESS_STOLEN_FRACTION / Math.max(stolen, HARMLESS_STOLEN_FRACTION), 3))
                .toArray();
        double remainingHealth = Arrays.stream(health).sum();
        double remainingWeight = health.length;
        double[] weights = new double[health.length];
        for (int index : IntStream.range(0, health.length)
                .boxed()
                .sorted(Comparator.comparingDouble(driver -> -health[driver]))
                .toList()) {
            weights[index] = Math.min(RateShare.MAX_WEIGHT, remainingWeight * health[index] / remainingHealth);
            remainingWeight -= weights[index];
            remainingHealth -= health[index];
        }
        return weights;
    }
}
