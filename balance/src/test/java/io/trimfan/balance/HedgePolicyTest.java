package io.trimfan.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
    private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(120);

    private final HedgePolicy policy = new HedgePolicy();

    @Test
    void delayIsTwiceTheAlternativeLatencyWithinItsLimits() {
        assertThat(policy.getDelayNanos(0, TIMEOUT_NANOS)).isEqualTo(HedgePolicy.MIN_DELAY_NANOS);
        assertThat(policy.getDelayNanos(MILLISECONDS.toNanos(9), TIMEOUT_NANOS)).isEqualTo(MILLISECONDS.toNanos(18));
        assertThat(policy.getDelayNanos(TIMEOUT_NANOS, TIMEOUT_NANOS)).isEqualTo(TIMEOUT_NANOS / 2);
    }

    @Test
    void hedgesAreLimitedToTheBalanceAndNewCredits() {
        assertThat(acquireAllHedges()).isEqualTo(HedgePolicy.DEFAULT_MAX_SAVED_HEDGE_COUNT);
        assertThat(policy.getDelayNanos(0, TIMEOUT_NANOS)).isEqualTo(TIMEOUT_NANOS / 2);
        IntStream.range(0, 3 * HedgePolicy.DEFAULT_CALLS_PER_HEDGE).forEach(_ -> policy.recordCall());
        assertThat(acquireAllHedges()).isEqualTo(3);
    }

    @Test
    void delaySettlesAtThe90thPercentileAndLeavesCredits() {
        new SplittableRandom(1).longs(20_000, 0, MILLISECONDS.toNanos(20)).forEach(latencyNanos -> {
            policy.recordCall();
            if (latencyNanos > policy.getDelayNanos(0, TIMEOUT_NANOS)) {
                assertThat(policy.tryAcquireHedge()).isTrue();
            }
        });
        assertThat(policy.getDelayNanos(0, TIMEOUT_NANOS))
                .isBetween(MILLISECONDS.toNanos(16), MILLISECONDS.toNanos(20));
        assertThat(acquireAllHedges()).isGreaterThan(HedgePolicy.DEFAULT_MAX_SAVED_HEDGE_COUNT / 2);
    }

    @Test
    void onlyCallsThatFoundNoQueueEarnCredits() {
        assertThat(acquireAllHedges()).isPositive();
        IntStream.range(0, 1000).forEach(_ -> policy.recordAnswer(PeerMonitor.NOISE_NANOS));
        assertThat(acquireAllHedges()).isZero();

        IntStream.range(0, HedgePolicy.DEFAULT_CALLS_PER_HEDGE).forEach(_ -> policy.recordAnswer(0));
        assertThat(acquireAllHedges()).isEqualTo(1);
    }

    private long acquireAllHedges() {
        return IntStream.range(0, 1000).filter(_ -> policy.tryAcquireHedge()).count();
    }
}
