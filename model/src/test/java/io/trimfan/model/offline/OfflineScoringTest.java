package io.trimfan.model.offline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelImporter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OfflineScoringTest {
    private static final Catalog CATALOG = Catalog.of(List.of(
            Feature.of("hour", Scope.CONTEXT, ValueType.INT8),
            Feature.of("unread", Scope.USER, ValueType.BOOL),
            Feature.of("ctr", Scope.CANDIDATE, ValueType.FLOAT32).asNullable()));
    private static final Model MODEL = ModelImporter.importModel("""
            {"format":"linear","link":"sigmoid","terms":[
              {"feature":"hour","weight":1},{"feature":"ctr","weight":1,"null_value":-2}]}
            """.getBytes(UTF_8), CATALOG);

    @TempDir
    Path directory;

    @Test
    void omittedNullableFeatureIsNullUnlessListedAsAbsent() throws IOException {
        assertThat(scoreRows("""
                {"id":"7","hour":1,"ctr":0.5,"label":{"clicked":true}}

                {"id":8,"hour":5}
                {"hour":5,"ctr":NaN}
                {"hour":5,"_absent":["unread"]}
                {"hour":5,"_absent":["ctr"]}
                """)).isEqualTo(new float[] {1.5f, 3, 3, 3, Float.NaN});
    }

    @Test
    void refusesRowsAfterGzipMemberThatAreNotCompressed() throws IOException {
        Path file = directory.resolve("rows.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write("{\"hour\":1}\n".getBytes(UTF_8));
        }
        Files.writeString(file, "{\"hour\":2}\n", StandardOpenOption.APPEND);

        assertThatExceptionOfType(IOException.class).isThrownBy(() -> FileScorer.scoreFile(MODEL, CATALOG, file));
    }

    @Test
    void featureThatLoggedRowOmitsIsAbsent() throws IOException {
        assertThat(scoreRows("""
                {"_request_id":"a","hour":5,"_scores":[]}
                {"_request_id":"b","ctr":1,"_scores":[]}
                {"_request_id":"c","hour":5,"ctr":null,"_scores":[]}
                """)).isEqualTo(new float[] {Float.NaN, Float.NaN, 3});
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"ctr":1}                  | omits feature 'hour'
            {"hour":1,"crt":1}         | key 'crt', which is not in the catalog
            {"hour":128}               | 128
            {"hour":1,"hour":2}        | Duplicate field 'hour'
            {"hour":1,"_absent":"ctr"} | requires an array
            [1]                        | expected one JSON object per line
            {"hour":1                  | end-of-input
            hour,ctr                   | expected JSON Lines, not CSV or Parquet
            """)
    void reportsInvalidRowWithItsLine(String row, String expectedMessage) {
        assertThatExceptionOfType(TrimfanException.class)
                .isThrownBy(() -> scoreRows("{\"hour\":1}\n" + row))
                .withMessageContainingAll("rows.jsonl:2:", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "5.0e-01\n7.310585786e-01\n",
                "[0.5,0.7310586]",
                "{\"scores\":[0.5,0.7310586]}",
                "{\"raw\":[0,1],\"prediction\":[0.5000002,0.7310586]}"
            })
    void verifiesEveryExpectedFormat(String expected) throws IOException {
        assertThat(verifyScores(expected)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [0.5,0.73107] | 1 of 2 scores differ
            [0.5,0.8]     | row 2: expected 0.8, got 0.7310586
            [0,1]         | expected scores are raw margins
            [1,1]         | probabilities instead of labels
            [0.5]         | has 1 scores
            [0.5,null]    | expected finite numbers
            [0.5,1e999]   | expected finite numbers
            {"raw":[0,1]} | expected finite numbers
            score         | is invalid, expected text
            """)
    void verificationFailsWithCause(String expected, String expectedMessage) {
        assertThatExceptionOfType(TrimfanException.class)
                .isThrownBy(() -> verifyScores(expected))
                .withMessageContaining(expectedMessage);
    }

    private float[] scoreRows(String rows) throws IOException {
        return FileScorer.scoreFile(MODEL.withoutLink(), CATALOG, writeFile("rows.jsonl", rows));
    }

    private int verifyScores(String expected) throws IOException {
        Path rowsFile = writeFile("rows.jsonl", "{\"hour\":2}\n{\"hour\":3}\n");
        Path expectedFile = writeFile("expected", expected);
        ScoreVerifier verifier = new ScoreVerifier(rowsFile, expectedFile);
        // Like pipes, the files cannot be read again.
        Files.delete(rowsFile);
        Files.delete(expectedFile);
        return verifier.verifyScores(MODEL, CATALOG, 1e-6);
    }

    private Path writeFile(String name, String content) throws IOException {
        return Files.writeString(directory.resolve(name), content);
    }
}
