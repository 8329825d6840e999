package io.trimfan.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Metadata;
import io.trimfan.client.Reply;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageMeterTest {
    private static final double NOW = 1.8e9;
    private static final Set<Cause> ALL = EnumSet.allOf(Cause.class);

    private final StageMeter meter = new StageMeter();

    @ParameterizedTest
    @ValueSource(doubles = {0, 3600, -3600})
    void networkDelayIsAssignedToItsDirectionWhateverTheClockOffset(double offset) {
        measureStages(NOW, offset, 0, 0.001, 0.001);
        StageTimes outbound = measureStages(NOW + 1, offset, 0, 0.201, 0.001);
        assertThat(outbound.millisByStage().get(Cause.CLIENT_TO_ROOT)).isCloseTo(200.5f, within(0.5f));
        assertThat(outbound.findLongest(ALL)).isEqualTo(Cause.CLIENT_TO_ROOT);
        assertThat(measureStages(NOW + 2, offset, 0, 0.001, 0.201).findLongest(ALL))
                .isEqualTo(Cause.ROOT_TO_CLIENT);
        assertThat(measureStages(NOW + 3, offset, 0.1, 0.001, 0.001).findLongest(ALL))
                .isEqualTo(Cause.EARLIER_ATTEMPT);
    }

    @Test
    void stagesAddUpToTheLatency() {
        StageTimes stages = measureStages(NOW, 0, 0.04, 0.003, 0.005);
        assertThat(stages.millisByStage().values().stream()
                        .mapToDouble(Float::doubleValue)
                        .sum())
                .isCloseTo(2 + 40 + 3 + 20 + 5, within(0.01));
        assertThat(stages.slowestLeaf()).isEqualTo("p3-1");
    }

    @Test
    void driftIsNotMistakenForDelay() {
        measureStages(NOW, 0, 0, 0.001, 0.001);
        assertThat(measureStages(NOW + 3600, 0.18, 0, 0.001, 0.15).findLongest(ALL))
                .isEqualTo(Cause.ROOT_TO_CLIENT);
    }

    @Test
    void rootWithoutTimingExplainsNothing() {
        Reply<String> reply = new Reply<>("", new Metadata(), new InetSocketAddress(1), Duration.ZERO);
        assertThat(meter.measureStages(reply, NOW, NOW, NOW + 1).findLongest(ALL))
                .isEqualTo(Cause.UNEXPLAINED);
    }

    /** The driver is 2 ms behind, and the root takes 20 ms. All arguments are in seconds. */
    @CanIgnoreReturnValue
    private StageTimes measureStages(
            double sentAt, double offset, double attemptDelay, double outbound, double inbound) {
        Metadata headers = new Metadata();
        headers.put(
                StageMeter.SERVER_TIMING,
                "upload;dur=0.5, queue;dur=1.0, fetch;dur=4.0, send;dur=1.0, leaf;dur=13.0;desc=\"p3-1\", respond;dur=0.5, "
                        + "total;dur=20.0, start;desc=\"%d\""
                                .formatted((long) ((sentAt + attemptDelay + outbound + offset) * 1e6)));
        Reply<String> reply =
                new Reply<>("", headers, new InetSocketAddress(1), Duration.ofNanos((long) (attemptDelay * 1e9)));
        return meter.measureStages(reply, sentAt - 0.002, sentAt, sentAt + attemptDelay + outbound + 0.02 + inbound);
    }
}
