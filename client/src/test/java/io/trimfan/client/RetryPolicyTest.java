package io.trimfan.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
    private static final long MILLISECOND = 1_000_000;

    private final RetryPolicy policy = new RetryPolicy();

    @Test
    void eachCauseHasItsOwnBudget() {
        for (int count = 0; count < 500; count++) {
            policy.recordRequest();
        }
        assertThat(acquireAll(RetryPolicy.Reason.REFUSED)).isEqualTo(1000);
        assertThat(acquireAll(RetryPolicy.Reason.SLOW)).isEqualTo(64 + 20);
        assertThat(acquireAll(RetryPolicy.Reason.BAD_ANSWER)).isEqualTo(16 + 10);
        assertThat(acquireAll(RetryPolicy.Reason.STALLED)).isEqualTo(256);
        assertThat(acquireAll(RetryPolicy.Reason.UNAVAILABLE)).isZero();
        assertThat(acquireAll(RetryPolicy.Reason.REFUSED)).isEqualTo(1000);

        for (int count = 0; count < 100; count++) {
            policy.recordRequest();
        }
        assertThat(acquireAll(RetryPolicy.Reason.SLOW)).isEqualTo(4);
        assertThat(acquireAll(RetryPolicy.Reason.BAD_ANSWER)).isEqualTo(2);
        assertThat(acquireAll(RetryPolicy.Reason.UNAVAILABLE)).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"10, 25, 40, true", "10, 25, 25, false", "20, 80, 60, false"})
    void onlyUnusualLatencyIsHedged(int minMillis, int maxMillis, int elapsedMillis, boolean expected) {
        new SplittableRandom(1)
                .longs(200, minMillis * MILLISECOND, maxMillis * MILLISECOND)
                .forEach(policy::recordLatency);
        assertThat(policy.isUnusuallySlow(elapsedMillis * MILLISECOND)).isEqualTo(expected);
    }

    private long acquireAll(RetryPolicy.Reason reason) {
        return IntStream.range(0, 1000)
                .filter(_ -> policy.tryAcquireAttempt(reason))
                .count();
    }
}
