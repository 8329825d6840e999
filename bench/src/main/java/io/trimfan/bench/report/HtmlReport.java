package io.trimfan.bench.report;

import static io.trimfan.bench.report.ReportSummary.formatText;
import static io.trimfan.bench.report.SvgChart.escapeText;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.trimfan.bench.monitor.Measurements.ResourceSample;
import io.trimfan.bench.report.Report.Second;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** A report as one page, without scripts or external assets. */
public final class HtmlReport {
    private static final String STYLE = """
            :root { color-scheme: light dark }
            body { font: 15px/1.5 system-ui, sans-serif; max-width: 960px; margin: 2em auto; padding: 0 1em }
            .PASSED { color: #009e73 }
            .FAILED { color: #d55e00 }
            th { text-align: left; vertical-align: top; padding-right: 1.5em; white-space: nowrap }
            figure { margin: 1.5em 0 }
            figcaption span { margin-left: 1.2em; border-bottom: 3px solid }
            svg text { font-size: 11px; fill: gray }
            polyline { fill: none; stroke-width: 1.5; stroke-linejoin: round }
            .grid { stroke: #8884 }
            .event rect { fill: #8882 }
            .event path { stroke: gray; stroke-dasharray: 2 3 }
            """;

    private HtmlReport() {}

    public static String renderPage(Report report) {
        String name = escapeText(report.workload());
        String verdict = report.passed() ? "PASSED" : "FAILED";
        Map<String, String> stages = Maps.transformValues(
                report.rootStagesMs(),
                stage -> formatText("mean %.2f ms, p50 %.2f ms, p99 %.2f ms", stage.mean(), stage.p50(), stage.p99()));
        List<String> events = Lists.transform(
                report.events(),
                event -> formatText("%.1f to %.1f s: %s", event.startSecond(), event.endSecond(), event.description()));
        return String.join(
                "\n",
                "<!doctype html><html lang='en'><meta charset='utf-8'>",
                "<meta name='viewport' content='width=device-width'>",
                formatText("<title>trimfan bench: %s</title><style>%s</style>", name, STYLE),
                formatText("<h1>%s: <span class='%s'>%s</span></h1>", name, verdict, verdict),
                "<ul class='FAILED'>" + renderItems(report.violations()) + "</ul>",
                renderTable(ReportSummary.describeFigures(report)),
                renderCharts(report, createTrafficCharts(report.timeline())),
                "<h2>Events</h2><ol>" + renderItems(events) + "</ol>",
                "<h2>Stages in the roots</h2>" + renderTable(stages),
                "<h2>Resources, summed by role</h2>",
                renderCharts(
                        report,
                        List.of(
                                createResourceChart("Resident memory, MB", report, ResourceSample::residentMegabytes),
                                createResourceChart("Threads", report, ResourceSample::threadCount),
                                createResourceChart("File descriptors", report, ResourceSample::fileDescriptorCount))));
    }

    private static List<SvgChart> createTrafficCharts(List<Second> timeline) {
        ToDoubleFunction<Second> midpoint = second -> second.second() + 0.5;
        return List.of(
                new SvgChart("Latency, ms")
                        .addSeries("p50", timeline, midpoint, Second::p50Ms)
                        .addSeries("p99", timeline, midpoint, Second::p99Ms),
                new SvgChart("Requests per second")
                        .addSeries("sent", timeline, midpoint, Second::requestCount)
                        .addSeries("refused", timeline, midpoint, Second::refusedCount)
                        .addSeries("complete", timeline, midpoint, Second::completeCount),
                new SvgChart("Incomplete requests per second")
                        .addSeries(
                                "partial, late or failed",
                                timeline,
                                midpoint,
                                second -> second.requestCount() - second.completeCount() - second.refusedCount()),
                new SvgChart("Bytes to leaves, MB per second")
                        .addSeries(
                                "required by the partitions that answered",
                                timeline,
                                midpoint,
                                second -> second.requiredBytes() / 1e6)
                        .addSeries("sent", timeline, midpoint, second -> second.sentBytes() / 1e6));
    }

    private static SvgChart createResourceChart(String title, Report report, ToDoubleFunction<ResourceSample> value) {
        SvgChart chart = new SvgChart(title);
        Multimaps.asMap(Multimaps.index(report.resources(), ResourceSample::role))
                .forEach((role, samples) -> chart.addSeries(role, samples, ResourceSample::second, value));
        return chart;
    }

    private static String renderCharts(Report report, List<SvgChart> charts) {
        int durationSeconds = Math.max(1, report.timeline().size());
        return charts.stream()
                .map(chart -> chart.renderFigure(durationSeconds, report.events()))
                .collect(joining());
    }

    private static String renderItems(List<String> items) {
        return items.stream().map(item -> "<li>" + escapeText(item) + "</li>").collect(joining());
    }

    private static String renderTable(Map<String, String> rows) {
        return rows.entrySet().stream()
                .map(row -> formatText(
                        "<tr><th>%s</th><td>%s</td></tr>", escapeText(row.getKey()), escapeText(row.getValue())))
                .collect(joining("\n", "<table>", "</table>"));
    }
}
