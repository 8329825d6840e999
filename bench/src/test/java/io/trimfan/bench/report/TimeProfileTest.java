package io.trimfan.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.check.Outcome;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.driver.Cause;
import io.trimfan.bench.driver.StageTimes;
import io.trimfan.bench.host.HostUsage;
import io.trimfan.bench.monitor.Measurements;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeProfileTest {
    // 20 requests per second.
    private final TrialFixture trial = new TrialFixture(TestWorkloads.SMALL);

    @Test
    void namesTheDriverWhoseRequestsWereLate() {
        for (String driver : List.of("driver0", "driver1")) {
            boolean isSlow = driver.equals("driver1");
            float millis = isSlow ? 500 : 1;
            Tally own = Tally.createEmpty();
            own.stages().addRequest(millis, new StageTimes(Map.of(Cause.ROOT_TO_CLIENT, millis), "p0-0", "root0:8080"));
            own.causes().put("root_to_client", isSlow ? 1L : 0L);
            own.outcomes().add(new Outcome(0, 0, millis, isSlow ? Outcome.Kind.LATE : Outcome.Kind.COMPLETE, 0, 0));
            trial.hosts.add(
                    new HostUsage(driver, "driver", 1, 10, 1, 1, 0, isSlow ? 2 : 0, 6, 0, 1, Map.of(), Map.of(), null));
            own.setDriver(driver);
            trial.tally.addAll(own);
        }

        assertThat(ReportSummary.formatReport(trial.buildReport()))
                .containsPattern("driver driver1 +100% +50%")
                .containsPattern("by driver +driver1 1\\R")
                .containsPattern("healthy only +1: 100.000% complete, from the 1 of 2 drivers")
                .doesNotContain("driver0");
    }

    @Test
    void namesTheSlowStageLeafAndMachine() {
        for (int index = 0; index < 1000; index++) {
            boolean isSlow = index < 10;
            float leafMillis = isSlow ? 90 : 4;
            trial.tally
                    .stages()
                    .addRequest(
                            leafMillis + 2,
                            new StageTimes(
                                    Map.of(Cause.FETCH, 2f, Cause.LEAF, leafMillis),
                                    isSlow ? "p0-1" : "p0-0",
                                    "root0:8080"));
        }
        trial.loadByLeaf.put("p0-0", new Measurements.LeafLoad("p0", 1000, 0.1));
        trial.loadByLeaf.put("p0-1", new Measurements.LeafLoad("p0", 1000, 0.5));
        trial.hosts.add(new HostUsage(
                "leaf0", "leaf", 4, 10, 4, 2, 0, 0, 34, 0, 1, Map.of("leaf", 5.0), Map.of("p0-0", 7.0), null));
        trial.hosts.add(new HostUsage(
                "leaf1", "leaf", 4, 20, 8, 4, 0, 40, 28, 0.6, 1, Map.of("leaf", 10.0), Map.of("p0-1", 9.0), null));

        Report report = trial.buildReport();

        TimeProfile profile = report.timeProfile();
        assertThat(profile.phases())
                .containsExactly(new Phase("leaf ready", 7, 9, 9, Map.of("p0-1@leaf1", 9.0, "p0-0@leaf0", 7.0)));
        assertThat(profile.roles())
                .containsExactly(new MachineTime("leaf", 2, 8, 0.1, 0.05, 0, 0.25, 0.6, 0.6, 0.65, 1, 60, 50));
        assertThat(profile.leafMicrosPerFrame()).isEqualTo(300);
        assertThat(profile.stagesMs()).extractingByKey("leaf").satisfies(stage -> {
            assertThat(stage.p50()).isCloseTo(4, within(0.1));
            assertThat(stage.slowestMean()).isEqualTo(90);
        });
        assertThat(ReportSummary.formatReport(report))
                .containsPattern("partition p0 +100% +100% +300\\R")
                .containsPattern("leaf p0-1 +100% +1% +500 +leaf1 +65% +50% +60%\\R")
                .contains("60.0 ms per request");
        assertThat(HtmlReport.renderPage(report)).contains("<td>leaf p0-1</td>");
    }
}
