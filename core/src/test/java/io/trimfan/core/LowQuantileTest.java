package io.trimfan.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LowQuantileTest {
    @ParameterizedTest
    @CsvSource({"2, 10, 11", "5, 10, 12", "50, 790, 1000"})
    void followsSmallValuesOnlyIfTheyAreCommon(int smallValueInterval, double minEstimate, double maxEstimate) {
        LowQuantile quantile = new LowQuantile(100);
        for (int index = 1; index <= 1000; index++) {
            quantile.addSample(index % smallValueInterval == 0 ? 10 : 1000);
        }

        assertThat(quantile.getEstimate()).isBetween(minEstimate, maxEstimate);
    }
}
