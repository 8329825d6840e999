package io.trimfan.root.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class ReuseBudgetTest {
    private static final int REQUIRED_BYTES = 100_000;

    private final ReuseBudget budget = new ReuseBudget();

    @Test
    void reuseStopsWhenItCostsBytesAndResumesWhenItSavesThem() {
        assertThat(measureRatio(30_000)).isBetween(0.3, 0.32);
        assertThat(measureRatio(124_000)).isBetween(1.0, 1.03);
        assertThat(measureRatio(30_000)).isLessThan(0.35);
    }

    @Test
    void concurrentFailuresCostOnlyTheBytesThatTheySent() {
        assertThat(measureRatio(10_000)).isLessThan(0.2);

        double[] credits = DoubleStream.generate(() -> budget.recordTransfer(10_000, REQUIRED_BYTES))
                .limit(20)
                .toArray();
        Arrays.stream(credits, 0, 10).forEach(credit -> budget.recordFailure(10_000, credit));
        assertThat(budget.isReuseAffordable(900)).isTrue();
        Arrays.stream(credits, 10, 20).forEach(credit -> budget.recordFailure(10_000, credit));
        assertThat(budget.isReuseAffordable(900)).isFalse();
    }

    private double measureRatio(int reuseFrameBytes) {
        long sentBytes = 0;
        for (int frame = 0; frame < 1000; frame++) {
            if (budget.isReuseAffordable(900)) {
                budget.recordTransfer(reuseFrameBytes, REQUIRED_BYTES);
                sentBytes += reuseFrameBytes;
            } else {
                budget.recordTransfer(REQUIRED_BYTES, REQUIRED_BYTES);
                sentBytes += REQUIRED_BYTES;
            }
        }
        return sentBytes / (1000.0 * REQUIRED_BYTES);
    }
}
