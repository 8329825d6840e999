package io.trimfan.ingest;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.ingest.TestLoad.AGE;
import static io.trimfan.ingest.TestLoad.CTR;
import static io.trimfan.ingest.TestLoad.TAGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.file.DecimalMark;
import io.trimfan.ingest.file.ReadOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetFormatTest {
    private static final String QUERY = """
            SELECT 'text' AS note, if(i % 5 = 0, NULL, range(i, i + i % 3)) AS tags, (i % 100)::TINYINT AS AGE,
                   {'a': 1, 'b': 2} AS nested, if(i % 7 = 0, i / 4, NULL)::FLOAT AS ctr_7d, i AS id
            FROM range(5000) numbers(i)""";

    @AutoClose
    final TestLoad load = new TestLoad();

    @ParameterizedTest
    @ValueSource(strings = {"uncompressed", "snappy", "zstd", "gzip", "lz4", "brotli"})
    void loadsEveryRowGroup(String compression) throws Exception {
        LoadSummary summary = load.loadFile(load.writeParquet(QUERY, compression));

        assertThat(summary.error()).isNull();
        assertThat(summary.ignoredColumns()).containsExactly("nested", "note");
        assertQueryRows(5000);
    }

    private void assertQueryRows(int rowCount) {
        for (long id = 0; id < rowCount; id++) {
            long[] tags = LongStream.range(id, id + id % 3).toArray();
            assertThat(load.fetchValues(id))
                    .isEqualTo(Map.of(
                            "age", FeatureValue.ofLongs(AGE, id % 100),
                            "ctr_7d", id % 7 == 0 ? FeatureValue.ofDoubles(CTR, id / 4.0) : FeatureValue.NULL,
                            "tags", id % 5 == 0 ? FeatureValue.NULL : FeatureValue.ofLongs(TAGS, tags)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true                          | BOOL    | true
            4294967295::UINTEGER          | INT64   | 4294967295
            9223372036854775807::UBIGINT  | INT64   | 9223372036854775807
            (-5)::SMALLINT                | INT8    | -5
            3::DOUBLE                     | INT32   | 3
            16777215::FLOAT               | INT32   | 16777215
            33554432::FLOAT               | FLOAT32 | 33554432
            16777217::DOUBLE              | INT32   | 16777217
            0.1::DOUBLE                   | FLOAT16 | 0.1
            (-1.25)::DECIMAL(9, 2)        | FLOAT64 | -1.25
            (-1.25)::DECIMAL(30, 10)      | FLOAT64 | -1.25
            9007199254740993::DECIMAL(38, 9) | INT64 | 9007199254740993
            '9007199254740993'            | INT64   | 9007199254740993
            """)
    void convertsColumnToFeatureType(String expression, ValueType type, String expectedValue) throws Exception {
        Feature feature = Feature.of("stats.value", CANDIDATE, type);
        load.features = List.of(feature);
        String query = "SELECT 'text' AS note, '1' AS id, %s AS \"stats.value\"".formatted(expression);

        assertThat(load.loadFile(load.writeParquet(query, "snappy")).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry(feature.name(), FeatureValue.parse(feature, expectedValue));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            if(id = 4500, 200, 1)::UTINYINT AS AGE | 4500 | row 4501, column 3: value 200 does not fit
            18446744073709551615::UBIGINT AS id    | 0    | row 1, column 6: id is '18446744073709551615'
            id::DOUBLE AS id                       | 0    | id is a floating-point number
            nullif(id, 70) AS id                   | 70   | row 71, column 6: id is null
            nullif(AGE, 2) AS AGE                  | 2    | row 3, column 3: feature 'age' is null
            [1, NULL] AS tags                      | 0    | 'tags' has a null element
            [1, 16777217]::FLOAT[] AS tags         | 0    | 'tags' is a float32 number that may have lost digits
            [9007199254740993]::DOUBLE[] AS tags   | 0    | 'tags' is a float64 number that may have lost digits
            [[1]] AS tags                          | 0    | 'tags' has type struct, map or nested list
            DATE '1970-01-02' AS AGE               | 0    | 'age' has type DATE
            """)
    void stopsAtValueThatDoesNotFit(String replacement, long expectedRowCount, String expectedText) throws Exception {
        LoadSummary summary = load.loadFile(
                load.writeParquet("SELECT * REPLACE (%s) FROM (%s)".formatted(replacement, QUERY), "snappy"));

        assertThat(summary.error()).contains("rows.parquet", expectedText);
        assertThat(summary.writtenRowCount()).isEqualTo(expectedRowCount);
    }

    @Test
    void refusesFloatThatMayBeARoundedInteger() throws Exception {
        load.features = List.of(Feature.of("views", CANDIDATE, ValueType.INT64));
        String query = "SELECT i AS id, (16777213 + 2 * i)::FLOAT AS views FROM range(3) numbers(i)";

        LoadSummary summary = load.loadFile(load.writeParquet(query, "snappy"));

        assertThat(summary.error())
                .contains("row 3, column 2", "'views' is a float32 number that may have lost digits");
        assertThat(summary.writtenRowCount()).isEqualTo(2);
    }

    @Test
    void acceptsFileWithoutRows() throws Exception {
        LoadSummary summary = load.loadFile(load.writeParquet(QUERY + " LIMIT 0", "snappy"));

        assertThat(summary.error()).isNull();
        assertThat(summary.completedFileCount()).isOne();
    }

    @Test
    void refusesTruncatedFile() throws Exception {
        byte[] bytes = Files.readAllBytes(load.writeParquet(QUERY, "snappy"));
        Path file = Files.write(load.directory.resolve("truncated.parquet"), Arrays.copyOf(bytes, bytes.length / 2));

        assertThat(load.loadFile(file).error()).contains("truncated.parquet: the Parquet footer is missing");
    }

    @Test
    void mutatedFilesLoadCompletelyOrNameTheFile() throws Exception {
        Path file = load.writeParquet(QUERY + " LIMIT 20", "snappy");
        byte[] original = Files.readAllBytes(file);
        Random random = new Random(1);
        for (int trial = 0; trial < 500; trial++) {
            byte[] bytes = original.clone();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();

            LoadSummary summary = load.loadFile(Files.write(file, bytes), null);

            if (summary.validRowCount() != 20) {
                assertThat(summary.error()).startsWith(file.toString());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty-first-page.parquet", "empty-middle-page.parquet"})
    void skipsDataPageWithoutValues(String name) throws Exception {
        Feature likeCount = Feature.of("like_count", CANDIDATE, ValueType.INT32);
        load.features = List.of(likeCount);

        assertThat(load.loadFile(Path.of("src/test/resources", name)).error()).isNull();
        assertThat(LongStream.of(11, 12, 13)
                        .mapToObj(id -> load.fetchValues(id).get("like_count").getLong(0)))
                .containsExactly(70L, 80L, 90L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"spark-lz4.parquet", "fastparquet-lz4.parquet"})
    void readsBothFramingsOfLegacyLz4(String name) throws Exception {
        load.features = List.of(AGE);

        assertThat(load.loadFile(Path.of("src/test/resources", name)).writtenRowCount())
                .isEqualTo(5);
        for (long age = 0; age < 5; age++) {
            assertThat(load.fetchValues(age + 1)).containsEntry("age", FeatureValue.ofLongs(AGE, age));
        }
    }

    @ParameterizedTest
    @CsvSource({"range-index.parquet, id", "unnamed-range-index.parquet, __index_level_0__"})
    void readsIdsFromPandasRangeIndex(String name, String idColumn) throws Exception {
        load.features = List.of(AGE);
        load.readOptions = new ReadOptions(idColumn, DecimalMark.UNKNOWN);

        assertThat(load.loadFile(Path.of("src/test/resources", name)).writtenRowCount())
                .isEqualTo(5);
        for (long age = 0; age < 5; age++) {
            assertThat(load.fetchValues(100 - 3 * age)).containsEntry("age", FeatureValue.ofLongs(AGE, age));
        }
    }

    @ParameterizedTest
    @CsvSource({"unnamed-range-index.parquet, missing: [id]", "filtered-range-index.parquet, index=True"})
    void refusesRangeIndexThatMayNotHoldTheIds(String name, String expectedText) throws Exception {
        load.features = List.of(AGE);

        LoadSummary summary = load.loadFile(Path.of("src/test/resources", name));

        assertThat(summary.error()).contains(expectedText);
        assertThat(summary.writtenRowCount()).isZero();
    }

    /** DuckDB writes none of these: version 2 pages, checksums, float16, several pages per column chunk. */
    @Test
    void loadsPyArrowFixture() throws Exception {
        LoadSummary summary = load.loadFile(Path.of("src/test/resources/pyarrow.parquet"));

        assertThat(summary.error()).isNull();
        assertQueryRows(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4})
    void nullInFixedSizeArrayColumnShiftsNoRow(int nullRemainder) throws Exception {
        String query =
                "SELECT i AS id, 1 AS age, if(i %% 5 = %d, NULL, [i, 0, 1])::BIGINT[3] AS tags, 0.5 AS ctr_7d FROM range(5000) numbers(i)"
                        .formatted(nullRemainder);

        assertThat(load.loadFile(load.writeParquet(query, "snappy")).error()).isNull();

        for (long id = 0; id < 5000; id++) {
            assertThat(load.fetchValues(id))
                    .containsEntry(
                            "tags", id % 5 == nullRemainder ? FeatureValue.NULL : FeatureValue.ofLongs(TAGS, id, 0, 1));
        }
    }

    @Test
    void refusesRowGroupWhoseRowsLeaveValuesUnread() throws Exception {
        Path file = load.writeParquet(QUERY + " LIMIT 20", "snappy");
        byte[] bytes = Files.readAllBytes(file);
        int footerOffset = bytes.length - 8 - Bytes.getInt(bytes, bytes.length - 8);
        FileMetaData footer =
                Util.readFileMetaData(new ByteArrayInputStream(bytes, footerOffset, bytes.length - footerOffset));
        footer.setNum_rows(19).getRow_groups().getFirst().setNum_rows(19);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(bytes, 0, footerOffset);
        Util.writeFileMetaData(footer, output);
        output.write(ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(output.size() - footerOffset)
                .put(bytes, bytes.length - 4, 4)
                .array());

        LoadSummary summary = load.loadFile(Files.write(file, output.toByteArray()));

        assertThat(summary.error())
                .contains("rows.parquet", "column 'tags' has 1 more values than the rows of its row group");
        assertThat(summary.writtenRowCount()).isZero();
    }

    /** R's nanoparquet 0.4.3 names the encoding PLAIN for levels that a column does not have. */
    @Test
    void ignoresTheEncodingOfAbsentLevels() throws Exception {
        Feature feature = Feature.of("like_count", CANDIDATE, ValueType.INT32);
        load.features = List.of(feature);

        assertThat(load.loadFile(Path.of("src/test/resources/nanoparquet.parquet"))
                        .error())
                .isNull();
        for (long id = 1; id <= 3; id++) {
            assertThat(load.fetchValues(id)).containsEntry("like_count", FeatureValue.ofLongs(feature, 10 * id));
        }
    }
}
