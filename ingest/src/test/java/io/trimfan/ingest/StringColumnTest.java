package io.trimfan.ingest;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.Json;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.CatalogInferrer.Draft;
import io.trimfan.ingest.file.CsvQuotes;
import io.trimfan.ingest.file.CsvStrings;
import io.trimfan.ingest.file.DecimalMark;
import io.trimfan.ingest.file.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StringColumnTest {
    private static final Feature REQUIRED_TOPIC = Feature.of("topic", CANDIDATE, ValueType.STRING);
    private static final Feature TOPIC = REQUIRED_TOPIC.asNullable();

    @AutoClose
    final TestLoad load = new TestLoad();

    @BeforeEach
    void selectFeatures() {
        load.features = List.of(TOPIC);
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet"})
    void storedStringsEqualExportedStrings(String format) throws Exception {
        RandomValues random = new RandomValues(1, 0.1);
        // CSV cannot tell an empty string from null.
        List<FeatureValue> expectedValues = Stream.generate(() -> random.generateValue(TOPIC))
                .filter(value -> value.isNull() || value.getLength() > 0 || !format.equals("csv"))
                .limit(300)
                .toList();
        StringJoiner csv = new StringJoiner("\n").add("id,topic");
        StringJoiner jsonLines = new StringJoiner("\n");
        StringJoiner sqlRows = new StringJoiner(",", "FROM (VALUES ", ") AS topics(id, topic)");
        for (int id = 0; id < expectedValues.size(); id++) {
            String text = toNullableString(expectedValues.get(id));
            csv.add(id + "," + (text == null ? "" : '"' + text.replace("\"", "\"\"") + '"'));
            jsonLines.add("{\"id\":%d,\"topic\":%s}".formatted(id, Json.MAPPER.writeValueAsString(text)));
            sqlRows.add("(%d, %s)".formatted(id, text == null ? "NULL" : "'" + text + "'"));
        }
        selectCsvStrings(CsvStrings.LITERAL);

        LoadSummary summary = format.equals("parquet")
                ? load.loadFile(load.writeParquet(sqlRows.toString(), "zstd"))
                : load.loadText((format.equals("csv") ? csv : jsonLines).toString());

        assertThat(summary.error()).isNull();
        for (int id = 0; id < expectedValues.size(); id++) {
            assertThat(load.fetchValues(id)).containsEntry("topic", expectedValues.get(id));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', nullValues = "NULL", textBlock = """
            UNKNOWN    | 007       | 007
            UNKNOWN    | 1,234     | 1,234
            UNKNOWN    | 25.000    | 25.000
            UNKNOWN    | [1,2]     | [1,2]
            UNKNOWN    | ''        | NULL
            UNKNOWN    | \\N       | NULL
            LITERAL    | NA        | NA
            LITERAL    | ' art '   | ' art '
            NORMALIZED | NA        | NULL
            NORMALIZED | nan       | NULL
            NORMALIZED | ' art '   | art
            NORMALIZED | ' "a;b" ' | a;b
            """)
    void decodesCsvField(CsvStrings mode, String field, String expected) throws IOException {
        selectCsvStrings(mode);

        assertThat(load.loadText("id;topic\n 1 ;" + field + "\n").error()).isNull();
        assertThat(fetchTopic(1)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NA", "None", "NaN", " art", "art ", "\"art \"", " \"art\""})
    void refusesAmbiguousCsvField(String field) throws IOException {
        assertThat(load.loadText("id,topic\n1," + field).error()).asString().contains("line 2", "--csv-strings");
        assertThat(load.fetchValues(1)).isNull();
    }

    @Test
    void nullTextIsStringIfFeatureIsNotNullable() throws IOException {
        load.features = List.of(REQUIRED_TOPIC);

        assertThat(load.loadText("id,topic\n1,NA\n2,").error()).asString().contains("line 3", "not nullable");
        assertThat(fetchTopic(1)).isEqualTo("NA");
    }

    @Test
    void stringsDoNotSelectTheDecimalMark() throws IOException {
        load.features = List.of(TOPIC, TestLoad.CTR);

        assertThat(load.loadText("id;topic;ctr_7d\n1;0,5;0.25").error()).isNull();
        assertThat(load.fetchValues(1).get("ctr_7d").getDouble(0)).isEqualTo(0.25);
    }

    @Test
    void bareNaNOfPythonIsNull() throws IOException {
        assertThat(load.loadText("{\"id\":1,\"topic\":NaN}").error()).isNull();
        assertThat(fetchTopic(1)).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7          | expected a string
            true       | expected a string
            ["a"]      | array value
            "\\ud83d"  | not Unicode
            """)
    void refusesJsonValueThatIsNoString(String json, String expectedText) throws IOException {
        assertThat(load.loadText("{\"id\":1,\"topic\":%s}".formatted(json)).error())
                .asString()
                .contains("'topic'", expectedText);
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "7.5::DOUBLE", "7::DECIMAL(9, 2)", "7::UBIGINT", "['a']", "[7]", "'\\xE9'::BLOB"})
    void refusesParquetValueThatIsNoString(String expression) throws Exception {
        Path file = load.writeParquet("SELECT 1 AS id, %s AS topic".formatted(expression), "snappy");

        assertThat(load.loadFile(file).error()).asString().contains("'topic'");
        assertThat(load.fetchValues(1)).isNull();
    }

    @Test
    void refusesFileInAnotherEncoding() throws IOException {
        Path file = Files.writeString(load.directory.resolve("rows.csv"), "id,topic\n1,été", ISO_8859_1);

        assertThat(load.loadFile(file).error()).asString().contains("line 2", "UTF-8");
    }

    @Test
    void sizeLimitCountsUtf8Bytes() throws IOException {
        String longest = "é".repeat(Feature.MAX_STRING_SIZE / 2);

        assertThat(load.loadText("id,topic\n1,%s\n2,%sa".formatted(longest, longest))
                        .error())
                .asString()
                .contains("line 3", "more than 65536 UTF-8 bytes");
        assertThat(fetchTopic(1)).isEqualTo(longest);
    }

    @Test
    void loadsAndInfersPartitionDirectory() throws IOException {
        load.writeText("table/topic=street%20art/rows.csv", "id\n1");
        load.writeText("table/topic=007/rows.jsonl", "{\"id\":2}");

        assertThat(inferAndLoad(load.directory.resolve("table")).features()).containsExactly(REQUIRED_TOPIC);
        assertThat(List.of(fetchTopic(1), fetchTopic(2))).containsExactly("street art", "007");
    }

    @Test
    void infersParquetStringsAndEnums() throws Exception {
        Draft draft = inferAndLoad(load.writeParquet("""
                SELECT i AS id, if(i = 0, NULL, 'art')::ENUM('art') AS topic, '0213' || i AS zip, i::VARCHAR AS likes
                FROM range(3) numbers(i)""", "snappy"));

        assertThat(draft.features())
                .containsExactly(
                        TOPIC,
                        Feature.of("zip", CANDIDATE, ValueType.STRING),
                        Feature.of("likes", CANDIDATE, ValueType.INT32));
        assertThat(draft.notes()).isEmpty();
    }

    @Test
    void inferenceNotesMixedColumnAndOmitsDatesAndLongText() throws IOException {
        Draft draft = inferAndLoad(load.writeText(
                "rows.csv",
                "id,topic,created,body\n1,7,2024-01-31,a\n2,7O,2024-02-01 10:00:00,"
                        + "a".repeat(Feature.MAX_STRING_SIZE + 1)));

        assertThat(draft.features()).containsExactly(REQUIRED_TOPIC);
        assertThat(draft.notes())
                .containsExactly(
                        "column 'topic' has numbers, but is a string because of the value '7O'",
                        "column 'created' is omitted: it has dates, such as '2024-01-31'",
                        "column 'body' is omitted: it has a string of more than 65536 UTF-8 bytes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"AC\\\\DC", "a\\tb", "a\\nb"})
    void backslashEscapeIsAmbiguousOnlyInATabSeparatedFile(String field) throws IOException {
        assertThat(load.loadText("id\ttopic\n1\t" + field).error())
                .asString()
                .contains("line 2", "--csv-strings literal");
        assertThat(load.fetchValues(1)).isNull();

        assertThat(load.loadText("id,topic\n1," + field).error()).isNull();
        selectCsvStrings(CsvStrings.LITERAL);
        assertThat(load.loadText("id\ttopic\n2\t" + field).error()).isNull();
        assertThat(List.of(fetchTopic(1), fetchTopic(2))).containsOnly(field);
    }

    @Test
    void backslashThatStartsNoEscapeIsText() throws IOException {
        assertThat(load.loadText("id\ttopic\n1\tAC\\DC").error()).isNull();
        assertThat(fetchTopic(1)).isEqualTo("AC\\DC");
    }

    private Draft inferAndLoad(Path file) throws IOException {
        Draft draft = CatalogInferrer.inferFeatures(List.of(file), ReadOptions.DEFAULT, CANDIDATE, "default");
        load.features = draft.features();
        assertThat(load.loadFile(file).error()).isNull();
        return draft;
    }

    private void selectCsvStrings(CsvStrings mode) {
        load.readOptions = new ReadOptions("id", DecimalMark.UNKNOWN, mode, CsvQuotes.UNKNOWN);
    }

    private String fetchTopic(long id) {
        return toNullableString(load.fetchValues(id).get("topic"));
    }

    private static String toNullableString(FeatureValue value) {
        return value.isNull() ? null : value.getString();
    }
}
