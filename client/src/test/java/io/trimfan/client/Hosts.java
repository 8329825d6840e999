package io.trimfan.client;

import com.google.errorprone.annotations.Immutable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The two measured clusters that the {@link BalancingModel} imitates. The durations, in milliseconds, are those of a root that loses no time. */
enum Hosts {
    /** In each period, a sixth to a third of the machines lose 20 to 60% of their time. */
    QUARTER(new LogNormal(1.2, 10), new LogNormal(3, 16), new LogNormal(12, 58), new LogNormal(3, 22)),
    /** Every machine loses some time, and the stages have longer tails. */
    FULL_SIZE(new LogNormal(1, 10), new LogNormal(3, 25), new LogNormal(12, 66), new LogNormal(3, 28));

    @Immutable
    record LogNormal(double median, double p99) {
        double drawValue(RandomGenerator random) {
            return median * Math.pow(p99 / median, random.nextGaussian() / 2.326);
        }
    }

    private static final LogNormal FULL_SIZE_STOLEN_PERCENT = new LogNormal(9, 90);

    final LogNormal toRoot;
    final LogNormal fetch;
    final LogNormal leaves;
    final LogNormal toClient;

    Hosts(LogNormal toRoot, LogNormal fetch, LogNormal leaves, LogNormal toClient) {
        this.toRoot = toRoot;
        this.fetch = fetch;
        this.leaves = leaves;
        this.toClient = toClient;
    }

    /** Returns the share of its time that each machine loses in each period. */
    double[][] drawStolenShares(int machineCount, int periodCount, RandomGenerator random) {
        double[][] shares = new double[machineCount][periodCount];
        for (int period = 0; period < periodCount; period++) {
            List<double[]> shuffled = new ArrayList<>(List.of(shares));
            Collections.shuffle(shuffled, random);
            int slowCount = (int) (machineCount * random.nextDouble(1.0 / 6, 1.0 / 3) + random.nextDouble());
            for (double[] machineShares : this == QUARTER ? shuffled.subList(0, slowCount) : shuffled) {
                machineShares[period] = this == QUARTER
                        ? random.nextDouble(0.2, 0.6)
                        : Math.min(0.6, FULL_SIZE_STOLEN_PERCENT.drawValue(random) / 100);
            }
        }
        return shares;
    }
}
