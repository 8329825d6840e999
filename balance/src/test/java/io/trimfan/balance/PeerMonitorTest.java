package io.trimfan.balance;

import static io.trimfan.balance.PeerMonitor.IDLE_HALF_LIFE_NANOS;
import static io.trimfan.balance.PeerMonitor.MIN_SUSPECT_SILENCE_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class PeerMonitorTest {
    private static final long LATENCY_NANOS = MILLISECONDS.toNanos(50);

    private final PeerMonitor monitor = new PeerMonitor(0);

    @Test
    void silentReplicaIsSuspectedUntilItsNextAnswer() {
        monitor.recordRequest(0);
        monitor.recordRequest(MIN_SUSPECT_SILENCE_NANOS - 1);
        assertThat(monitor.isSuspected(MIN_SUSPECT_SILENCE_NANOS - 1)).isFalse();
        assertThat(monitor.isSuspected(MIN_SUSPECT_SILENCE_NANOS)).isTrue();
        assertThat(monitor.estimateLatencyNanos(LATENCY_NANOS)).isEqualTo(LATENCY_NANOS);
        monitor.recordAnswer(0, LATENCY_NANOS);
        assertThat(monitor.isSuspected(LATENCY_NANOS)).isFalse();
    }

    @Test
    void stallHardlyRaisesTheEstimateOnceItHasEnded() {
        long stallNanos = MILLISECONDS.toNanos(400);
        monitor.recordRequest(0);
        monitor.recordAnswer(0, stallNanos);
        assertThat(monitor.estimateLatencyNanos(stallNanos)).isEqualTo(MIN_SUSPECT_SILENCE_NANOS / 4);
        assertThat(monitor.hasStalled()).isTrue();

        monitor.recordRequest(stallNanos);
        monitor.recordProbeAnswer(stallNanos, stallNanos);
        assertThat(monitor.hasStalled()).isFalse();
    }

    @Test
    void usualLatencyIsNotSuspected() {
        long nowNanos = recordSlowCalls();
        monitor.recordRequest(nowNanos);
        assertThat(monitor.isSuspected(nowNanos + 2 * LATENCY_NANOS)).isFalse();
        assertThat(monitor.isSuspected(nowNanos + 3 * LATENCY_NANOS)).isTrue();
    }

    @Test
    void idleReplicaIsNotSuspectedAndItsEstimateDecays() {
        long nowNanos = recordSlowCalls() + IDLE_HALF_LIFE_NANOS;
        assertThat(monitor.isSuspected(nowNanos)).isFalse();
        assertThat(monitor.estimateLatencyNanos(nowNanos)).isCloseTo(LATENCY_NANOS / 2, withinPercentage(1));
    }

    @Test
    void probesLowerTheEstimateButNotTheUsualLatency() {
        long nowNanos = recordSlowCalls();
        assertThat(monitor.hasStalled()).isFalse();
        monitor.recordRequest(nowNanos);
        monitor.recordProbeAnswer(nowNanos, nowNanos);
        assertThat(monitor.estimateLatencyNanos(nowNanos)).isLessThan(LATENCY_NANOS / 10);
        monitor.recordRequest(nowNanos);
        assertThat(monitor.isSuspected(nowNanos + 2 * LATENCY_NANOS)).isFalse();
    }

    @Test
    void outdatedUsualLatencyDoesNotPostponeSuspicionBeyondHalfOfTheTimeout() {
        long timeoutNanos = 2 * LATENCY_NANOS;
        long nowNanos = recordSlowCalls() + 10 * IDLE_HALF_LIFE_NANOS;
        monitor.recordRequest(nowNanos);
        assertThat(monitor.isSuspected(nowNanos + timeoutNanos / 2 - 1, timeoutNanos))
                .isFalse();
        assertThat(monitor.isSuspected(nowNanos + timeoutNanos / 2, timeoutNanos))
                .isTrue();
    }

    @Test
    void shortTimeoutShortensTheSilenceAndIdleTimeIsNoSilence() {
        monitor.recordRequest(1000);
        assertThat(monitor.isSuspected(1049, 100)).isFalse();
        assertThat(monitor.isSuspected(1050, 100)).isTrue();
    }

    @Test
    void costGrowsWithTheWaitAndThePendingCallsButNotWithTheServiceTime() {
        PeerMonitor slowModel = new PeerMonitor(0);
        long nowNanos = recordSlowCalls();
        for (long sentNanos = 0; sentNanos < nowNanos; sentNanos += LATENCY_NANOS) {
            slowModel.recordRequest(sentNanos);
            slowModel.recordAnswer(sentNanos, sentNanos + LATENCY_NANOS);
            slowModel.recordServiceTime(LATENCY_NANOS);
        }
        double idleCost = new PeerMonitor(nowNanos).computeCost(nowNanos);

        assertThat(monitor.computeCost(nowNanos)).isGreaterThan(100 * idleCost);
        assertThat(slowModel.computeCost(nowNanos)).isCloseTo(idleCost, withinPercentage(5));
        slowModel.recordRequest(nowNanos);
        assertThat(slowModel.computeCost(nowNanos)).isGreaterThan(monitor.computeCost(nowNanos));
    }

    @Test
    void peerAcceptsAHedgeAfterTwiceItsLatency() {
        long nowNanos = recordSlowCalls();
        assertThat(monitor.acceptsHedge(2 * LATENCY_NANOS - 10, nowNanos)).isFalse();
        assertThat(monitor.acceptsHedge(2 * LATENCY_NANOS, nowNanos)).isTrue();
    }

    /** Returns the time of the last answer. */
    private long recordSlowCalls() {
        int callCount = 100;
        for (int index = 0; index < callCount; index++) {
            monitor.recordRequest(index * LATENCY_NANOS);
            monitor.recordAnswer(index * LATENCY_NANOS, (index + 1) * LATENCY_NANOS);
        }
        return callCount * LATENCY_NANOS;
    }

    @Test
    void replicaIsSuspectedAfterTheUsualSilenceSinceItsLatestProgress() {
        PeerMonitor busy = new PeerMonitor(0);
        long progressNanos = 10 * PeerMonitor.MIN_SUSPECT_SILENCE_NANOS;
        long suspectNanos = progressNanos + PeerMonitor.MIN_SUSPECT_SILENCE_NANOS;
        busy.recordRequest(0);
        busy.recordProgress(progressNanos);

        assertThat(busy.isSuspected(suspectNanos - 1)).isFalse();
        assertThat(busy.isSuspected(suspectNanos)).isTrue();
        assertThat(busy.estimateLatencyNanos(progressNanos)).isEqualTo(progressNanos);
    }
}
