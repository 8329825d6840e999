package io.trimfan.stream.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The publisher's clock starts 5,000 ns behind the subscriber's. */
final class ClockOffsetTest {
    private final ClockOffset offset = new ClockOffset();

    @Test
    void delayedPongDoesNotMakeTimesLater() {
        offset.addSample(10_000, 5_010, 900_000);
        assertThat(offset.getOffsetNanos(900_000)).isLessThanOrEqualTo(5_000);
    }

    @Test
    void delayedPingDoesNotReplaceABetterSample() {
        offset.addSample(10_000, 5_010, 10_020);
        offset.addSample(20_000, 19_000, 24_010);
        assertThat(offset.getOffsetNanos(24_010)).isBetween(4_970L, 5_000L);
    }

    @Test
    void sampleAfterThisClockHasStoodStillReplacesTheBound() {
        offset.addSample(10_000, 5_010, 10_020);
        offset.addSample(20_000, 19_010, 20_020);
        assertThat(offset.getOffsetNanos(20_020)).isBetween(980L, 1_000L);
    }
}
