package io.trimfan.bench.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Doubles;
import io.trimfan.bench.driver.RateShare;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ShareBalancerTest {
    private final ShareBalancer balancer = new ShareBalancer(6);
    private int second;

    @Test
    void healthyDriversKeepEqualShares() {
        assertThat(runSeconds(10, 0, 0.01, 0.07, 0, 0.03, 0)).containsOnly(1);
    }

    @Test
    void starvedDriverLosesItsLoadAndRegainsItSlowly() {
        assertThat(runSeconds(3, 0, 0.4, 0, 0, 0, 0)[1]).isLessThan(0.05);
        assertThat(runSeconds(5, 0, 0, 0, 0, 0, 0)[1]).isLessThan(0.1);
        assertThat(runSeconds(60, 0, 0, 0, 0, 0, 0)).containsOnly(1);
    }

    @Test
    void totalRateHoldsWhateverTheDriversReport() {
        RandomGenerator random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            double[] weights = runSeconds(
                    1, random.doubles(6).map(value -> Math.pow(value, 8)).toArray());
            assertThat(Arrays.stream(weights).sum()).isCloseTo(6, within(1e-6));
            assertThat(Doubles.asList(weights)).allMatch(weight -> weight > 0 && weight <= RateShare.MAX_WEIGHT);
        }
    }

    /** Returns the weights in the last second. */
    private double[] runSeconds(int count, double... stolenFractions) {
        double[] weights = new double[stolenFractions.length];
        for (int end = second + count; second < end; second++) {
            Arrays.setAll(
                    weights,
                    index -> balancer.assignWeight(new ShareBalancer.Request(index, second, stolenFractions[index])));
        }
        return weights;
    }
}
