package io.trimfan.cli.bench;

import io.trimfan.bench.run.DriverResult;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code trimfan bench merge}. */
@Command(name = "merge", description = "Report on a run with several drivers. Fails on a broken promise.")
final class MergeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RESULT", arity = "1..*", description = "The --result file of every driver.")
    private List<Path> resultFiles;

    @Mixin
    private UntrimmedOption untrimmed;

    @Mixin
    private ReportOptions reports;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        List<DriverResult> results = new ArrayList<>();
        for (Path file : resultFiles) {
            results.add(Json.parse(Files.readAllBytes(file), DriverResult.class, file.toString()));
        }
        return reports.publishReport(DriverResult.mergeResults(results, untrimmed.isTrimming()), output);
    }
}
