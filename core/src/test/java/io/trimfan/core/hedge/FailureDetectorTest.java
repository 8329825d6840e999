package io.trimfan.core.hedge;

import static io.trimfan.core.hedge.FailureDetector.IDLE_HALF_LIFE_NANOS;
import static io.trimfan.core.hedge.FailureDetector.MIN_SUSPECT_SILENCE_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final long LATENCY_NANOS = MILLISECONDS.toNanos(50);

    private final FailureDetector detector = new FailureDetector(0);

    @Test
    void silentReplicaIsSuspectedUntilItsNextAnswer() {
        detector.recordRequest(0);
        detector.recordRequest(MIN_SUSPECT_SILENCE_NANOS - 1);
        assertThat(detector.isSuspected(MIN_SUSPECT_SILENCE_NANOS - 1)).isFalse();
        assertThat(detector.isSuspected(MIN_SUSPECT_SILENCE_NANOS)).isTrue();
        assertThat(detector.estimateLatencyNanos(LATENCY_NANOS)).isEqualTo(LATENCY_NANOS);
        detector.recordAnswer(0, LATENCY_NANOS);
        assertThat(detector.isSuspected(LATENCY_NANOS)).isFalse();
    }

    @Test
    void stallHardlyRaisesTheEstimateOnceItHasEnded() {
        long stallNanos = MILLISECONDS.toNanos(400);
        detector.recordRequest(0);
        detector.recordAnswer(0, stallNanos);
        assertThat(detector.estimateLatencyNanos(stallNanos)).isEqualTo(MIN_SUSPECT_SILENCE_NANOS / 4);
    }

    @Test
    void usualLatencyIsNotSuspected() {
        long nowNanos = recordSlowCalls();
        detector.recordRequest(nowNanos);
        assertThat(detector.isSuspected(nowNanos + 2 * LATENCY_NANOS)).isFalse();
        assertThat(detector.isSuspected(nowNanos + 3 * LATENCY_NANOS)).isTrue();
    }

    @Test
    void idleReplicaIsNotSuspectedAndItsEstimateDecays() {
        long nowNanos = recordSlowCalls() + IDLE_HALF_LIFE_NANOS;
        assertThat(detector.isSuspected(nowNanos)).isFalse();
        assertThat(detector.estimateLatencyNanos(nowNanos)).isCloseTo(LATENCY_NANOS / 2, withinPercentage(1));
    }

    @Test
    void probesLowerTheEstimateButNotTheUsualLatency() {
        long nowNanos = recordSlowCalls();
        for (int count = 0; count < 4; count++) {
            detector.recordRequest(nowNanos);
            detector.recordProbeAnswer(nowNanos, nowNanos);
        }
        assertThat(detector.estimateLatencyNanos(nowNanos)).isLessThan(LATENCY_NANOS / 10);
        detector.recordRequest(nowNanos);
        assertThat(detector.isSuspected(nowNanos + 2 * LATENCY_NANOS)).isFalse();
    }

    @Test
    void outdatedUsualLatencyDoesNotPostponeSuspicionBeyondHalfOfTheTimeout() {
        long timeoutNanos = 2 * LATENCY_NANOS;
        long nowNanos = recordSlowCalls() + 10 * IDLE_HALF_LIFE_NANOS;
        detector.recordRequest(nowNanos);
        assertThat(detector.isSuspected(nowNanos + timeoutNanos / 2 - 1, timeoutNanos))
                .isFalse();
        assertThat(detector.isSuspected(nowNanos + timeoutNanos / 2, timeoutNanos))
                .isTrue();
    }

    @Test
    void shortTimeoutShortensTheSilenceAndIdleTimeIsNoSilence() {
        detector.recordRequest(1000);
        assertThat(detector.isSuspected(1049, 100)).isFalse();
        assertThat(detector.isSuspected(1050, 100)).isTrue();
    }

    /** Returns the time of the last answer. */
    private long recordSlowCalls() {
        int callCount = 100;
        for (int index = 0; index < callCount; index++) {
            detector.recordRequest(index * LATENCY_NANOS);
            detector.recordAnswer(index * LATENCY_NANOS, (index + 1) * LATENCY_NANOS);
        }
        return callCount * LATENCY_NANOS;
    }

    @Test
    void replicaIsSuspectedAfterTheUsualSilenceSinceItsLatestProgress() {
        FailureDetector busy = new FailureDetector(0);
        long progressNanos = 10 * FailureDetector.MIN_SUSPECT_SILENCE_NANOS;
        long suspectNanos = progressNanos + FailureDetector.MIN_SUSPECT_SILENCE_NANOS;
        busy.recordRequest(0);
        busy.recordProgress(progressNanos);

        assertThat(busy.isSuspected(suspectNanos - 1)).isFalse();
        assertThat(busy.isSuspected(suspectNanos)).isTrue();
        assertThat(busy.estimateLatencyNanos(progressNanos)).isEqualTo(progressNanos);
    }
}
