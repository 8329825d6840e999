package io.trimfan.cli.model;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.model.Link;
import io.trimfan.model.Model;
import io.trimfan.model.offline.FileScorer;
import io.trimfan.model.offline.ModelResolver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "score", description = "Print the exact scores that a cluster would return. Needs no cluster.")
final class ScoreCommand implements Callable<Integer> {
    private record Result(List<@Nullable Float> scores) {}

    @Mixin
    private ModelFileOptions files;

    @Option(
            names = "--input",
            required = true,
            paramLabel = "ROWS",
            description =
                    "JSON Lines with one candidate per line, with features of all scopes, or a file of a feature log.")
    private Path rowsFile;

    @Option(names = "--raw", description = "Omit the link function.")
    private boolean raw;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        Catalog catalog = files.readCatalog();
        Model model = new ModelResolver(files.readArtifact(), catalog, files.getImportOptions())
                .resolveModel()
                .model();
        Result result = new Result(new ArrayList<>());
        for (float score : FileScorer.scoreFile(raw ? model.withLink(Link.IDENTITY) : model, catalog, rowsFile)) {
            result.scores().add(Float.isFinite(score) ? score : null);
        }
        output.printResult(result, () -> result.scores().forEach(score -> output.printLine("%s", score)));
        return ExitCode.OK;
    }
}
