package io.trimfan.bench.report;

import static io.trimfan.bench.report.ReportSummary.formatText;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/** The tables that show a {@link TimeProfile}. */
public final class TimeTables {
    private TimeTables() {}

    /** Lists at most {@code stragglerCount} each of partitions, leaves, roots and drivers. */
    static List<TextTable> createTables(TimeProfile profile, int stragglerCount) {
        return List.of(
                createPhaseTable(profile.phases()),
                createMachineTable(profile.roles()),
                TextTable.of(
                        List.of("stage, ms", "p50", "p99", "mean", "mean of the slowest 1%"),
                        profile.stagesMs().entrySet().stream()
                                .map(stage -> List.of(
                                        stage.getKey(),
                                        formatText("%.2f", stage.getValue().p50()),
                                        formatText("%.2f", stage.getValue().p99()),
                                        formatText("%.2f", stage.getValue().mean()),
                                        formatText("%.2f", stage.getValue().slowestMean())))),
                TextTable.of(
                        List.of(
                                "last",
                                "of the slowest 1%",
                                "of all",
                                "us/frame",
                                "machine",
                                "busy",
                                "stolen",
                                "at worst"),
                        Stream.of(
                                        formatStragglers("partition", profile.lastPartitions(), stragglerCount),
                                        formatStragglers("leaf", profile.lastLeaves(), stragglerCount),
                                        formatStragglers("root", profile.lastRoots(), stragglerCount),
                                        formatStragglers("driver", profile.lastDrivers(), stragglerCount))
                                .flatMap(List::stream)));
    }

    public static TextTable createPhaseTable(List<Phase> phases) {
        return TextTable.of(
                List.of("phase, s", "half", "90%", "last", "the last nodes"),
                phases.stream()
                        .map(phase -> List.of(
                                phase.name(),
                                formatText("%.1f", phase.half()),
                                formatText("%.1f", phase.p90()),
                                formatText("%.1f", phase.last()),
                                phase.lastNodes().entrySet().stream()
                                        .map(node -> formatText("%s %.1f", node.getKey(), node.getValue()))
                                        .collect(joining(", ")))));
    }

    public static TextTable createMachineTable(List<MachineTime> machines) {
        return TextTable.of(
                List.of(
                        "machines",
                        "cores",
                        "computing",
                        "sending",
                        "disk",
                        "stolen",
                        "idle",
                        "busiest",
                        "least free MB",
                        "machine ms/request",
                        "process"),
                machines.stream()
                        .map(time -> List.of(
                                time.machineCount() == 1 ? time.name() : time.name() + " x " + time.machineCount(),
                                Integer.toString(time.coreCount()),
                                formatPercent(time.computing()),
                                formatPercent(time.sending()),
                                formatPercent(time.disk()),
                                formatPercent(time.stolen()),
                                formatPercent(time.idle()),
                                formatPercent(time.maxBusy()),
                                Long.toString(time.minAvailableMegabytes()),
                                formatText("%.2f", time.machineCpuMs()),
                                formatText("%.2f", time.processCpuMs()))));
    }

    private static List<List<String>> formatStragglers(String kind, List<TimeProfile.Straggler> stragglers, int count) {
        return stragglers.stream()
                .limit(count)
                .map(straggler -> {
                    MachineTime machine = straggler.machine();
                    return List.of(
                            kind + " " + straggler.name(),
                            formatPercent(straggler.slowestShare()),
                            formatPercent(straggler.overallShare()),
                            straggler.microsPerFrame() == null ? "" : formatText("%.0f", straggler.microsPerFrame()),
                            machine == null ? "" : machine.name(),
                            machine == null ? "" : formatPercent(machine.maxBusy()),
                            machine == null ? "" : formatPercent(machine.stolen()),
                            machine == null ? "" : formatPercent(machine.maxStolen()));
                })
                .toList();
    }

    private static String formatPercent(double fraction) {
        return formatText("%.0f%%", fraction * 100);
    }
}
