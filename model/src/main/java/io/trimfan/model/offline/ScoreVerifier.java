package io.trimfan.model.offline;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.Json;
import io.trimfan.core.JsonErrors;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.model.Model;
import io.trimfan.model.Network;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that a model reproduces the predictions of its training pipeline. This catches what no importer can see in
 * the model file, such as a feature stored in a narrower type, other category codes or another missing value.
 */
public final class ScoreVerifier {
    /** The tolerance for a network, whose sums are in another order than in PyTorch or ONNX Runtime. */
    public static final double NETWORK_TOLERANCE = 1e-4;

    private static final double TOLERANCE = 1e-6;

    private final Path rowsFile;
    private final Path expectedFile;
    private final byte[] rows;
    private final double[] expected;

    /** Empty unless the file names its outputs. */
    private final List<String> expectedNames = new ArrayList<>();

    /** Reads both files once, since they may be pipes. */
    public ScoreVerifier(Path rowsFile, Path expectedFile) throws IOException {
        this.rowsFile = rowsFile;
        this.expectedFile = expectedFile;
        expected = readExpectedScores(expectedFile);
        rows = Files.readAllBytes(rowsFile);
    }

    public static double getDefaultTolerance(Model model) {
        return model instanceof Network ? NETWORK_TOLERANCE : TOLERANCE;
    }

    /**
     * Returns the number of rows verified.
     *
     * @param tolerance relative to the larger of a row's expected magnitude and the mean expected magnitude, because
     *     a sum that cancels to nearly zero keeps the rounding error of its terms
     * @throws TrimfanException with {@code FAILED_PRECONDITION} if any score differs, and with another code if the input is invalid
     */
    public int verifyScores(Model model, Catalog catalog, double tolerance) throws IOException {
        if (Double.isNaN(tolerance) || tolerance < 0 || tolerance >= 1) {
            throw invalidArgument("tolerance is %s, expected a value in [0, 1)", tolerance);
        }
        float[] actual = scoreRows(model, catalog);
        int outputCount = model.getOutputNames().size();
        if (actual.length != expected.length || actual.length == 0) {
            throw invalidArgument(
                    "%s has %d rows and %s has %d scores, expected %s",
                    rowsFile,
                    actual.length / outputCount,
                    expectedFile,
                    expected.length,
                    outputCount > 1
                            ? outputCount + " scores per row"
                            : "equal counts of at least 1; for a binary classifier, export predict_proba(rows)[:, 1]");
        }
        if (!expectedNames.isEmpty() && !expectedNames.equals(model.getOutputNames())) {
            throw invalidArgument(
                    "%s has the outputs %.300s, expected the model's %.300s",
                    expectedFile, expectedNames, model.getOutputNames());
        }
        int[] mismatches = findMismatches(actual, outputCount, tolerance);
        if (mismatches.length == 0) {
            return actual.length / outputCount;
        }
        float[] rawScores = scoreRows(model.withoutLink(), catalog);
        boolean expectedAreRaw = findMismatches(rawScores, outputCount, tolerance).length == 0;
        throw new TrimfanException(
                Code.FAILED_PRECONDITION,
                "verification failed: %d of %d scores differ from %s; the first is row %d%s: expected %s, got %s. %s",
                mismatches.length,
                actual.length,
                expectedFile,
                mismatches[0] / outputCount + 1,
                outputCount == 1 ? "" : ", output " + model.getOutputNames().get(mismatches[0] % outputCount),
                expected[mismatches[0]],
                actual[mismatches[0]],
                expectedAreRaw
                        ? "The expected scores are raw margins; export predictions instead."
                        : describeCauses(model));
    }

    private String describeCauses(Model model) {
        if (DoubleStream.of(expected).allMatch(score -> score == 0 || score == 1)) {
            return "The expected scores are all 0 or 1; for a classifier, export probabilities instead of labels.";
        }
        return model instanceof Network
                ? "Check that feature types and the input mapping are those of training."
                : "Check that feature types, category codes and missing values are those of training."
                        + " For LightGBM, --category-columns names the columns of dtype 'category'.";
    }

    private float[] scoreRows(Model model, Catalog catalog) throws IOException {
        return FileScorer.scoreContent(model, catalog, rowsFile, new ByteArrayInputStream(rows));
    }

    private int[] findMismatches(float[] actual, int outputCount, double tolerance) {
        double[] meanMagnitudes = IntStream.range(0, outputCount)
                .mapToDouble(output -> IntStream.range(0, expected.length / outputCount)
                        .mapToDouble(row -> Math.abs(expected[row * outputCount + output]))
                        .average()
                        .orElseThrow())
                .toArray();
        return IntStream.range(0, actual.length)
                .filter(index -> !Float.isFinite(actual[index])
                        || Math.abs(actual[index] - (float) expected[index])
                                > tolerance * Math.max(Math.abs(expected[index]), meanMagnitudes[index % outputCount]))
                .toArray();
    }

    private double[] readExpectedScores(Path file) throws IOException {
        DoubleStream.Builder scores = DoubleStream.builder();
        try (JsonParser parser = Json.MAPPER.createParser(Files.newInputStream(file))) {
            while (parser.nextToken() != null) {
                for (JsonNode score : selectScores(Json.MAPPER.readTree(parser))) {
                    if (!score.isNumber() || !Float.isFinite(score.floatValue())) {
                        throw invalidArgument(
                                "%s holds %.100s, expected finite numbers: one per line, in a JSON array, or in an"
                                        + " array under the key 'scores' or 'prediction'",
                                file, score);
                    }
                    scores.add(score.doubleValue());
                }
            }
        } catch (JsonProcessingException e) {
            throw invalidArgument(
                    "%s is invalid, expected text with one row's numbers per line and no header, or JSON: %s",
                    file, JsonErrors.describeCause(e));
        }
        return scores.build().toArray();
    }

    private Iterable<JsonNode> selectScores(JsonNode value) {
        if (value.path("outputs").isObject()) {
            // As 'model score --json' prints them: one array per output.
            JsonNode outputs = value.path("outputs");
            outputs.fieldNames().forEachRemaining(expectedNames::add);
            int rowCount = outputs.valueStream().mapToInt(JsonNode::size).max().orElse(0);
            return IntStream.range(0, rowCount)
                    .boxed()
                    .flatMap(row -> outputs.valueStream().map(column -> column.path(row)))
                    .toList();
        }
        for (JsonNode candidate : List.of(value, value.path("scores"), value.path("prediction"))) {
            if (candidate.isArray()) {
                // An element may be an array of one row's outputs.
                return candidate
                        .valueStream()
                        .flatMap(row -> row.isArray() ? row.valueStream() : Stream.of(row))
                        .toList();
            }
        }
        return List.of(value);
    }
}
