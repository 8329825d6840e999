package io.trimfan.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExcessDelayTest {
    private static final long MILLISECOND = 1_000_000;

    private final ExcessDelay delay = new ExcessDelay(0);
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"40, 120, 0", "60, 120, 20", "5000, 120, 80", "400, 5000, 0", "500, 1000, 20", "1, 0, 80"})
    void onlyTheTimeBeyondAThirdOfTheDeadlineCounts(int latencyMillis, int deadlineMillis, int expectedMillis) {
        recordResponses(latencyMillis, deadlineMillis);

        assertThat(getMillis()).isCloseTo(expectedMillis, within(0.5));
    }

    @Test
    void lateResponsesAreForgottenWithoutTraffic() {
        recordResponses(120, 120);
        nowNanos += 10_000 * MILLISECOND;

        assertThat(getMillis()).isLessThan(1);
    }

    @Test
    void starvedServerStaysSlowWithoutTraffic() {
        for (int count = 0; count < 1000; count++) {
            nowNanos += 10 * MILLISECOND;
            delay.recordSchedulingDelay(4 * MILLISECOND, nowNanos);
        }

        assertThat(getMillis()).isCloseTo(16, within(1.0));
    }

    @Test
    void longPauseIsForgottenWithinFourSeconds() {
        long pauseEndNanos = 60_000 * MILLISECOND;
        for (; nowNanos < pauseEndNanos + 4000 * MILLISECOND; nowNanos += 10 * MILLISECOND) {
            delay.recordSchedulingDelay(Math.max(0, pauseEndNanos - nowNanos), nowNanos);
        }

        assertThat(getMillis()).isLessThan(3);
    }

    private void recordResponses(int latencyMillis, int deadlineMillis) {
        for (int count = 0; count < 5000; count++) {
            nowNanos += MILLISECOND;
            delay.recordResponse(latencyMillis * MILLISECOND, deadlineMillis * MILLISECOND, nowNanos);
        }
    }

    private double getMillis() {
        return (double) delay.getDelayNanos(nowNanos) / MILLISECOND;
    }
}
