package io.trimfan.cli.bench;

import io.trimfan.bench.report.Report;
import io.trimfan.bench.run.BenchRunner;
import io.trimfan.cli.option.OutputOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code trimfan bench run}. */
@Command(
        name = "run",
        description = "Start a workload's cluster, run it, check every response, and stop. Fails on a broken promise.")
final class RunCommand implements Callable<Integer> {
    @Parameters(paramLabel = "WORKLOAD", description = "The workload file.")
    private Path workloadFile;

    @Mixin
    private ScheduleOptions schedule;

    @Mixin
    private LocalClusterOptions cluster;

    @Mixin
    private ReportOptions reports;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        reports.checkFiles();
        Report report = BenchRunner.runWorkload(
                schedule.readWorkload(workloadFile), cluster.toRunOptions(reports::printProgress));
        return reports.publishReport(report, output);
    }
}
