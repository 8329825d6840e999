package io.trimfan.bench.report;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Joiner;
import com.google.errorprone.annotations.FormatMethod;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.host.Host;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The few lines of a report that a terminal shows. The violations are left to the caller, as errors. */
public final class ReportSummary {
    private static final int MAX_LISTED_NODES = 5;
    private static final int MAX_LISTED_STRAGGLERS = 3;

    private ReportSummary() {}

    public static String formatReport(Report report) {
        StringBuilder text = new StringBuilder();
        TimeTables.createTables(report.timeProfile(), MAX_LISTED_STRAGGLERS)
                .forEach(table -> text.append(table.formatText()));
        return text.append(formatFigures(report)).toString();
    }

    /** Like {@link #formatReport}, without the tables of where the time went. */
    public static String formatFigures(Report report) {
        StringBuilder text = new StringBuilder();
        describeFigures(report).forEach((label, value) -> text.append(formatText("%-13s %s%n", label, value)));

        return text.append(report.passed() ? "PASSED" : "FAILED").toString();
    }

    /** Returns a line of text per label. */
    static Map<String, String> describeFigures(Report report) {
        Map<String, String> lines = new LinkedHashMap<>();
        lines.put("workload", formatText("%s, on %s", report.workload(), report.featureStore()));
        Report.Setup setup = report.setup();
        lines.put("started", setup.startTime().toString());
        lines.put(
                "topology",
                formatText(
                        "roots %d, partitions %d, leaves %d",
                        setup.rootCount(), setup.partitionCount(), setup.leafCount()));
        if (report.startupSeconds() != null) {
            lines.put("start-up", describeStartup(report.startupSeconds()));
        }
        lines.put("deadline", setup.deadlineMs() + " ms");
        String floor = report.floorCompleteFraction() == report.completeFraction()
                ? ""
                : formatText(" (%.3f%% outside overload and outages)", report.floorCompleteFraction() * 100);
        lines.put(
                "requests",
                formatText(
                        "%,d: %.3f%% complete%s, %,d late, %,d refused, %,d failed",
                        report.requestCount(),
                        report.completeFraction() * 100,
                        floor,
                        report.lateResponseCount(),
                        report.refusedCount(),
                        report.failedCount()));
        Report.HealthyDrivers healthy = report.healthyDrivers();
        if (healthy != null && healthy.driverCount() < report.drivers().size()) {
            lines.put(
                    "healthy only",
                    formatText(
                            "%,d: %.3f%% complete, from the %d of %d drivers with under 10%% stolen",
                            healthy.requestCount(),
                            healthy.completeFraction() * 100,
                            healthy.driverCount(),
                            report.drivers().size()));
        }
        Report.Window window = report.worstWindow();
        lines.put(
                "worst 10 s",
                formatText("%.3f%% complete, from second %d", window.completeFraction() * 100, window.startSecond()));
        lines.put(
                "checked",
                formatText(
                        "%,d scores: %,d wrong, %,d silent partial responses, %,d stale rows",
                        report.checkedScoreCount(),
                        report.wrongScoreCount(),
                        report.silentPartialCount(),
                        report.staleRowCount()));
        lines.put(
                "oldest row",
                formatText(
                        "superseded %.2f s before its request; %.2f s without faults and overload",
                        report.rowAgeSecondsMax(), report.steadyRowAgeSecondsMax()));
        Report.Latency latency = report.latencyMs();
        lines.put(
                "latency",
                formatText(
                        "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms; worst second's p99 %.1f ms",
                        latency.p50(), latency.p99(), latency.p999(), latency.max(), report.worstSecondP99Ms()));
        Report.Latency sendDelay = report.sendDelayMs();
        lines.put(
                "driver delay",
                formatText(
                        "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms, which the latency includes",
                        sendDelay.p50(), sendDelay.p99(), sendDelay.p999(), sendDelay.max()));
        Report.ByteCounts bytes = report.bytes();
        lines.put(
                "bytes/request",
                formatText(
                        "%s sent (%s in the worst second), %s required, %s untrimmed; %s",
                        formatBytes(bytes.sentPerRequest()),
                        formatBytes(bytes.worstSecondSentPerRequest()),
                        formatBytes(bytes.requiredPerRequest()),
                        formatBytes(bytes.unionPerRequest()),
                        bytes.steadyLeafCount() == 0
                                ? "no leaf had a steady state with 1 kB per request"
                                : formatText("worst leaf %.3fx", bytes.worstLeafRatio())));
        if (bytes.loaded() > 0) {
            lines.put(
                    "table loads",
                    formatText(
                            "%s, %s of them during the traffic",
                            formatBytes(bytes.loaded()), formatBytes(bytes.loadedDuringTraffic())));
        }
        if (report.residentReplyFraction() != null) {
            lines.put(
                    "resident rows",
                    formatText(
                            "%.2f%% of the leaves' replies; %,d rejected as ROWS_UNAVAILABLE, %,d requests restarted for values",
                            report.residentReplyFraction() * 100,
                            report.rowsUnavailableCount(),
                            report.rootCounters().getOrDefault("value_restarts", 0L)));
        }
        if (report.storeRowsPerCandidate() != null) {
            lines.put("store", formatText("%.4f rows read per candidate", report.storeRowsPerCandidate()));
        }
        lines.put(
                "CPU/request",
                report.cpuMsPerRequest().entrySet().stream()
                        .map(cpu -> formatText("%s %.2f ms", cpu.getKey().replace('_', ' '), cpu.getValue()))
                        .collect(joining(", ")));
        lines.put("CPU/frame", formatText("leaf %.0f us", report.timeProfile().leafMicrosPerFrame()));
        if (!report.timeProfile().roles().isEmpty()) {
            lines.put(
                    "machine CPU",
                    formatText(
                            "%.1f ms per request, without the drivers",
                            report.timeProfile().roles().stream()
                                    .filter(role -> !role.name().equals(Host.DRIVER_ROLE))
                                    .mapToDouble(MachineTime::machineCpuMs)
                                    .sum()));
        }
        lines.put(
                "retries",
                formatText(
                        "%,d hedges, %,d failovers, %,d signature rejections",
                        report.rootCounters().getOrDefault("hedges", 0L),
                        report.rootCounters().getOrDefault("failovers", 0L),
                        report.signatureRejectionCount()));
        lines.put(
                "client",
                formatText(
                        "%,d hedges, %,d retries, %,d denied by the budget (with the warm-up)",
                        report.clientCounters().getOrDefault("hedges", 0L),
                        report.clientCounters().getOrDefault("retries", 0L),
                        report.clientCounters().getOrDefault("denied", 0L)));
        if (!report.missingReasons().isEmpty()) {
            lines.put(
                    "missing",
                    Joiner.on(", ").withKeyValueSeparator(' ').join(report.missingReasons()) + " (with the warm-up)");
        }
        if (!report.steals().isEmpty()) {
            double stolenSeconds = report.steals().stream()
                    .mapToDouble(period -> period.meanFraction() * (period.endSecond() - period.startSecond()))
                    .sum();
            lines.put(
                    "stolen",
                    formatText(
                            "%.1f%% of the time of the events' roles", 100 * stolenSeconds / setup.durationSeconds()));
        }
        lines.putAll(describeCauses(report));
        lines.putAll(describeRollouts(report.rollouts()));
        if (report.rollbackSecondsMax() > 0) {
            lines.put("rollback", formatText("%.2f s at most", report.rollbackSecondsMax()));
        }
        lines.putAll(ResourceTrend.describeTrends(
                report.resources(), report.timeline().size()));
        return lines;
    }

    private static String describeStartup(Startup startup) {
        Startup.Spread publishers = startup.publishersReady();
        Startup.Spread leaves = startup.leavesReady();
        return formatText(
                "store ready at %.1f s, loaded %.1f; %sleaves %.1f (half %.1f, 90%% %.1f); roots %.1f",
                startup.storeReady(),
                startup.storeLoaded(),
                publishers == null ? "" : formatText("publishers %.1f; ", publishers.last()),
                leaves.last(),
                leaves.half(),
                leaves.p90(),
                startup.rootsReady().last());
    }

    private static Map<String, String> describeRollouts(List<Report.Rollout> rollouts) {
        Map<String, String> rows = new LinkedHashMap<>();
        DoubleSummaryStatistics scoring = summarizeSeconds(rollouts, Report.Rollout::scoringSeconds);
        if (scoring.getCount() > 0) {
            rows.put(
                    "canaries",
                    formatText("%d scored for %.1f to %.1f s", scoring.getCount(), scoring.getMin(), scoring.getMax()));
        }
        DoubleSummaryStatistics convergence = summarizeSeconds(rollouts, Report.Rollout::convergenceSeconds);
        if (convergence.getCount() > 0) {
            rows.put(
                    "rollouts",
                    formatText(
                            "%d of %d converged, in %.1f s at most",
                            convergence.getCount(), rollouts.size(), convergence.getMax()));
        }
        return rows;
    }

    private static DoubleSummaryStatistics summarizeSeconds(
            List<Report.Rollout> rollouts, Function<Report.Rollout, @Nullable Double> figure) {
        return rollouts.stream()
                .flatMap(rollout -> Stream.ofNullable(figure.apply(rollout)))
                .mapToDouble(Double::doubleValue)
                .summaryStatistics();
    }

    /** Returns one row of the table per cause that occurred, the most frequent first. */
    private static Map<String, String> describeCauses(Report report) {
        Map<String, String> rows = new LinkedHashMap<>();
        sortByCount(report.incompleteCauses())
                .forEach(cause -> rows.put(
                        "cause " + (rows.size() + 1),
                        formatText(
                                "%-16s %,8d %8.3f%%",
                                cause.getKey(), cause.getValue(), 100.0 * cause.getValue() / report.requestCount())));
        if (!report.slowLeaves().isEmpty()) {
            rows.put("slow leaves", formatLargest(report.slowLeaves()));
        }
        if (!rows.isEmpty() && report.drivers().size() > 1) {
            rows.put(
                    "by driver",
                    formatLargest(report.drivers().stream()
                            .collect(toMap(Tally.DriverCounts::name, Tally.DriverCounts::incompleteCount, Long::sum))));
        }
        return rows;
    }

    private static String formatLargest(Map<String, Long> countByNode) {
        return sortByCount(countByNode)
                .limit(MAX_LISTED_NODES)
                .map(node -> node.getKey() + " " + node.getValue())
                .collect(joining(", "));
    }

    private static Stream<Map.Entry<String, Long>> sortByCount(Map<String, Long> counts) {
        return counts.entrySet().stream()
                .filter(count -> count.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    }

    private static String formatBytes(long byteCount) {
        return byteCount < 1_000_000 ? formatText("%.1f kB", byteCount / 1e3) : formatText("%.2f MB", byteCount / 1e6);
    }

    @FormatMethod
    static String formatText(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
