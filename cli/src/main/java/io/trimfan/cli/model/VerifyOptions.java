package io.trimfan.cli.model;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelFormat;
import io.trimfan.model.offline.ScoreVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code model publish} that check a model against predictions from training. */
final class VerifyOptions {
    @Option(
            names = "--verify",
            arity = "2",
            paramLabel = "ROWS EXPECTED",
            hideParamSyntax = true,
            description =
                    "Refuse the model unless it reproduces EXPECTED (one row's predictions per line, or a JSON array)"
                            + " on ROWS (JSON Lines). Repeatable.")
    private final List<Path> filePairs = new ArrayList<>();

    @Option(
            names = "--verify-tolerance",
            paramLabel = "T",
            description = "The relative error that --verify accepts. Default: 1e-6, or 1e-4 for ONNX.")
    private @Nullable Double tolerance;

    @Option(
            names = "--no-verify",
            description = "Publish a tree model without --verify. 'model list' shows it as unverified.")
    private boolean declined;

    private final List<ScoreVerifier> verifiers = new ArrayList<>();

    boolean isRequested() {
        if (declined && !filePairs.isEmpty()) {
            throw invalidArgument("--verify and --no-verify exclude each other");
        }
        return !filePairs.isEmpty();
    }

    /** Throws unless a model of {@code format} may be published without verification. */
    void checkMaySkip(ModelFormat format) {
        if (format.hasTrees() && !declined) {
            throw invalidArgument("a tree model's file does not record all that affects its scores, such as XGBoost's"
                    + " missing= parameter; pass --verify ROWS EXPECTED with some rows and the library's predictions"
                    + " for them, or --no-verify");
        }
    }

    /** Returns the number of rows verified, which is 0 without {@code --verify}. */
    int verifyModel(Model model, Catalog catalog) throws IOException {
        for (int i = 2 * verifiers.size(); i < filePairs.size(); i += 2) {
            verifiers.add(new ScoreVerifier(filePairs.get(i), filePairs.get(i + 1)));
        }
        int rowCount = 0;
        for (ScoreVerifier verifier : verifiers) {
            rowCount += verifier.verifyScores(
                    model, catalog, requireNonNullElse(tolerance, ScoreVerifier.getDefaultTolerance(model)));
        }
        return rowCount;
    }
}
