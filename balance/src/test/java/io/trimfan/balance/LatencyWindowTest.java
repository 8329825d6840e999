package io.trimfan.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatencyWindowTest {
    private final LatencyWindow window = new LatencyWindow();

    @Test
    void eachOfTheFirstSamplesCounts() {
        assertThat(window.getQuantileNanos(0.97)).isZero();
        for (long latencyNanos = 1; latencyNanos <= 10; latencyNanos++) {
            window.addSample(latencyNanos);
            assertThat(window.getQuantileNanos(0)).isOne();
            assertThat(window.getQuantileNanos(0.97)).isEqualTo(latencyNanos);
        }
    }

    @Test
    void onlyTheLatest1024SamplesCount() {
        LongStream.range(-5000, 1024).forEach(window::addSample);

        assertThat(window.getQuantileNanos(0)).isZero();
        assertThat(window.getQuantileNanos(0.5)).isEqualTo(512);
        assertThat(window.getShareAbove(-1)).isOne();
        assertThat(window.getShareAbove(767)).isEqualTo(0.25);
        assertThat(window.getShareAbove(5000)).isZero();
    }
}
