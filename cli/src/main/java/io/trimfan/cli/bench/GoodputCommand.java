package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.bench.report.ReportSummary;
import io.trimfan.bench.run.BenchRunner;
import io.trimfan.bench.run.GoodputSearch;
import io.trimfan.bench.run.PreparedCluster;
import io.trimfan.bench.run.TrialRunner;
import io.trimfan.bench.run.Trials;
import io.trimfan.bench.workload.Workload;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trimfan bench goodput}. */
@Command(
        name = "goodput",
        description = "Find the highest rate at which 99.9%% of responses are complete inside the deadline.")
final class GoodputCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "WORKLOAD",
            description = "The workload file. The search starts at its rate, or at --rate.")
    private Path workloadFile;

    @Option(
            names = "--confirm-requests",
            paramLabel = "N",
            description = "Confirm over at least N requests. Default: ${DEFAULT-VALUE}; fewer give only an estimate.")
    private int confirmationRequestCount = GoodputSearch.CONFIRMATION_REQUEST_COUNT;

    @Option(
            names = "--state",
            paramLabel = "FILE",
            description = "Search on the running --cluster for which 'bench prepare' wrote FILE, and start none.")
    private @Nullable Path stateFile;

    @Mixin
    private ClusterOption existingCluster;

    @Mixin
    private ScheduleOptions schedule;

    @Mixin
    private LocalClusterOptions localCluster;

    @Mixin
    private ReportOptions reports;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        if (confirmationRequestCount < 1) {
            throw invalidArgument("--confirm-requests=%d, expected at least 1", confirmationRequestCount);
        }
        reports.checkFiles();
        GoodputSearch.Result result =
                runSearch(GoodputSearch.selectRepeatableEvents(schedule.readWorkload(workloadFile)));
        output.printResult(
                result,
                () -> output.printLine(
                        "%s%ngoodput %s requests/s", ReportSummary.formatReport(result.report()), result.goodput()));
        reports.writeFiles(result, result.report());
        return reports.reportViolations(result.report().violations());
    }

    private GoodputSearch.Result runSearch(Workload workload) throws IOException {
        if (stateFile == null) {
            return BenchRunner.runTrials(
                    workload,
                    localCluster.toRunOptions(reports::printProgress),
                    trials -> findGoodput(workload, trials));
        }
        try (PreparedCluster cluster = PreparedCluster.open(existingCluster.readClusterFile(), workload, stateFile);
                TrialRunner runner = new TrialRunner(workload, reports::printProgress)) {
            return findGoodput(
                    workload,
                    (trial, maxIncompleteCount) -> runner.runTrial(
                            trial, maxIncompleteCount, cluster.getCoordinator(), localCluster.isTrimming()));
        }
    }

    private GoodputSearch.Result findGoodput(Workload workload, Trials trials) {
        return new GoodputSearch(workload, confirmationRequestCount, trials, reports::printProgress).findGoodput();
    }
}
