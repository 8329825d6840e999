package io.trimfan.core.canary;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.canary.Sample.Sum;
import io.trimfan.core.canary.StepPolicy.Decision;
import io.trimfan.core.deployment.Canary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

    private void addCall(Sample sample) {
        addCall(sample, 5, 0);
    }

    private void addCall(Sample sample, float latencyMs, double scoreShift) {
        Stream.of(Sum.REQUESTS, Sum.CALLS, Sum.CANDIDATES).forEach(sum -> sample.addToSum(sum, 1));
        sample.latencyMs().addValue(latencyMs);
        sample.scores().addValue((float) (random.nextDouble() + scoreShift));
    }
}
