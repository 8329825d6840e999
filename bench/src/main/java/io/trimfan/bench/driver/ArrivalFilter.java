package io.trimfan.bench.driver;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;

/** Thins Poisson arrivals at a driver's highest possible rate to its current {@link RateShare}. Thread-safe. */
final class ArrivalFilter {
    private final double maxWeight;
    private final NavigableMap<Double, Double> weightByStart =
            new ConcurrentSkipListMap<>(Map.of(Double.NEGATIVE_INFINITY, 1.0));

    ArrivalFilter(int driverCount) {
        maxWeight = Math.min(driverCount, RateShare.MAX_WEIGHT);
    }

    double getMaxWeight() {
        return maxWeight;
    }

    void addShare(RateShare share) {
        weightByStart.put(share.startSecond(), share.weight());
    }

    boolean keepsArrival(double second, RandomGenerator random) {
        return maxWeight == 1
                || random.nextDouble(maxWeight)
                        < requireNonNull(weightByStart.floorEntry(second)).getValue();
    }
}
