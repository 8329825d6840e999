package io.trimfan.cli.model;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.model.Model;
import io.trimfan.model.offline.ScoreVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@code model publish} that check a model against predictions from training. */
final class VerifyOptions {
    @Option(
            names = "--verify",
            arity = "2",
            paramLabel = "ROWS EXPECTED",
            hideParamSyntax = true,
            description = "Refuse the model unless it reproduces EXPECTED (one prediction per line, or a JSON array)"
                    + " on ROWS (JSON Lines). Repeatable.")
    private final List<Path> filePairs = new ArrayList<>();

    @Option(
            names = "--verify-tolerance",
            paramLabel = "T",
            defaultValue = "1e-6",
            description = "The relative error that --verify accepts. Default: ${DEFAULT-VALUE}.")
    private double tolerance;

    /** Returns the number of rows verified, which is 0 without {@code --verify}. */
    int verifyModel(Model model, Catalog catalog) throws IOException {
        int rowCount = 0;
        for (int i = 0; i < filePairs.size(); i += 2) {
            rowCount += ScoreVerifier.verifyScores(model, catalog, filePairs.get(i), filePairs.get(i + 1), tolerance);
        }
        return rowCount;
    }
}
