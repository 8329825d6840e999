package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.canary.Analysis;
import io.trimfan.core.canary.Check;
import io.trimfan.core.canary.Verdict;
import io.trimfan.core.deployment.Canary;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Shadow canaries, and what roots record of a canary. Every response is also checked against the reference. */
@ExtendWith(QuietLogs.class)
class ShadowScenarioTest {
    private static final int REQUEST_COUNT = 100;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    @Test
    void shadowIsComparedAndNeverReturned() {
        String version = startShadow();
        List<ScoreResult> results = cluster.runTraffic(10_000);

        assertThat(results)
                .allMatch(CheckedRequest::isComplete)
                .flatExtracting(ScoreResult::results)
                .noneMatch(result -> result.version().equals(version));
        Analysis analysis = cluster.analyzeCanary("click");
        assertThat(analysis.stable().callCount()).isEqualTo(2L * results.size());
        assertThat(analysis.canary().callCount() + analysis.canary().skippedCallCount())
                .isEqualTo(2L * results.size());
        assertThat(analysis.pairCount()).isGreaterThan(results.size() / 2);
        assertThat(analysis.checks()).extracting(Check::name).contains("rank_correlation", "top_k_overlap");
    }

    @Test
    void shadowIsSkippedWhileResponsesAreSlow() {
        startShadow();
        cluster.leaves.values().forEach(leaf -> leaf.process().sendDelayMillis = 62);
        cluster.hasLargeRequests = false;
        List<ScoreResult> results = cluster.runTraffic(2000);

        Analysis.Traffic shadow = cluster.analyzeCanary("click").canary();
        assertThat(shadow.callCount()).isZero();
        assertThat(shadow.skippedCallCount()).isEqualTo(2L * results.size()).isPositive();
    }

    @Test
    void slowShadowFailsWithoutCostingResponses() {
        String version = startShadow();
        cluster.leaves
                .values()
                .forEach(leaf -> leaf.process().scoringNanos =
                        scoredVersion -> scoredVersion.equals(version) ? 20_000_000 : 1_000_000);

        assertThat(cluster.runTraffic(10_000)).allMatch(CheckedRequest::isComplete);
        Analysis analysis = cluster.analyzeCanary("click");
        assertThat(analysis.canary().skippedCallCount()).isPositive();
        assertThat(analysis.verdict()).isEqualTo(Verdict.FAIL);
        assertThat(analysis.reasons()).anyMatch(reason -> reason.startsWith("scoring_time_p50_ms"));
    }

    @Test
    void shadowThatExceedsTheDeadlineCostsNoResponses() {
        String version = startShadow();
        cluster.leaves
                .values()
                .forEach(leaf ->
                        leaf.process().scoringNanos = scoredVersion -> scoredVersion.equals(version) ? 300_000_000 : 0);

        assertThat(cluster.runTraffic(2000)).allMatch(CheckedRequest::isComplete);
        assertThat(cluster.analyzeCanary("click").hasScoredNothing()).isTrue();
    }

    @Test
    void callsBehindASlowShadowWithALongDeadlineAreComplete() {
        assertThat(runBesideSlowShadows(Duration.ofSeconds(1), Duration.ofSeconds(1)))
                .hasSize(REQUEST_COUNT)
                .allMatch(CheckedRequest::isComplete);
    }

    @Test
    void callsBehindASlowShadowWithALongerDeadlineThanTheirsAreComplete() {
        assertThat(runBesideSlowShadows(Duration.ofSeconds(1), ScoreQuery.DEFAULT_TIMEOUT))
                .allMatch(CheckedRequest::isComplete);
    }

    @Test
    void newShareKeepsObservationsAndNewCanaryDoesNot() {
        String version = startShadow();
        cluster.runTraffic(1000);
        long requestCount = cluster.analyzeCanary("click").stable().requestCount();

        cluster.registry.startUserCanary("click", Canary.selectUsers(version, 50, Canary.Mode.SHADOW));
        cluster.events.advanceMillis(1000);
        assertThat(cluster.analyzeCanary("click").stable().requestCount())
                .isEqualTo(requestCount)
                .isPositive();

        cluster.registry.rollBack("click", null);
        cluster.registry.startUserCanary("click", Canary.selectUsers(version, 50, Canary.Mode.SHADOW));
        cluster.events.advanceMillis(1000);
        assertThat(cluster.analyzeCanary("click").stable().requestCount()).isZero();
    }

    @Test
    void failoverDoesNotHideFailuresOfCanaryLeaf() {
        cluster.startCanary("share", 50, false);
        cluster.events.advanceMillis(1000);
        for (int index = 0; index < 100; index++) {
            cluster.getLeafProcess("p2-0").corruptNextFrame = true;
            assertThat(cluster.runTraffic(200)).allMatch(CheckedRequest::isComplete);
        }

        assertThat(cluster.analyzeCanary("share").reasons())
                .anyMatch(reason -> reason.startsWith("failure_share") && reason.contains("beyond"));
    }

    /** One root gets requests with {@code longTimeout}, and the other with {@code timeout}. A shadow call would take 2 s. */
    private List<ScoreResult> runBesideSlowShadows(Duration longTimeout, Duration timeout) {
        String version = startShadow();
        cluster.leaves
                .values()
                .forEach(leaf -> leaf.process().scoringNanos =
                        scoredVersion -> scoredVersion.equals(version) ? 2_000_000_000 : 0);
        for (int index = 0; index < REQUEST_COUNT; index++) {
            cluster.sendRequest(cluster.roots.get(index % 2), index % 2 == 0 ? longTimeout : timeout);
            cluster.events.advanceMillis(50);
        }
        cluster.events.advanceMillis(longTimeout.toMillis());
        assertThat(cluster.analyzeCanary("click").canary().callCount()).isPositive();
        return cluster.results;
    }

    private String startShadow() {
        cluster.canaryMode = Canary.Mode.SHADOW;
        String version = cluster.startCanary("click", 100, true);
        cluster.events.advanceMillis(1000);
        return version;
    }
}
