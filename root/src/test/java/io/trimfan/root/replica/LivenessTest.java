package io.trimfan.root.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LivenessTest {
    private final Liveness liveness = new Liveness(100);

    @Test
    void handshakeCountsAsOwedAnswer() {
        assertThat(liveness.getSilenceNanos(130)).isEqualTo(30);
    }

    @Test
    void idleTimeIsNotSilence() {
        receiveAnswer(110);
        assertThat(liveness.getSilenceNanos(500)).isZero();
        liveness.recordRequest(500);
        assertThat(liveness.getSilenceNanos(520)).isEqualTo(20);
    }

    @Test
    void silenceIsResetByMessagesAndNotByFurtherRequests() {
        liveness.recordRequest(150);
        assertThat(liveness.getSilenceNanos(200)).isEqualTo(100);
        receiveAnswer(200);
        assertThat(liveness.getSilenceNanos(230)).isEqualTo(30);
        assertThat(liveness.getSilenceNanos(190)).isZero();
    }

    @Test
    void heartbeatIsDueAfterIdleInterval() {
        receiveAnswer(Long.MAX_VALUE);
        long dueNanos = Long.MIN_VALUE + Liveness.HEARTBEAT_INTERVAL_NANOS;
        assertThat(liveness.isHeartbeatDue(dueNanos - 1)).isFalse();
        assertThat(liveness.isHeartbeatDue(dueNanos)).isTrue();
    }

    private void receiveAnswer(long nowNanos) {
        liveness.recordMessage(nowNanos);
        liveness.recordAnswer();
    }
}
