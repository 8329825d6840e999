package io.trimfan.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrivalFilterTest {
    private final ArrivalFilter filter = new ArrivalFilter(4);
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void eachShareAppliesFromItsStartUntilTheNext() {
        filter.addShare(new RateShare(1, 0.1));
        filter.addShare(new RateShare(3, RateShare.MAX_WEIGHT));

        assertThat(measureWeight(0.99)).isCloseTo(1, within(0.03));
        assertThat(measureWeight(2.99)).isCloseTo(0.1, within(0.03));
        assertThat(measureWeight(3)).isEqualTo(RateShare.MAX_WEIGHT);
    }

    private double measureWeight(double second) {
        return IntStream.range(0, 10_000)
                        .filter(_ -> filter.keepsArrival(second, random))
                        .count()
                * filter.getMaxWeight()
                / 10_000;
    }
}
