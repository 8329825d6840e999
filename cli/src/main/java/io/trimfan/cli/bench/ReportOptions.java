package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import io.trimfan.bench.report.HtmlReport;
import io.trimfan.bench.report.Report;
import io.trimfan.bench.report.ReportSummary;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a benchmark's progress and results go. */
final class ReportOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
    private @Nullable Path reportFile;

    @Option(
            names = "--html",
            paramLabel = "FILE",
            description = "Write the report with charts. Default: beside the JSON report, ending in .html.")
    private @Nullable Path htmlFile;

    private final Stopwatch stopwatch = Stopwatch.createStarted();

    /** Fails now rather than after the run if {@code file} cannot be created. */
    static void checkWritable(@Nullable Path file) {
        if (file != null
                && (Files.isDirectory(file)
                        || !Files.isWritable(
                                Files.exists(file)
                                        ? file
                                        : file.toAbsolutePath().getParent()))) {
            throw invalidArgument("cannot write %s", file);
        }
    }

    void checkFiles() {
        checkWritable(reportFile);
        checkWritable(htmlFile);
    }

    void printProgress(String message) {
        command.commandLine()
                .getErr()
                .printf("[%4d s] %s%n", stopwatch.elapsed().toSeconds(), message);
    }

    /** Writes {@code document}, which is or contains {@code report}, to the requested files. */
    void writeFiles(Object document, Report report) throws IOException {
        Path html = htmlFile;
        if (reportFile != null) {
            Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(reportFile.toFile(), document);
            if (html == null && MoreFiles.getFileExtension(reportFile).equals("json")) {
                html = reportFile.resolveSibling(MoreFiles.getNameWithoutExtension(reportFile) + ".html");
            }
        }
        if (html != null) {
            Files.writeString(html, HtmlReport.renderPage(report));
        }
    }

    /** Prints and writes {@code report}, and returns the command's exit code. */
    int publishReport(Report report, OutputOption output) throws IOException {
        output.printResult(report, () -> output.printLine("%s", ReportSummary.formatReport(report)));
        writeFiles(report, report);
        return reportViolations(report.violations());
    }

    /** Prints each violation as an error, and returns the command's exit code. */
    int reportViolations(List<String> violations) {
        violations.forEach(violation -> command.commandLine().getErr().println("error: " + violation));
        return violations.isEmpty() ? 0 : 1;
    }
}
