package io.trimfan.root.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import io.trimfan.root.scoring.Timeline;
import io.trimfan.root.status.RecentTraffic.StageTime;
import io.trimfan.root.trace.RequestTiming;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageCountsTest {
    @Test
    void slowestStageIsThatOfTheSlowestResponses() {
        TrafficWindow window = new TrafficWindow(() -> 0);
        assertThat(window.summarizeTraffic().stages()).isEmpty();
        for (int index = 0; index < 198; index++) {
            window.recordStages(createTiming(10, 2));
        }
        window.recordStages(createTiming(10, 82));
        window.recordStages(createTiming(10, 122));

        RecentTraffic traffic = window.summarizeTraffic();

        assertThat(traffic.stages())
                .filteredOn(stage -> stage.meanMs() > 0)
                .containsExactly(new StageTime("fetch", 10, 10), new StageTime("leaf", 3, 102));
        assertThat(Bottlenecks.of(List.of(), traffic).slowestStage().stage()).isEqualTo("leaf");
    }

    @Test
    void namesAreThoseOfTheHeader() {
        assertThat(createTiming(1, 1).listStages())
                .map(RequestTiming.Stage::name)
                .isEqualTo(RequestTiming.STAGE_NAMES);
    }

    private static RequestTiming createTiming(long fetchMillis, long leafMillis) {
        long sendNanos = MILLISECONDS.toNanos(fetchMillis);
        long endNanos = sendNanos + MILLISECONDS.toNanos(leafMillis);
        return new RequestTiming(
                0,
                0,
                new Timeline(0, sendNanos, sendNanos, endNanos, ImmutableLongArray.of()),
                endNanos,
                Instant.EPOCH);
    }
}
