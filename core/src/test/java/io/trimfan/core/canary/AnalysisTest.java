package io.trimfan.core.canary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.Json;
import io.trimfan.core.canary.Sample.Sum;
import io.trimfan.core.canary.StepPolicy.Decision;
import io.trimfan.core.deployment.Canary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleFunction;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalysisTest {
    private static final Canary CANARY = Canary.selectUsers("2", 50, Canary.Mode.USERS);
    private static final Analysis EMPTY = Analysis.of(CanaryReport.merge("click", CANARY, List.of()), Map.of());

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void littleTrafficIsInconclusive() {
        assertThat(EMPTY.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
        assertThat(analyze(299, 20, this::addCall).reasons())
                .contains("the canary has had 299 requests, and needs 300 (min_requests)");
        assertThat(analyze(300, 20, this::addCall).verdict()).isEqualTo(Verdict.PASS);
        assertThat(analyze(1000, 4, this::addCall).reasons())
                .contains("the canary has had requests from too few users");
    }

    @Test
    void slowTailFailsUnlessThresholdAllowsIt() {
        CanaryReport report = createReport(2000, 20, sample -> addCall(sample, random.nextInt(10) == 0 ? 80 : 5, 0));
        assertThat(Analysis.of(report, Map.of()).reasons())
                .singleElement()
                .asString()
                .startsWith("latency_p99_ms is 81 ");
        assertThat(Analysis.of(report, Map.of("max_latency_ratio", 20.0)).verdict())
                .isEqualTo(Verdict.PASS);
    }

    @Test
    void scoresMayShiftWithinLimit() {
        assertThat(analyze(2000, 20, sample -> addCall(sample, 5, 0.1)).verdict())
                .isEqualTo(Verdict.PASS);
        assertThat(analyze(2000, 20, sample -> addCall(sample, 5, 0.5)).verdict())
                .isEqualTo(Verdict.FAIL);
    }

    @ParameterizedTest
    @CsvSource({
        "0.5, 0.005, 0.01, FAIL",
        "0.5, 0.005, 0.0005, PASS",
        "-1000, 0.1, 0.05, FAIL",
        "1e-12, 1e-12, 1e-12, FAIL",
        "1e12, 1e12, 1e12, FAIL",
        "0.51, 0.005, -0.01, FAIL",
        "0.5, 0, 0, PASS",
        "0.5, 0, -3e-7, PASS",
        "-7, 0, 5e-6, PASS",
        "7, 0, 1e-4, FAIL",
        "0.5, 0, 0.001, FAIL"
    })
    void scoreDistanceIsMeasuredWithinOneBin(double minScore, double range, double shift, Verdict expected) {
        CanaryReport report = createScoreReport(
                () -> minScore + range * random.nextDouble(), () -> minScore + shift + range * random.nextDouble());
        assertThat(analyzeThroughJson(report, Map.of()).verdict()).isEqualTo(expected);
    }

    @Test
    void shiftWithinOneBinIsFoundAmongWidelySpreadScores() {
        DoubleFunction<DoubleSupplier> mixture = peak -> () -> random.nextBoolean() ? peak : random.nextDouble(-9, 9);
        assertThat(analyzeThroughJson(createScoreReport(mixture.apply(0.501), mixture.apply(0.502)), Map.of())
                        .verdict())
                .isEqualTo(Verdict.FAIL);
        assertThat(analyzeThroughJson(
                                createScoreReport(mixture.apply(0.501), mixture.apply(0.501)),
                                Map.of("max_score_distance", 0.05))
                        .verdict())
                .isEqualTo(Verdict.PASS);
    }

    @Test
    void reportWithoutExactScoresPassesOnlyIfNoBinCanHideDistance() {
        CanaryReport narrow = createScoreReport(() -> 0.501, () -> 0.502).withoutExactScores();
        CanaryReport wide =
                createScoreReport(random::nextDouble, random::nextDouble).withoutExactScores();

        assertThat(Json.toBytes(narrow)).asString(UTF_8).doesNotContain("exact_scores");
        assertThat(analyzeThroughJson(narrow, Map.of()).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
        assertThat(analyzeThroughJson(wide, Map.of()).verdict()).isEqualTo(Verdict.PASS);
    }

    @Test
    void canaryThatScoresNothingForFewUsersIsRolledBack() {
        StepPolicy policy = new StepPolicy(Duration.ofSeconds(10), Duration.ofSeconds(60), 300);
        Consumer<Sample> unscoredCall = sample -> {
            addCall(sample);
            sample.addToSum(Sum.UNSCORED_CANDIDATES, 1);
        };
        assertThat(policy.decideStep(EMPTY, analyze(30, 2, unscoredCall), Duration.ofSeconds(10), false))
                .isEqualTo(Decision.ROLL_BACK);
        assertThat(policy.decideStep(EMPTY, analyze(1, 1, unscoredCall), Duration.ofSeconds(59), false))
                .isEqualTo(Decision.WAIT);
        assertThat(policy.decideStep(EMPTY, analyze(1, 1, unscoredCall), Duration.ofSeconds(60), false))
                .isEqualTo(Decision.ROLL_BACK);
    }

    @Test
    void canaryWithoutStableTrafficFailsOnlyIfItScoresNothing() {
        CanaryReport report = createReport(0, 1, this::addCall);
        Sample canary = report.buckets().getFirst().canary();
        Stream.of(Sum.REQUESTS, Sum.CANDIDATES).forEach(sum -> canary.addToSum(sum, 1000));
        assertThat(Analysis.of(report, Map.of()).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
        canary.addToSum(Sum.UNSCORED_CANDIDATES, 1000);
        assertThat(Analysis.of(report, Map.of()).verdict()).isEqualTo(Verdict.FAIL);
    }

    @Test
    void oneCallWithoutScoresIsNoticedUnlessStableVersionHasNoneEither() {
        assertThat(EMPTY.hasScoredNothing()).isFalse();
        for (Sum loss : List.of(Sum.UNSCORED_CANDIDATES, Sum.FAILED_CALLS)) {
            CanaryReport report = createReport(1, 1, this::addCall);
            assertThat(Analysis.of(report, Map.of()).hasScoredNothing()).isFalse();
            report.buckets().getFirst().canary().addToSum(loss, 1);
            assertThat(Analysis.of(report, Map.of()).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
            assertThat(Analysis.of(report, Map.of()).hasScoredNothing()).isTrue();
            report.buckets().getFirst().stable().addToSum(loss, 1);
            assertThat(Analysis.of(report, Map.of()).hasScoredNothing()).isFalse();
        }
    }

    @Test
    void stepNeedsItsOwnRequestsAndLastStepNeedsPass() {
        StepPolicy policy = new StepPolicy(Duration.ofSeconds(10), Duration.ofSeconds(60), 300);
        Analysis passed = analyze(300, 20, this::addCall);
        Analysis fewUsers = analyze(300, 2, this::addCall);

        assertThat(policy.decideStep(EMPTY, passed, Duration.ofSeconds(9), true))
                .isEqualTo(Decision.WAIT);
        assertThat(policy.decideStep(EMPTY, passed, Duration.ofSeconds(10), true))
                .isEqualTo(Decision.ADVANCE);
        assertThat(policy.decideStep(passed, passed, Duration.ofSeconds(59), true))
                .isEqualTo(Decision.WAIT);
        assertThat(policy.decideStep(EMPTY, fewUsers, Duration.ofSeconds(10), false))
                .isEqualTo(Decision.ADVANCE);
        assertThat(policy.decideStep(EMPTY, passed.addObjection("a leaf is loading"), Duration.ofSeconds(10), false))
                .isEqualTo(Decision.WAIT);
        assertThat(policy.decideStep(EMPTY, fewUsers, Duration.ofSeconds(60), true))
                .isEqualTo(Decision.STOP);
        assertThat(policy.decideStep(
                        EMPTY, analyze(300, 2, sample -> addCall(sample, 80, 0)), Duration.ofSeconds(10), false))
                .isEqualTo(Decision.WAIT);
    }

    private Analysis analyze(int requestCount, int bucketCount, Consumer<Sample> canaryCall) {
        return Analysis.of(createReport(requestCount, bucketCount, canaryCall), Map.of());
    }

    private CanaryReport createReport(int requestCount, int bucketCount, Consumer<Sample> canaryCall) {
        CanaryReport report = CanaryReport.merge("click", CANARY, List.of());
        for (int index = 0; index < requestCount; index++) {
            addCall(report.buckets().get(index % bucketCount).stable());
            canaryCall.accept(report.buckets().get(index % bucketCount).canary());
        }
        return report;
    }

    private CanaryReport createScoreReport(DoubleSupplier stableScores, DoubleSupplier canaryScores) {
        CanaryReport report = CanaryReport.merge("click", CANARY, List.of());
        for (int index = 0; index < 10_000; index++) {
            Samples bucket = report.buckets().get(index % CanaryReport.BUCKET_COUNT);
            addScoredCall(bucket.stable(), 5, stableScores.getAsDouble());
            addScoredCall(bucket.canary(), 5, canaryScores.getAsDouble());
        }
        return report;
    }

    private static Analysis analyzeThroughJson(CanaryReport report, Map<String, Double> thresholds) {
        CanaryReport parsed = Json.parse(Json.toBytes(report), CanaryReport.class, "report");
        return Analysis.of(CanaryReport.merge("click", CANARY, List.of(parsed)), thresholds);
    }

    private void addCall(Sample sample) {
        addCall(sample, 5, 0);
    }

    private void addCall(Sample sample, float latencyMs, double scoreShift) {
        addScoredCall(sample, latencyMs, random.nextDouble() + scoreShift);
    }

    private static void addScoredCall(Sample sample, float latencyMs, double score) {
        Stream.of(Sum.REQUESTS, Sum.CALLS, Sum.CANDIDATES).forEach(sum -> sample.addToSum(sum, 1));
        sample.latencyMs().addValue(latencyMs);
        sample.addScore((float) score);
    }
}
