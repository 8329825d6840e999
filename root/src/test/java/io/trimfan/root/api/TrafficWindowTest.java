package io.trimfan.root.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.status.ClusterReport;
import io.trimfan.root.status.Overview;
import io.trimfan.root.status.Problem;
import io.trimfan.root.status.Problem.Severity;
import io.trimfan.root.status.RecentTraffic;
import io.trimfan.root.status.TrafficWindow;
import java.time.Instant;
import java.util.List;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

class TrafficWindowTest {
    /** p0 leaves one of four candidates unscored, and p1 is missing. */
    private static final ScoreResult RESULT = FakeScoringService.createResult(
            new ScoreQuery(1, new long[] {4, 4, 4, -1}, InlineFeatures.NONE, ApiFixture.TIMEOUT, List.of(), List.of()));

    private long nowMillis;
    private final TrafficWindow window = new TrafficWindow(() -> MILLISECONDS.toNanos(nowMillis));

    @Test
    void windowForgetsEachSecondAfterTenMore() {
        window.recordResponse(RESULT, MILLISECONDS.toNanos(500), true);
        window.recordFailure("Score", "RESOURCE_EXHAUSTED");
        window.recordFailure("WriteFeatures", "UNAVAILABLE");
        nowMillis = 5_000;
        window.recordResponse(RESULT, MILLISECONDS.toNanos(2), false);

        nowMillis = 10_999;
        RecentTraffic both = window.summarizeTraffic();
        nowMillis = 11_000;
        RecentTraffic last = window.summarizeTraffic();
        nowMillis = 16_000;
        RecentTraffic none = window.summarizeTraffic();

        assertThat(List.of(both, last, none)).map(RecentTraffic::responseCount).containsExactly(2L, 1L, 0L);
        assertThat(List.of(both, last, none)).map(RecentTraffic::failedCount).containsExactly(1L, 0L, 0L);
        assertThat(List.of(both, last, none)).map(RecentTraffic::seconds).containsExactly(10.999, 10.0, 10.0);
        assertThat(both.requestedScoreCount()).isEqualTo(16);
        assertThat(both.lostScoreCount()).isEqualTo(10);
        assertThat(both.latency().p99Ms()).isCloseTo(500, Percentage.withPercentage(1));
        assertThat(last.latency().p99Ms()).isCloseTo(2, Percentage.withPercentage(1));
        assertThat(none.latency()).isNull();
        assertThat(none.versions()).isEmpty();
    }

    @Test
    void everyKindOfLossIsDescribed() {
        window.recordResponse(RESULT, 1, true);
        window.recordFailure("Score", "RESOURCE_EXHAUSTED");
        window.recordFailure("Score", "INVALID_ARGUMENT");

        assertThat(Overview.of(
                                SampleStatus.createStatus("r0"),
                                window.summarizeTraffic(),
                                List.of(),
                                ClusterReport.EMPTY,
                                Instant.EPOCH)
                        .problems())
                .contains(
                        createProblem(Severity.LOSS, "1 of 1 responses lacked partition p1 (DEADLINE_EXCEEDED)"),
                        createProblem(
                                Severity.LOSS,
                                "model click version 7 left 1 of 4 candidates unscored, for example with"
                                        + " ENTITY_NOT_FOUND for feature ctr"),
                        createProblem(Severity.LOSS, "1 of 1 responses missed their deadline"),
                        createProblem(Severity.LOSS, "1 Score call failed with RESOURCE_EXHAUSTED"),
                        createProblem(Severity.WARNING, "1 Score call failed with INVALID_ARGUMENT"));
    }

    private static Problem createProblem(Severity severity, String clause) {
        return new Problem(severity, "In the last 10 s, " + clause + ".");
    }
}
