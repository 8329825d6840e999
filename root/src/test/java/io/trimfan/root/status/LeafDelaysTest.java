package io.trimfan.root.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class LeafDelaysTest {
    private final LeafDelays delays = new LeafDelays();

    @Test
    void onePauseIsIgnoredAndRepeatedOnesAreNot() {
        addSeconds(900);
        assertThat(delays.computeDelayMs()).isNull();
        addSeconds(2);
        assertThat(delays.computeDelayMs()).isEqualTo(2);
        addSeconds(400, 500, 2, 400);
        assertThat(delays.computeDelayMs()).isEqualTo(400);
    }

    @Test
    void delayIsForgottenWithoutAnswers() {
        addSeconds(5, 5);
        for (int second = 0; second < TrafficWindow.WINDOW_SECONDS - 2; second++) {
            delays.addSecond(OptionalDouble.empty());
        }
        assertThat(delays.computeDelayMs()).isEqualTo(5);
        delays.addSecond(OptionalDouble.empty());
        assertThat(delays.computeDelayMs()).isNull();
    }

    private void addSeconds(double... meansMs) {
        DoubleStream.of(meansMs).forEach(meanMs -> delays.addSecond(OptionalDouble.of(meanMs)));
    }
}
