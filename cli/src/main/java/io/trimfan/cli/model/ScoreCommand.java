package io.trimfan.cli.model;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.model.Model;
import io.trimfan.model.offline.FileScorer;
import io.trimfan.model.offline.ModelResolver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "score", description = "Print the exact scores that a cluster would return. Needs no cluster.")
final class ScoreCommand implements Callable<Integer> {
    private record Scores(List<@Nullable Float> scores) {}

    private record Outputs(Map<String, List<@Nullable Float>> outputs) {}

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
        float[] scores = FileScorer.scoreFile(raw ? model.withoutLink() : model, catalog, rowsFile);
        List<String> names = model.getOutputNames();
        Map<String, List<@Nullable Float>> columns = new LinkedHashMap<>();
        for (int index = 0; index < names.size(); index++) {
            columns.put(names.get(index), selectColumn(scores, index, names.size()));
        }
        if (names.size() == 1) {
            Scores result = new Scores(selectColumn(scores, 0, 1));
            output.printResult(result, () -> result.scores().forEach(score -> output.printLine("%s", score)));
        } else {
            output.printResult(new Outputs(columns), () -> printColumns(columns, scores.length / names.size()));
        }
        return ExitCode.OK;
    }

    private static List<@Nullable Float> selectColumn(float[] scores, int column, int columnCount) {
        List<@Nullable Float> selected = new ArrayList<>();
        for (int index = column; index < scores.length; index += columnCount) {
            selected.add(Float.isFinite(scores[index]) ? scores[index] : null);
        }
        return selected;
    }

    private void printColumns(Map<String, List<@Nullable Float>> columns, int rowCount) {
        output.printTable(
                List.copyOf(columns.keySet()),
                IntStream.range(0, rowCount)
                        .mapToObj(row -> columns.values().stream()
                                .map(column -> String.valueOf(column.get(row)))
                                .toList())
                        .toList());
    }
}
