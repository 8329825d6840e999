package io.trimfan.ingest;

import static io.trimfan.ingest.TestLoad.AGE;
import static io.trimfan.ingest.TestLoad.CTR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.file.CsvQuotes;
import io.trimfan.ingest.file.CsvStrings;
import io.trimfan.ingest.file.DecimalMark;
import io.trimfan.ingest.file.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryLoadTest {
    private static final String ROW = "{\"id\":1,\"age\":1}";

    @AutoClose
    final TestLoad load = new TestLoad();

    private final Path table = load.directory.resolve("table");

    @ParameterizedTest
    @CsvSource({
        "day=8/6262be22a2ad4fe4-0.jsonl, day=8/da15bd0c33c74fe1-0.jsonl",
        "part-00000-7f3a-c000, part-00001-1b9e-c000",
        "region=eu/part-0, region=us/part-1",
        "new, old",
        "day=9/b, day=10/a",
        "date=2027-01-08/a, date=2027-01-09/a",
        "part-1, part-2",
        "server-1, server-2",
        "rows-1798761599, rows-1798761600"
    })
    void filesOfADirectoryMustAgreeWhateverTheirNames(String firstName, String secondName) throws IOException {
        Path first = load.writeText("table/" + firstName, "id,age,ctr_7d,tags\n2,7,,\n1,2,,");
        Path second = load.writeText("table/" + secondName, ROW);
        for (boolean lastFileWins : new boolean[] {false, true}) {
            load.lastFileWins = lastFileWins;
            assertThat(load.loadFile(table).error()).contains("id 1 has different values", firstName, secondName);
            assertThat(load.fetchValues(2)).isNull();
        }

        assertThat(load.loadFiles(List.of(second, first), load.store).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 2));

        load.lastFileWins = false;
        load.writeText("table/" + secondName, ROW + "\n{\"id\":1,\"age\":2}");
        assertThat(load.loadFile(table).writtenRowCount()).isEqualTo(4);
    }

    @Test
    void daysWithoutAMonthDoNotSelectTheOlderRow() throws IOException {
        load.writeText("table/day=25/a", ROW);
        load.writeText("table/day=15/a", "{\"id\":1,\"age\":2}");

        var _ = load.loadFile(table);

        Map<String, FeatureValue> values = load.fetchValues(1);
        assertThat(values == null ? null : values.get("age")).isNotEqualTo(FeatureValue.ofLongs(AGE, 1));
    }

    @Test
    void argumentsWithoutOrderAreWrittenUpToInvalidRow() throws IOException {
        List<Path> files = List.of(load.writeText("east", ROW), load.writeText("west", "{\"id\":2}"));

        LoadSummary summary = load.loadFiles(files, load.store);

        assertThat(summary.error()).containsOnlyOnce("west, line 1");
        assertThat(summary.writtenRowCount()).isEqualTo(1);
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void pipeIsReadOnceBesideFilesWithoutOrder() throws Exception {
        load.writeText("table/east", ROW);
        load.writeText("table/west", "{\"id\":2,\"age\":1}");
        Path pipe = load.directory.resolve("updates");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        FutureTask<Path> writer = new FutureTask<>(() -> Files.writeString(pipe, "{\"id\":1,\"age\":9}"));
        Thread.ofPlatform().daemon().start(writer);

        assertThat(load.loadFiles(List.of(table, pipe), load.store).writtenRowCount())
                .isEqualTo(3);

        assertThat(writer.get()).isEqualTo(pipe);
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 9));
    }

    @Test
    void nullPartitionOfStringFeatureIsAmbiguous() throws IOException {
        Feature country =
                Feature.of("country", Scope.CANDIDATE, ValueType.STRING).asNullable();
        load.features = List.of(CTR, country);
        load.writeText("table/ctr_7d=NULL/country=NA/rows", "id\n1");
        load.writeText("table/ctr_7d=NULL/country=NULL/rows", "id\n2");

        assertThat(load.loadFile(table).error()).contains("'NULL' of 'country' is ambiguous");

        load.readOptions = new ReadOptions("id", DecimalMark.UNKNOWN, CsvStrings.NORMALIZED, CsvQuotes.UNKNOWN);
        assertThat(load.loadFile(table).error()).isNull();
        assertThat(load.fetchValues(1)).doesNotContainEntry("country", FeatureValue.NULL);
        assertThat(load.fetchValues(2)).isEqualTo(Map.of("ctr_7d", FeatureValue.NULL, "country", FeatureValue.NULL));

        load.readOptions = new ReadOptions("id", DecimalMark.UNKNOWN, CsvStrings.LITERAL, CsvQuotes.UNKNOWN);
        assertThat(load.loadFile(table).error()).isNull();
        assertThat(load.fetchValues(2)).doesNotContainEntry("country", FeatureValue.NULL);
    }

    @ParameterizedTest
    @CsvSource({"snapshot, corrections", "base, delta", "part-9, part-10", "day=1/b, day=2/a"})
    void laterArgumentWinsOnlyOnRequest(String firstName, String secondName) throws IOException {
        List<Path> files = List.of(load.writeText(firstName, ROW), load.writeText(secondName, "{\"id\":1,\"age\":2}"));

        assertThat(load.loadFiles(files, load.store).error()).contains("id 1 has different values", "--last-file-wins");
        assertThat(load.fetchValues(1)).isNull();

        load.lastFileWins = true;
        assertThat(load.loadFiles(files, load.store).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 2));
    }

    @Test
    void laterArgumentSupersedesConflictingRows() throws IOException {
        Path older = load.writeText("table/day=9/a", ROW).getParent();
        load.writeText("table/day=9/b", "{\"id\":1,\"age\":2}");
        Path newer = load.writeText("table/day=10/c", "{\"id\":1,\"age\":3}").getParent();
        load.lastFileWins = true;

        assertThat(load.loadFiles(List.of(newer, older), load.store).error()).contains("id 1 has different values");
        assertThat(load.loadFiles(List.of(older, newer), load.store).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "csv"})
    void partitionDirectoriesSupplyFeatures(String format) throws Exception {
        load.features = List.of(AGE, CTR);
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "COPY (FROM (VALUES (1, -3, 0.25), (2, 7, NULL)) t(id, Age, ctr_7d)) TO '%s' (FORMAT %s, PARTITION_BY (Age, ctr_7d))"
                            .formatted(table, format));
        }

        assertThat(load.loadFile(table).error()).isNull();
        assertThat(load.fetchValues(1))
                .isEqualTo(Map.of("age", FeatureValue.ofLongs(AGE, -3), "ctr_7d", FeatureValue.ofDoubles(CTR, 0.25)));
        assertThat(load.fetchValues(2))
                .isEqualTo(Map.of("age", FeatureValue.ofLongs(AGE, 7), "ctr_7d", FeatureValue.NULL));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"id\":1,\"age\":5}\n", "id,age\n1,5"})
    void valueInFileTakesPrecedenceOverPartition(String text) throws IOException {
        load.features = List.of(AGE, CTR);
        Path file = load.writeText("table/sale=5%/age=1/ctr_7d=2%2E5e+1/rows", text);

        assertThat(load.loadFile(file).ignoredColumns()).containsExactly("sale");
        assertThat(load.fetchValues(1))
                .isEqualTo(Map.of("age", FeatureValue.ofLongs(AGE, 5), "ctr_7d", FeatureValue.ofDoubles(CTR, 25)));
    }

    @Test
    void linkToPartitionSuppliesItsColumn() throws IOException {
        Path partition = load.writeText("table/ctr_7d=0.25/rows", ROW).getParent();

        assertThat(load.loadFile(Files.createSymbolicLink(load.directory.resolve("latest"), partition))
                        .error())
                .isNull();

        assertThat(load.fetchValues(1)).containsEntry("ctr_7d", FeatureValue.ofDoubles(CTR, 0.25));
    }

    @Test
    void partitionValueThatDoesNotFitIsAnError() throws IOException {
        load.writeText("table/age=300/rows", "{\"id\":1}");

        assertThat(load.loadFile(table).error()).contains("age=300", "value 300 does not fit");
    }

    @ParameterizedTest
    @CsvSource({
        "Delta Lake, day=1/part-0.parquet, _delta_log/00000000000000000000.json",
        "Iceberg, data/day=1/00000-0.parquet, metadata/00001-5f2c.metadata.json",
        "Iceberg, data/00000-0.parquet, metadata/v1.metadata.json",
        "Hudi, 2026/01/a.parquet, .hoodie/hoodie.properties",
        "Paimon, bucket-0/data-0.parquet, snapshot/snapshot-1 schema/schema-0",
        "Lance, data/0.lance, _versions/1.manifest",
        "Spark Structured Streaming, part-0.parquet, _spark_metadata/0",
        "Hive ACID, delta_0000002_0000002_0000/000000_0, _orc_acid_version",
        "Hive ACID, base_0000002/000000_0, _orc_acid_version",
        "DuckLake, ducklake-0197a1c2-7b1e-7c3d-9f00-0123456789ab.parquet, _SUCCESS"
    })
    void tableWithLogIsRefusedByAnyPath(String format, String dataName, String logNames) throws IOException {
        Path dataFile = load.writeText("lake/table/" + dataName, ROW);
        for (String name : logNames.split(" ", -1)) {
            load.writeText("lake/table/" + name, "");
        }
        Path link = Files.createSymbolicLink(load.directory.resolve("link"), dataFile);

        for (Path path : List.of(load.directory.resolve("lake"), dataFile.getParent(), dataFile, link)) {
            assertThatThrownBy(() -> load.loadFile(path)).hasMessageContainingAll(format, "export");
        }
        assertThat(load.fetchValues(1)).isNull();
    }

    @Test
    void ordinaryDirectoriesWithSimilarNamesAreRead() throws IOException {
        for (String name :
                List.of("metadata/rows.json", "snapshot/snapshot-1", "base_20260101/rows", "delta_1_2/rows")) {
            load.writeText("table/" + name, ROW);
        }

        assertThat(load.loadFile(table).writtenRowCount()).isEqualTo(4);
    }
}
