package io.trimfan.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.check.Outcome.Kind;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.check.Violation;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.monitor.Measurements.LeafInterval;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.Json;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ReportBuilderTest {
    // 100 requests per second for 100 s, of which the last 10 s are an overload phase.
    private static final Workload WORKLOAD = TestWorkloads.SMALL.withSchedule(
            TestWorkloads.SMALL
                    .traffic()
                    .withPhases(0, List.of(new Traffic.Phase(90, 100, false), new Traffic.Phase(10, 100, true))),
            List.of());
    private static final double FIFTH_OF_LEAF_BYTES = 1000.0 * TrialFixture.REQUIRED_BYTES;

    private final TrialFixture trial = new TrialFixture(WORKLOAD);

    @Test
    void causesAreListedByFrequency() {
        trial.tally.causes().putAll(Map.of("fetch", 5L, "leaf", 20L));
        trial.tally.slowLeaves().putAll(Map.of("p0-0", 2L, "p0-1", 18L));
        Report report = trial.buildReport();
        assertThat(report.incompleteCauses()).containsEntry("leaf", 20L).containsEntry("unexplained", 0L);
        assertThat(ReportSummary.formatReport(report))
                .containsPattern(
                        "cause 1 +leaf +20 +0.200%\\Rcause 2 +fetch +5 +0.050%\\Rslow leaves +p0-1 18, p0-0 2");
    }

    @Test
    void figuresOfAbsentCountersAreLeftOut() {
        assertThat(Json.MAPPER.valueToTree(trial.buildReport()).fieldNames())
                .toIterable()
                .doesNotContain("resident_reply_fraction", "store_rows_per_candidate");
    }

    @Test
    void residentRepliesStoreReadsAndTheWorstSecondComeFromTheRoots() {
        trial.counters.put("trimfan_root_replies_total", 400.0);
        trial.counters.put("trimfan_root_resident_replies_total", 300.0);
        trial.counters.put("trimfan_root_rejections_total{reason=\"ROWS_UNAVAILABLE\"}", 7.0);
        trial.counters.put("trimfan_root_value_restarts_total", 2.0);
        trial.counters.put("trimfan_root_fetch_rows_total", 10_000 * 60.0);
        trial.counters.put("trimfan_publisher_fetch_rows_total", 10_000 * 30.0);
        trial.sentBytesBySecond.putAll(Map.of(0, 9000.0, 1, 5000.0, 2, 70.0));
        trial.responseCountBySecond.putAll(Map.of(0, 90.0, 1, 10.0, 2, 0.0));
        Report report = trial.buildReport();
        assertThat(report.residentReplyFraction()).isEqualTo(0.75);
        assertThat(report.storeRowsPerCandidate()).isEqualTo(0.1);
        assertThat(report.bytes().worstSecondSentPerRequest()).isEqualTo(500);
        assertThat(ReportSummary.formatReport(report))
                .contains(
                        "75.00% of the leaves' replies; 7 rejected as ROWS_UNAVAILABLE, 2 requests restarted",
                        "0.1000 rows read per candidate", "0.5 kB in the worst second");
    }

    @Test
    void rootsLateResponsesIncludeTheTimeToEncode() {
        trial.counters.put("trimfan_root_late_responses_total", 1.0);
        trial.counters.put("trimfan_api_late_responses_total", 5.0);
        assertThat(trial.buildReport().rootCounters()).containsEntry("late_responses", 5L);
    }

    @Test
    void flawlessTrialPassesWithTheDocumentedKeys() {
        JsonNode json = Json.MAPPER.valueToTree(trial.buildReport());
        assertThat(json.get("passed").asBoolean()).isTrue();
        assertThat(json.get("request_count").asInt()).isEqualTo(10_000);
        assertThat(json.at("/bytes/worst_leaf_ratio").asDouble()).isEqualTo(1);
        assertThat(List.of(
                        "/complete_fraction",
                        "/wrong_score_count",
                        "/silent_partial_count",
                        "/late_response_count",
                        "/refused_count",
                        "/stale_row_count",
                        "/signature_rejection_count",
                        "/rollback_seconds_max",
                        "/latency_ms/p999",
                        "/bytes/union_per_request",
                        "/bytes/required_per_request",
                        "/bytes/sent_per_request",
                        "/bytes/loaded",
                        "/cpu_ms_per_request/feature_store",
                        "/timeline/99/second",
                        "/timeline/99/request_count",
                        "/timeline/99/complete_count",
                        "/timeline/99/p99_ms"))
                .allMatch(pointer -> json.at(pointer).isNumber());
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "COMPLETE")
    void everyOtherOutcomeCountsAgainstTheFloor(Kind kind) {
        trial.setOutcomes(0, 0.075, kind);
        assertThat(trial.buildReport().violations()).isEmpty();
        trial.setOutcomes(0, 0.095, kind);
        assertViolation("expected at least 99.9%");
    }

    @Test
    void floorLeavesOutOverloadAndOutagesButNotOtherFaults() {
        trial.setOutcomes(90, 100, Kind.REFUSED);
        trial.setOutcomes(10, 17, Kind.INCOMPLETE);
        trial.faults.add(new Interval("kill", 10, 15));
        assertViolation("expected at least 99.9%");
        trial.outages.addAll(trial.faults);
        assertThat(trial.buildReport().violations()).isEmpty();
        assertThat(trial.buildReport().completeFraction()).isEqualTo(0.83);
        trial.setOutcomes(17, 17.2, Kind.INCOMPLETE);
        assertViolation("expected at least 99.9%");
    }

    @ParameterizedTest
    @EnumSource(names = {"LATE", "TIMED_OUT", "REFUSED"})
    void lateOutcomesFailUnderOverloadUnlessAnOutageExplainsThem(Kind kind) {
        trial.setOutcomes(90, 100, Kind.REFUSED);
        trial.setOutcomes(95, 95.095, kind, 500);
        assertViolation("requests under overload were neither answered nor refused within the deadline");
        trial.outages.add(new Interval("pause root", 95, 96));
        assertThat(trial.buildReport().violations()).isEmpty();
    }

    @Test
    void excessBytesFailUnlessAFaultExplainsThem() {
        trial.leafIntervals.add(new LeafInterval("p0-1", "p0", false, 40, 41, FIFTH_OF_LEAF_BYTES, 0, 0));
        assertViolation("leaf p0-1 received 1.2");
        trial.faults.add(new Interval("slow", 38, 39));
        assertThat(trial.buildReport().violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"p0-1, 11, true", "p0-1, 9, false", "p0-0, 11, false"})
    void steadyStateResumes30SecondsAfterTheLeafChangesVersion(String canaryLeaf, double time, boolean passed) {
        trial.leafIntervals.add(new LeafInterval("p0-1", "p0", false, 40, 41, FIFTH_OF_LEAF_BYTES, 0, 0));
        trial.steps.add(createStep(canaryLeaf, time, false));
        assertThat(trial.buildReport().passed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({"p0-1, 11, true", "p0-1, 8, false", "p0-0, 11, false"})
    void steadyStateResumes30SecondsAfterTheLeafMoves(String movedLeaf, double time, boolean passed) {
        trial.leafIntervals.add(new LeafInterval("p0-1", "p0", false, 40, 41, FIFTH_OF_LEAF_BYTES, 0, 0));
        trial.leafIntervals.add(new LeafInterval(movedLeaf, "p0", true, time, time + 1, 0, 0, 0));
        assertThat(trial.buildReport().passed()).isEqualTo(passed);
    }

    @Test
    void failedFetchBesideARevisionFailsWithoutResidentFrames() {
        trial.counters.put("trimfan_root_replies_total", 100.0);
        trial.tally.unscoredReasons().put(Tally.RESIDENT_FETCH_FAILED, 2L);
        assertViolation("2 x FETCH_FAILED");

        trial.counters.put("trimfan_root_resident_replies_total", 1.0);
        assertThat(trial.buildReport().violations()).isEmpty();
    }

    @Test
    void overstatedRequiredBytesDoNotHideExcessBytes() {
        trial.leafIntervals.add(
                new LeafInterval("p0-1", "p0", false, 40, 41, 2 * FIFTH_OF_LEAF_BYTES, 2 * FIFTH_OF_LEAF_BYTES, 0));
        assertViolation("received 1.200 times");
    }

    @Test
    void requestsThatTheClientRepeatedCountAsExcessBytes() {
        // To a leaf, a hedge through another root is a new request with required bytes of its own.
        for (String leafId : List.of("p0-0", "p0-1")) {
            trial.leafIntervals.add(
                    new LeafInterval(leafId, "p0", false, 40, 41, FIFTH_OF_LEAF_BYTES, FIFTH_OF_LEAF_BYTES, 0));
        }
        assertViolation("received 1.2");
    }

    @Test
    void requestsThatTheClientRepeatedDuringTheWarmUpAreNotSteadyState() {
        trial.leafIntervals.add(
                new LeafInterval("p0-1", "p0", false, -5, -1, 2 * FIFTH_OF_LEAF_BYTES, 2 * FIFTH_OF_LEAF_BYTES, 0));

        assertThat(trial.buildReport().bytes().worstLeafRatio()).isEqualTo(1);
    }

    @Test
    void worstWindowSlidesBySecondsAndLeavesOutOverload() {
        trial.setOutcomes(15, 15.045, Kind.LATE);
        trial.setOutcomes(24, 24.025, Kind.LATE);
        trial.setOutcomes(90, 100, Kind.REFUSED);
        assertThat(trial.buildReport().worstWindow()).isEqualTo(new Report.Window(15, 0.992));
    }

    @Test
    void scoresThatALeafDidNotCountFail() {
        trial.tally.scoreCountByLeaf().merge("p0-1", 1L, Long::sum);
        assertViolation("more scores from [p0-1]");
    }

    @Test
    void rollbackOfMoreThan30SecondsFails() {
        trial.steps.add(createStep("p0-0", 5, true));
        trial.tally.secondsByRollback().put("step", 30.5);
        assertViolation("took 30.5 s");
    }

    @ParameterizedTest
    @EnumSource
    void oneWrongAnswerFails(Violation violation) {
        trial.tally.violations().put(violation, 1L);
        assertViolation(violation.name());
        assertThat(trial.buildReport().countWrongAnswers()).isOne();
    }

    @Test
    void pageEscapesTextAndHasNoExternalAssets() {
        trial.faults.add(new Interval("<script>alert(1)</script>", 1, 2));
        assertThat(HtmlReport.renderPage(trial.buildReport()))
                .contains("&lt;script&gt;", "<polyline")
                .doesNotContain("<script", "http", "NaN");
    }

    private void assertViolation(String expectedText) {
        Report report = trial.buildReport();
        assertThat(report.passed()).isFalse();
        assertThat(report.violations()).singleElement().asString().contains(expectedText);
    }

    private static RolloutStep createStep(String canaryLeaf, double time, boolean rollback) {
        ChangeRequest request = ChangeRequest.of("test", "");
        Deployment deployment = Deployment.of("model-0", "1", 1, request)
                .startCanary(new Canary("2", 50, List.of(canaryLeaf)), request);
        return new RolloutStep(deployment, rollback, time, new Interval("step", time, time));
    }
}
