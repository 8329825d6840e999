package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplicaHealthTest {
    private static final long MILLISECOND = MILLISECONDS.toNanos(1);

    private final ReplicaHealth health = new ReplicaHealth();

    @Test
    void fastRepliesLeaveEstimatesAtTheirFloors() {
        recordReplies(100, MILLISECOND);
        assertThat(health.getHedgeDelayNanos()).isEqualTo(ReplicaHealth.MIN_HEDGE_DELAY_NANOS);
        assertThat(health.getExpectedLatencyNanos()).isEqualTo(ReplicaHealth.LATENCY_FLOOR_NANOS);
    }

    @Test
    void hedgeDelayConvergesToTwiceSteadyLatency() {
        recordReplies(200, 30 * MILLISECOND);
        assertThat(health.getHedgeDelayNanos()).isBetween(59 * MILLISECOND, 61 * MILLISECOND);
    }

    @Test
    void oneLongPauseHardlyPostponesHedges() {
        recordReplies(100, MILLISECOND);
        health.recordReply(5000 * MILLISECOND);
        assertThat(health.getHedgeDelayNanos()).isLessThan(15 * MILLISECOND);
    }

    @Test
    void ejectionEndsOnlyWithQuickProbeAfterItsPeriod() {
        health.startEjection(0);
        health.recordProbe(MILLISECOND, 24 * MILLISECOND);
        assertThat(health.isEjected()).isTrue();
        health.recordProbe(50 * MILLISECOND, 75 * MILLISECOND);
        assertThat(health.isEjected()).isTrue();
        assertThat(health.getExpectedLatencyNanos()).isEqualTo(50 * MILLISECOND);
        health.recordProbe(MILLISECOND, 76 * MILLISECOND);
        assertThat(health.isEjected()).isFalse();
    }

    @Test
    void ejectionPeriodDoublesUpToLimitAndResetsAfterQuickReply() {
        for (int periodMillis : new int[] {25, 50, 100, 200, 400, 800, 1600, 2000, 2000}) {
            assertNextEjectionPeriod(periodMillis);
        }
        health.recordReply(MILLISECOND);
        assertNextEjectionPeriod(25);
    }

    private void assertNextEjectionPeriod(int periodMillis) {
        health.startEjection(0);
        assertThat(health.isProbeDue(periodMillis * MILLISECOND - 1)).isFalse();
        assertThat(health.isProbeDue(periodMillis * MILLISECOND)).isTrue();
    }

    private void recordReplies(int count, long latencyNanos) {
        for (int index = 0; index < count; index++) {
            health.recordReply(latencyNanos);
        }
    }
}
