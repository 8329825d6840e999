package io.trimfan.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.api.v1.PartitionResult;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionTimelineTest {
    @ParameterizedTest
    @CsvSource({"false, 69, true", "false, 71, false", "true, 39, true", "true, 41, false"})
    void replacedVersionMayScoreFor60SecondsAfterAPromotionAnd30AfterARollback(
            boolean rollback, double time, boolean allowed) {
        VersionTimeline timeline =
                new VersionTimeline(List.of(createStep("1", false, 0), createStep("2", rollback, 10)), List.of());
        PartitionResult result = PartitionResult.newBuilder()
                .setModel("model-0")
                .setVersion("1")
                .setLeafId("p0-0")
                .build();
        assertThat(timeline.isAllowed(result, time, time)).isEqualTo(allowed);
    }

    private static RolloutStep createStep(String version, boolean rollback, double time) {
        Deployment deployment = Deployment.of("model-0", version, 1, ChangeRequest.of("test", ""));
        return new RolloutStep(deployment, rollback, time, new Interval("step", time, time));
    }
}
