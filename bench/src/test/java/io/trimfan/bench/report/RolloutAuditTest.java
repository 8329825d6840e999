package io.trimfan.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutOutcome;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RolloutAuditTest {
    private static final Workload WORKLOAD = TestWorkloads.SMALL.withSchedule(
            TestWorkloads.SMALL.traffic().withPhases(0, List.of(new Traffic.Phase(60, 100, false))), List.of());
    private static final ChangeRequest REQUEST = ChangeRequest.of("test", "");
    private static final Deployment STABLE = Deployment.of("model-0", "1", 1, REQUEST);

    private final TrialFixture trial = new TrialFixture(WORKLOAD);

    @ParameterizedTest
    @CsvSource({"40, 10", "15, 10", "10, 5", "4, 1"})
    void canaryMustScoreFor10SecondsOrAShareOfAShortSchedule(int scheduledSeconds, int requiredSeconds) {
        int end = 5 + scheduledSeconds;
        addCanary(5, 0);
        addPromotion(end, end + 1.0);
        addResults("2", end - requiredSeconds + 0.2, 60);
        assertThat(trial.buildReport().violations())
                .singleElement()
                .asString()
                .contains("canary scored for", "expected at least %d.0 s".formatted(requiredSeconds));

        addResults("2", end - requiredSeconds, end);
        assertThat(trial.buildReport().violations()).isEmpty();
    }

    @Test
    void canaryThatNeverScoresFails() {
        addCanary(5, 0);
        addResults("1", 0, 60);
        assertThat(trial.buildReport().violations()).singleElement().asString().contains("scored for 0.0 s");
    }

    @Test
    void timeInWhichOnlyTheStableVersionScoresDoesNotCount() {
        addCanary(5, 0);
        addResults("1", 0, 60);
        addResults("2", 6, 8);
        addResults("2", 50, 52);
        Report report = trial.buildReport();
        assertThat(report.violations()).singleElement().asString().contains("scored for 4.0 s");
        assertThat(report.resultsByVersion()).isEqualTo(Map.of("model-0", Map.of("1", 6000L, "2", 400L)));
    }

    @Test
    void backfillAndFaultsShortenTheSchedule() {
        addCanary(40, 6);
        trial.faults.add(new Interval("kill", 50, 54));
        assertThat(trial.buildReport().violations()).singleElement().asString().contains("expected at least 5.0 s");
    }

    @ParameterizedTest
    @CsvSource({"51, , false", "51, 59, true", "56, , true"})
    void promotionMustConvergeUnlessItHasUnder5Seconds(double time, @Nullable Double convergedAt, boolean passed) {
        addPromotion(time, convergedAt);
        assertThat(trial.buildReport().passed()).isEqualTo(passed);
    }

    @Test
    void rollbackMustConvergeBeforeTheNextEvent() {
        addOutcome(new Event.Rollback(10, 0), "rollback", STABLE, 0, null);
        addPromotion(20, 21.0);
        assertThat(trial.buildReport().violations())
                .containsExactly("rollback did not converge within its 10.0 s of the timed traffic");
    }

    private void addCanary(double time, double backfillSeconds) {
        Deployment deployment = STABLE.startCanary(new Canary("2", 50, List.of("p0-0")), REQUEST);
        addOutcome(new Event.Canary(time, 0, 50, 0, 0, false), "canary", deployment, backfillSeconds, null);
    }

    private void addPromotion(double time, @Nullable Double convergedAt) {
        addOutcome(new Event.Promote(time, 0), "promote", Deployment.of("model-0", "2", 2, REQUEST), 0, convergedAt);
    }

    private void addOutcome(
            Event.Rollout event,
            String description,
            Deployment deployment,
            double backfillSeconds,
            @Nullable Double convergedAt) {
        double time = event.atSeconds() + backfillSeconds;
        RolloutStep step = new RolloutStep(
                deployment, event instanceof Event.Rollback, time, new Interval(description, time, time));
        trial.rollouts.add(new RolloutOutcome(event, step, backfillSeconds, convergedAt));
    }

    /** Adds 100 results per second. */
    private void addResults(String version, double start, double end) {
        for (double time = start + 0.005; time < end; time += 0.01) {
            trial.tally.getVersionCounts("model-0", version).addResult(time);
        }
    }
}
