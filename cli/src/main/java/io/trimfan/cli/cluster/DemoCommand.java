package io.trimfan.cli.cluster;

import com.google.common.io.Resources;
import io.trimfan.bench.report.Report;
import io.trimfan.bench.report.ReportSummary;
import io.trimfan.bench.run.BenchRunner;
import io.trimfan.bench.run.RunOptions;
import io.trimfan.bench.workload.Workload;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.StoreSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code trimfan demo}. Its workload has a long deadline, because it shows correctness on any machine, not speed. */
@Command(
        name = "demo",
        description = "Start a local cluster, send traffic through a canary and a rollback, and check every score.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private OutputOption output;

    @Option(names = "--keep", description = "Leave the cluster running, and print commands to try.")
    private boolean keepRunning;

    @Override
    public Integer call() throws IOException {
        Workload workload =
                Workload.parse(Resources.toByteArray(Resources.getResource(DemoCommand.class, "demo.json")));
        Path directory = keepRunning ? Files.createTempDirectory("trimfan-demo-") : null;
        PrintWriter errors = command.commandLine().getErr();
        PrintWriter messages = output.isJson() ? errors : output.getWriter();
        RunOptions options = new RunOptions(
                directory,
                /* trimming= */ true,
                spec -> spec.featureStore(new StoreSpec.Sqlite()),
                keepRunning,
                messages::println);

        Report report = BenchRunner.runWorkload(workload, options);

        output.printResult(report, () -> printReport(report));
        report.violations().forEach(violation -> errors.println("error: " + violation));
        if (directory != null) {
            messages.println(describeNextSteps(LocalCluster.open(directory)));
        }
        return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void printReport(Report report) {
        output.printLine("");
        report.events()
                .forEach(event -> output.printLine("at %4.1f s     %s", event.startSecond(), event.description()));
        output.printLine("%s", ReportSummary.formatFigures(report));
    }

    private static String describeNextSteps(LocalCluster cluster) {
        return """

                The cluster is still running. Its status page is %s
                Score three candidates:
                  curl -s %s -H 'Content-Type: application/json' -d '{"user_id":"42","candidate_ids":["17","18","19"],"deadline_ms":1000}'
                List the leaves:
                  bin/trimfan status --cluster %s
                Stop it:
                  bin/trimfan cluster stop --directory %s\
                """.formatted(
                        cluster.getHttpUri("r0", "/"),
                        cluster.getHttpUri("r0", "/v1/score"),
                        ShellWords.quoteWord(cluster.getClusterFilePath()),
                        ShellWords.quoteWord(cluster.getSpec().directory()));
    }
}
