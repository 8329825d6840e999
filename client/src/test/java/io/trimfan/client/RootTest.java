package io.trimfan.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RootTest {
    private static final long DEADLINE_NANOS = MILLISECONDS.toNanos(120);

    @ParameterizedTest
    @CsvSource({"10, 1", "20, 1", "40, 4", "100, 25", "5000, 25"})
    void costGrowsWithTheSquareOfTheLatencyUpToALimit(int latencyMillis, double expectedCost) {
        assertThat(createRoot(latencyMillis).computeCost(createRoot(20))).isEqualTo(expectedCost);
    }

    @ParameterizedTest
    @CsvSource({"30, 5, 1", "60, 5, 4", "80, 40, 4"})
    void newRootIsSlowOnlyAboveQuarterOfTheDeadline(int latencyMillis, int otherMillis, double expectedCost) {
        Root root = createRoot(5000);
        root.recordStart();
        root.recordLatency(MILLISECONDS.toNanos(latencyMillis), DEADLINE_NANOS);
        assertThat(root.computeCost(createRoot(otherMillis))).isEqualTo(expectedCost);
    }

    @Test
    void equalLatencyWithTwoDeadlinesIsEstimatedExactlyForBoth() {
        Root root = createRoot(40);
        for (int count = 0; count < 100; count++) {
            root.recordLatency(MILLISECONDS.toNanos(40), DEADLINE_NANOS);
            root.recordLatency(MILLISECONDS.toNanos(40), 5 * DEADLINE_NANOS);
        }

        for (long deadlineNanos : new long[] {DEADLINE_NANOS, 5 * DEADLINE_NANOS}) {
            assertThat(root.isLikelyToAnswerWithin(MILLISECONDS.toNanos(39), deadlineNanos))
                    .isFalse();
            assertThat(root.isLikelyToAnswerWithin(MILLISECONDS.toNanos(41), deadlineNanos))
                    .isTrue();
        }
    }

    private static Root createRoot(int latencyMillis) {
        Root root = new Root(InetSocketAddress.createUnresolved("root", 1), /* connectionCount= */ 0, _ -> null);
        root.recordLatency(MILLISECONDS.toNanos(latencyMillis), DEADLINE_NANOS);
        return root;
    }
}
