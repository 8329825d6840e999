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
import io.trimfan.model.Link;
import io.trimfan.model.Model;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Checks that a model reproduces the predictions of its training pipeline. This catches what no importer can see in
 * the model file, such as a feature stored in a narrower type, other category codes or another missing value.
 */
public final class ScoreVerifier {
    private final Path rowsFile;
    private final Path expectedFile;
    private final byte[] rows;
    private final double[] expected;

    /** Reads both files once, since they may be pipes. */
    public ScoreVerifier(Path rowsFile, Path expectedFile) throws IOException {
        this.rowsFile = rowsFile;
        this.expectedFile = expectedFile;
        expected = readExpectedScores(expectedFile);
        rows = Files.readAllBytes(rowsFile);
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
        if (actual.length != expected.length || actual.length == 0) {
            throw invalidArgument(
                    "%s has %d rows and %s has %d scores, expected equal counts of at least 1",
                    rowsFile, actual.length, expectedFile, expected.length);
        }
        int[] mismatches = findMismatches(actual, expected, tolerance);
        if (mismatches.length == 0) {
            return actual.length;
        }
        float[] rawScores = scoreRows(model.withLink(Link.IDENTITY), catalog);
        boolean expectedAreRaw = findMismatches(rawScores, expected, tolerance).length == 0;
        throw new TrimfanException(
                Code.FAILED_PRECONDITION,
                "verification failed: %d of %d scores differ from %s; the first is row %d: expected %s, got %s. %s",
                mismatches.length,
                actual.length,
                expectedFile,
                mismatches[0] + 1,
                expected[mismatches[0]],
                actual[mismatches[0]],
                expectedAreRaw
                        ? "The expected scores are raw margins; export predictions instead."
                        : "Check that feature types, category codes and missing values are those of training."
                                + " For LightGBM, --category-columns names the columns of dtype 'category'.");
    }

    private float[] scoreRows(Model model, Catalog catalog) throws IOException {
        return FileScorer.scoreContent(model, catalog, rowsFile, new ByteArrayInputStream(rows));
    }

    private static int[] findMismatches(float[] actual, double[] expected, double tolerance) {
        double meanMagnitude = Arrays.stream(expected).map(Math::abs).average().orElseThrow();
        return IntStream.range(0, actual.length)
                .filter(row -> !Float.isFinite(actual[row])
                        || Math.abs(actual[row] - (float) expected[row])
                                > tolerance * Math.max(Math.abs(expected[row]), meanMagnitude))
                .toArray();
    }

    private static double[] readExpectedScores(Path file) throws IOException {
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
            throw invalidArgument("%s is invalid: %s", file, JsonErrors.describeCause(e));
        }
        return scores.build().toArray();
    }

    private static Iterable<JsonNode> selectScores(JsonNode value) {
        for (JsonNode candidate : List.of(value, value.path("scores"), value.path("prediction"))) {
            if (candidate.isArray()) {
                return candidate;
            }
        }
        return List.of(value);
    }
}
