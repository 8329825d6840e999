package io.trimfan.bench.report;

import static io.trimfan.bench.report.ReportSummary.formatText;
import static io.trimfan.bench.report.SvgChart.escapeText;
import static java.util.stream.Collectors.joining;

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
            .figures { margin: 1.5em 0 }
            .figures th { white-space: normal }
            figure { margin: 1.5em 0 }
            figcaption span { margin-left: 1.2em; border-bottom: 3px solid }
            svg text { font-size: 11px; fill: currentColor }
            polyline { fill: none; stroke-width: 1.5; stroke-linejoin: round; stroke-linecap: round }
            .dot { stroke-width: 6 }
            .limit { stroke: currentColor; stroke-dasharray: 6 4 }
            .events rect { fill: #8886 }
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
        return String.join(
                "\n",
                "<!doctype html><html lang='en'><meta charset='utf-8'>",
                "<meta name='viewport' content='width=device-width'>",
                formatText("<title>trimfan bench: %s</title><style>%s</style>", name, STYLE),
                formatText("<h1>%s: <span class='%s'>%s</span></h1>", name, verdict, verdict),
                "<ul class='FAILED'>" + renderItems(report.violations()) + "</ul>",
                renderTable(ReportSummary.describeFigures(report)),
                renderCharts(report, List.of(createLatencyChart(report))),
                EventChart.renderFigure(getDurationSeconds(report), report.events()),
                renderCharts(report, createTrafficCharts(report.timeline())),
                "<h2>Where the time goes</h2>",
                TimeTables.createTables(report.timeProfile(), Integer.MAX_VALUE).stream()
                        .map(TextTable::renderHtml)
                        .collect(joining()),
                "<h2>Stages in the roots</h2>" + renderTable(stages),
                "<h2>Resources, summed by role</h2>",
                renderCharts(
                        report,
                        List.of(
                                createResourceChart("Resident memory, MB", report, ResourceSample::residentMegabytes),
                                createResourceChart("Threads", report, ResourceSample::threadCount),
                                createResourceChart("File descriptors", report, ResourceSample::fileDescriptorCount))));
    }

    private static SvgChart createLatencyChart(Report report) {
        return new SvgChart("Latency, ms; no line where no call was answered")
                .setLimit("deadline", report.setup().deadlineMs())
                .addSeries(
                        "p50",
                        report.timeline(),
                        HtmlReport::getMidpoint,
                        second -> second.timedCount() == 0 ? Double.NaN : second.p50Ms())
                .addSeries(
                        "p99",
                        report.timeline(),
                        HtmlReport::getMidpoint,
                        second -> second.timedCount() == 0 ? Double.NaN : second.p99Ms());
    }

    private static List<SvgChart> createTrafficCharts(List<Second> timeline) {
        return List.of(
                new SvgChart("Requests per second")
                        .addSeries("sent", timeline, HtmlReport::getMidpoint, Second::requestCount)
                        .addSeries("refused", timeline, HtmlReport::getMidpoint, Second::refusedCount)
                        .addSeries("complete", timeline, HtmlReport::getMidpoint, Second::completeCount),
                new SvgChart("Incomplete requests per second")
                        .addSeries(
                                "partial, late or failed",
                                timeline,
                                HtmlReport::getMidpoint,
                                second -> second.requestCount() - second.completeCount() - second.refusedCount()),
                new SvgChart("Bytes to leaves, MB per second")
                        .addSeries(
                                "required by the partitions that answered",
                                timeline,
                                HtmlReport::getMidpoint,
                                second -> second.requiredBytes() / 1e6)
                        .addSeries("sent", timeline, HtmlReport::getMidpoint, second -> second.sentBytes() / 1e6));
    }

    private static SvgChart createResourceChart(String title, Report report, ToDoubleFunction<ResourceSample> value) {
        SvgChart chart = new SvgChart(title);
        Multimaps.asMap(Multimaps.index(report.resources(), ResourceSample::role))
                .forEach((role, samples) -> chart.addSeries(role, samples, ResourceSample::second, value));
        return chart;
    }

    private static String renderCharts(Report report, List<SvgChart> charts) {
        return charts.stream()
                .map(chart -> chart.renderFigure(getDurationSeconds(report), report.events()))
                .collect(joining());
    }

    private static double getMidpoint(Second second) {
        return second.second() + 0.5;
    }

    private static int getDurationSeconds(Report report) {
        return Math.max(1, report.timeline().size());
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
