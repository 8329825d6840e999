package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change a workload's traffic and events. */
final class ScheduleOptions {
    @Option(names = "--rate", paramLabel = "R", description = "Requests per second in every phase but overload phases.")
    private @Nullable Double rate;

    @Option(names = "--time-scale", paramLabel = "FACTOR", description = "Multiply the times of all phases and events.")
    private double timeScale = 1;

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            description = "Replace the workload's warm-up, for example 5s.")
    private @Nullable Duration warmup;

    @Option(
            names = "--schedule",
            paramLabel = "FILE",
            description = "Take the traffic and events from this workload file, and keep the data and models.")
    private @Nullable Path scheduleFile;

    @Option(names = "--no-events", description = "Leave out all rollouts, faults and other events.")
    private boolean omitsEvents;

    Workload readWorkload(Path file) {
        if (!(Double.isFinite(timeScale) && timeScale > 0) || (rate != null && !(Double.isFinite(rate) && rate > 0))) {
            throw invalidArgument("--rate and --time-scale must be positive, got %s and %s", rate, timeScale);
        }
        Workload workload = Workload.read(file);
        Workload schedule = scheduleFile == null ? workload : Workload.read(scheduleFile);
        workload = workload.withSchedule(schedule.traffic(), omitsEvents ? List.of() : schedule.events())
                .scaleTime(timeScale);
        if (warmup != null) {
            Traffic traffic = workload.traffic();
            workload = workload.withSchedule(
                    traffic.withPhases(warmup.toMillis() / 1000.0, traffic.phases()), workload.events());
        }
        return rate == null ? workload : workload.withRate(rate);
    }
}
