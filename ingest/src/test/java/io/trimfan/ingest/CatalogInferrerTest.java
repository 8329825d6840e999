package io.trimfan.ingest;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.ingest.TestLoad.AGE;
import static io.trimfan.ingest.TestLoad.CTR;
import static io.trimfan.ingest.TestLoad.TAGS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.CatalogInferrer.Draft;
import io.trimfan.ingest.file.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogInferrerTest {
    private static final Feature EMBEDDING =
            Feature.of("embedding", CANDIDATE, ValueType.FLOAT32).withDimension(2);

    @AutoClose
    final TestLoad load = new TestLoad();

    /** Infers a catalog, and asserts that the file loads with it. */
    private Draft inferAndLoad(Path file) throws IOException {
        Draft draft = CatalogInferrer.inferFeatures(List.of(file), ReadOptions.DEFAULT, CANDIDATE, "default");
        load.features = draft.features();
        load.ignoreUnknownKeys = true;
        assertThat(load.loadFile(file).error()).isNull();
        return draft;
    }

    @Test
    void infersJsonTypesFromAllRows() throws IOException {
        Draft draft = inferAndLoad(load.writeText("rows.jsonl", """
                {"id":1,"ctr_7d":0,"tags":[1],"embedding":[1,2],"video":true,"author":1,"time":1.5,"title":"a"}
                {"id":2,"ctr_7d":0.5,"tags":[],"embedding":[0.5,2],"video":false,"author":"5000000000","time":17e8}
                {"id":3,"ctr_7d":NaN,"embedding":[3,4],"video":true,"author":3,"time":2,"place":{"x":1}}
                """));

        assertThat(draft.features())
                .containsExactly(
                        CTR,
                        TAGS,
                        EMBEDDING,
                        Feature.of("video", CANDIDATE, ValueType.BOOL),
                        Feature.of("author", CANDIDATE, ValueType.INT64),
                        Feature.of("time", CANDIDATE, ValueType.FLOAT64),
                        Feature.of("title", CANDIDATE, ValueType.STRING).asNullable());
        assertThat(draft.notes()).containsExactly("column 'place' is omitted: it has type JSON object");
    }

    @Test
    void infersCsvTypesAndNotesEmptyColumn() throws IOException {
        Draft draft = inferAndLoad(load.writeText("rows.csv", ";ID;ctr_7d;likes;unused\n0;1;0,5;3;\n1;2;;4;\n"));

        assertThat(draft.features())
                .containsExactly(
                        CTR,
                        Feature.of("likes", CANDIDATE, ValueType.INT32),
                        Feature.of("unused", CANDIDATE, ValueType.FLOAT32).asNullable());
        assertThat(draft.notes()).containsExactly("column 'unused' has no values, so check its type");
    }

    @ParameterizedTest
    @CsvSource({
        "0.5, -0.25, FLOAT32",
        "0.10000000149011612, 16777216, FLOAT32",
        "0.5, 0.1, FLOAT64",
        "3.0, 25000.0, FLOAT64",
        "0.5, 48.858372, FLOAT64",
        "0.5, 1e-60, FLOAT64",
        "0.5, 16777217, FLOAT64",
        "1, +9007199254740993, INT64"
    })
    void selectsTypeThatHoldsEveryValueExactly(String first, String second, ValueType type) throws IOException {
        Draft draft = inferAndLoad(load.writeText("rows.csv", "id,x\n1," + first + "\n2," + second));

        assertThat(draft.features()).containsExactly(Feature.of("x", CANDIDATE, type));
    }

    @Test
    void inferredTypesNeverChangeRandomNumbers() throws IOException {
        Random random = new Random(1);
        List<String> texts = Stream.<Number>generate(() -> switch (random.nextInt(4)) {
                    case 0 -> Float.valueOf(random.nextFloat());
                    case 1 -> Double.valueOf(random.nextFloat());
                    case 2 -> Double.valueOf(random.nextGaussian());
                    default -> Integer.valueOf(random.nextInt() >> random.nextInt(Integer.SIZE));
                })
                .limit(500)
                .map(Number::toString)
                .toList();
        String header =
                IntStream.range(0, texts.size()).mapToObj(index -> ",x" + index).collect(joining());

        inferAndLoad(load.writeText(
                "rows.csv", "id%s\n1%s\n2,%s".formatted(header, ",0.5".repeat(texts.size()), String.join(",", texts))));

        Map<String, FeatureValue> values = load.fetchValues(2);
        for (int index = 0; index < texts.size(); index++) {
            assertThat(values.get("x" + index).getDouble(0)).isEqualTo(Double.parseDouble(texts.get(index)));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 18446744073709551615, exceeds int64", "0.5, 9007199254740993, above 2^53"})
    void omitsColumnThatNoTypeHolds(String first, String second, String expectedText) throws IOException {
        Draft draft = inferAndLoad(load.writeText("rows.csv", "id,age,x\n1,1," + first + "\n2,1," + second));

        assertThat(draft.notes()).singleElement().asString().contains("'x' is omitted", expectedText);
    }

    @Test
    void widensDeclaredTypeForTheValuesOfAnotherFile() throws Exception {
        Path directory = load.writeText("table/z.csv", "id,x\n2,0.1").getParent();
        Files.move(load.writeParquet("SELECT 1 AS id, 0.5::FLOAT AS x", "snappy"), directory.resolve("a.parquet"));

        assertThat(inferAndLoad(directory).features()).containsExactly(Feature.of("x", CANDIDATE, ValueType.FLOAT64));
    }

    @ParameterizedTest
    @CsvSource({
        "Total, 3, 'not an integer in every row'",
        "'', 3, 'not an integer in every row'",
        "1, $3.50, 'has numbers'"
    })
    void notesRowOrUnitThatChangesTheDraft(String id, String value, String expectedText) throws IOException {
        Path file = load.writeText("rows.csv", "id,x\n" + id + "," + value);

        Draft draft = CatalogInferrer.inferFeatures(List.of(file), ReadOptions.DEFAULT, CANDIDATE, "default");

        assertThat(draft.notes()).singleElement().asString().contains(expectedText);
    }

    @Test
    void omitsColumnsWithNonFiniteValues() throws Exception {
        Draft draft = inferAndLoad(load.writeParquet(
                "SELECT 1 AS id, 2::TINYINT AS age, 'inf'::DOUBLE AS ratio, [1, 'nan'::FLOAT] AS embedding, '1e999' AS code",
                "zstd"));

        assertThat(draft.features()).containsExactly(AGE);
        assertThat(draft.notes()).hasSize(3).allMatch(note -> note.contains("which no feature can hold"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"id\":1,\"x\":0.5,\"unit\":\"inf\"}\n{\"id\":2,\"x\":Infinity,\"unit\":\"cav\"}",
                "id,x,unit\n1,0.5,inf\n2,-inf,cav"
            })
    void omitsTextColumnOfNumbersWithInfinity(String text) throws IOException {
        Draft draft = inferAndLoad(load.writeText("rows", text));

        assertThat(draft.features()).containsExactly(Feature.of("unit", CANDIDATE, ValueType.STRING));
        assertThat(draft.notes()).singleElement().asString().contains("'x' is omitted", "Infinity");
    }

    @Test
    void omitsParquetColumnWithNullElement() throws Exception {
        Draft draft = inferAndLoad(
                load.writeParquet("SELECT 1 AS id, [1, NULL]::FLOAT[] AS embedding, 2::TINYINT AS age", "zstd"));

        assertThat(draft.features()).containsExactly(AGE);
        assertThat(draft.notes()).singleElement().asString().contains("'embedding' is omitted", "null");
    }

    @Test
    void includesPartitionColumns() throws IOException {
        load.writeText("table/day=9/rows.jsonl", "{\"id\":1}");

        assertThat(inferAndLoad(load.directory.resolve("table")).features())
                .containsExactly(Feature.of("day", CANDIDATE, ValueType.INT32));
    }

    @Test
    void keepsDeclaredParquetTypes() throws Exception {
        Draft draft = inferAndLoad(load.writeParquet("""
                SELECT i AS id, i::TINYINT AS age, nullif(i, 1)::FLOAT AS ctr_7d, if(i = 0, NULL, range(i)) AS tags,
                       [i, 1]::FLOAT[2] AS embedding, i::UINTEGER AS views, DATE '2020-01-01' AS day
                FROM range(3) numbers(i)""", "zstd"));

        assertThat(draft.features())
                .containsExactly(AGE, CTR, TAGS, EMBEDDING, Feature.of("views", CANDIDATE, ValueType.INT64));
        assertThat(draft.notes()).singleElement().asString().contains("'day' is omitted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,000", "1,5", "12,7,3", "[deleted]", "{name}"})
    void textColumnMayHaveAValueThatResemblesANumberOrAnArray(String caption) throws IOException {
        Draft draft =
                inferAndLoad(load.writeText("rows", "id,ctr,caption\n1,0.5,nice\n2,0.25,\"%s\"\n".formatted(caption)));

        assertThat(draft.features())
                .containsExactly(
                        Feature.of("ctr", CANDIDATE, ValueType.FLOAT32),
                        Feature.of("caption", CANDIDATE, ValueType.STRING));
    }

    @ParameterizedTest
    @ValueSource(strings = {"inf", "unknown"})
    void columnOfDecimalCommasAndWordsHasANote(String word) throws IOException {
        Draft draft = inferAndLoad(load.writeText("rows", "id;age;ratio\n1;1;0,5\n2;2;%s\n".formatted(word)));

        assertThat(draft.notes()).singleElement().asString().contains("'ratio'");
    }
}
