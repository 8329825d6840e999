package io.trimfan.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.check.Outcome;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.check.Violation;
import io.trimfan.bench.report.TrialFixture;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GoodputSearchTest {
    private static final int REQUEST_COUNT = 3000;

    @ParameterizedTest
    @ValueSource(doubles = {7, 20, 333})
    void findsTheCapacityFromAboveAndBelow(double capacity) {
        GoodputSearch.Result result = runSearch((schedule, trial) -> {
            assertThat(schedule.events())
                    .hasSize(2)
                    .allMatch(event -> event.atSeconds() < schedule.traffic().getDurationSeconds());
            if (getRate(schedule) > capacity) {
                trial.setOutcomes(0, 4, Outcome.Kind.LATE);
            }
        });
        assertThat(result.goodput()).isBetween(capacity * 0.94, capacity);
        assertThat(result.report().requestCount()).isGreaterThanOrEqualTo(REQUEST_COUNT);
        assertThat(Json.MAPPER.valueToTree(result).fieldNames()).toIterable().contains("goodput", "request_count");
    }

    @Test
    void rateThatPassesOnlyShortProbesIsNotReported() {
        GoodputSearch.Result result = runSearch((schedule, trial) -> {
            if (getRate(schedule) > 100) {
                trial.setOutcomes(getRate(schedule) > 130 ? 0 : 20, 25, Outcome.Kind.REFUSED);
            }
        });
        assertThat(result.goodput()).isBetween(80.0, 100.0);
    }

    @Test
    void wrongScoreInAProbeEndsTheSearch() {
        GoodputSearch.Result result = runSearch((schedule, trial) -> {
            if (getRate(schedule) > 50) {
                trial.tally.violations().put(Violation.WRONG_SCORE, 1L);
            }
        });
        assertThat(result.goodput()).isZero();
        assertThat(result.report().passed()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"3, 47, 50", "31, 0, 0"})
    void oldRowLimitsTheRateUnlessNoOverloadExcusesIt(double ageSeconds, double minGoodput, double maxGoodput) {
        GoodputSearch.Result result = runSearch((schedule, trial) -> {
            if (getRate(schedule) > 50) {
                trial.tally.violations().put(Violation.STALE_ROW, 1L);
                trial.tally.rowAges().put(Tally.Period.STEADY, ageSeconds);
            }
        });
        assertThat(result.goodput()).isBetween(minGoodput, maxGoodput);
    }

    @Test
    void coldFirstProbeDoesNotCapTheResult() {
        AtomicInteger trialCount = new AtomicInteger();
        GoodputSearch.Result result = runSearch((schedule, trial) -> {
            if (trialCount.incrementAndGet() == 1 || getRate(schedule) > 333) {
                trial.setOutcomes(0, 4, Outcome.Kind.LATE);
            }
        });
        assertThat(result.goodput()).isBetween(333 * 0.94, 333.0);
    }

    @Test
    void trialEndsEarlyOnlyOnceItCannotPass() {
        List<Double> tolerances = new ArrayList<>();
        Trials trials = (schedule, maxIncompleteCount) -> {
            tolerances.add(
                    maxIncompleteCount / (getRate(schedule) * schedule.traffic().getDurationSeconds()));
            TrialFixture trial = new TrialFixture(schedule);
            trial.setOutcomes(0, getRate(schedule) > 1000 ? 4 : 0, Outcome.Kind.LATE);
            return trial.buildReport();
        };
        new GoodputSearch(TestWorkloads.SMALL, 60_000, trials, _ -> {}).findGoodput();
        assertThat(tolerances.removeLast()).isBetween(0.001, 0.0011);
        assertThat(tolerances).isNotEmpty().allMatch(tolerance -> tolerance >= 0.03 && tolerance < 0.05);
    }

    private static GoodputSearch.Result runSearch(BiConsumer<Workload, TrialFixture> cluster) {
        return new GoodputSearch(
                        TestWorkloads.SMALL,
                        REQUEST_COUNT,
                        (schedule, _) -> {
                            TrialFixture trial = new TrialFixture(schedule);
                            cluster.accept(schedule, trial);
                            return trial.buildReport();
                        },
                        _ -> {})
                .findGoodput();
    }

    private static double getRate(Workload schedule) {
        return schedule.traffic().phases().getFirst().requestsPerSecond();
    }
}
