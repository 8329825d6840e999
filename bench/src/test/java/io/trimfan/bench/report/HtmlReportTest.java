package io.trimfan.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.check.Outcome;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.testing.Browser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a report in a browser, and leaves a screenshot in target/report.png. */
class HtmlReportTest {
    private static final Workload WORKLOAD = TestWorkloads.SMALL.withSchedule(
            TestWorkloads.SMALL.traffic().withPhases(0, List.of(new Traffic.Phase(20, 100, false))), List.of());

    @Test
    void pageStatesTheSetupLabelsEventsAndPlotsNoLatencyWithoutAnswers(@TempDir Path directory) throws IOException {
        TrialFixture trial = new TrialFixture(WORKLOAD);
        trial.setOutcomes(5, 8, Outcome.Kind.FAILED);
        trial.setOutcomes(8, 9, Outcome.Kind.LATE);
        trial.setOutcomes(9, 10, Outcome.Kind.REFUSED);
        trial.faults.addAll(List.of(new Interval("kill r0", 5, 8), new Interval("pause <b>p0-1", 18, 19.5)));
        Path file = Files.writeString(directory.resolve("report.html"), HtmlReport.renderPage(trial.buildReport()));

        try (Browser browser = new Browser(directory.resolve("profile"))) {
            Browser.Page page = browser.openPage(file.toUri());
            page.waitForText(
                    ".events text",
                    text -> text.isEqualTo("1. kill r0, 5.0 to 8.0 s\n2. pause <b>p0-1, 18.0 to 19.5 s"));
            page.saveScreenshot(Path.of("target/report.png"));

            assertThat(page.readText("table"))
                    .contains(
                            "started\t1970-01-01T00:00:00Z",
                            "deadline\t%d ms".formatted(WORKLOAD.traffic().deadlineMillis()),
                            "topology\troots 1, partitions %d, leaves 2".formatted(WORKLOAD.partitionCount()));
            assertThat(page.readText("figure:first-of-type")).contains("deadline");
            assertThat(page.evaluateScript("""
                            [...document.querySelectorAll("figure:first-of-type polyline")]
                                .map(line => new Set([...line.points].map(point => point.x)).size)"""))
                    .as("seconds in each segment of p50 and p99")
                    .hasToString("[5,1,10,5,1,10]");
        }
    }
}
