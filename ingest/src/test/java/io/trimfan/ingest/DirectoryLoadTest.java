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
import org.junitpioneer.jupiter.ExpectedToFail;

class DirectoryLoadTest {
    private static final String ROW = "{\"id\":1,\"age\":1}";

    @AutoClose
    final TestLoad load = new TestLoad();

    private final Path table = load.directory.resolve("table");

    @ParameterizedTest
    @CsvSource({
        "day=9/b, day=10/a",
        "_day=9/b, _day=10/a",
        "day=2/b, day=15/a",
        "posts-2027-01-08-23, posts-2027-01-08-24",
        "posts_20270108_059, posts_20270108_060",
        "posts-2027-01-08-23, posts-2027-01-08-100",
        "posts-2027-12, posts-2027-13",
        "part.1.csv, part.2.csv",
        "rows-2027-01-08-0930, rows-2027-01-08-1000",
        "rows-2027-01-08T09-30-00, rows-2027-01-08T09-30-01",
        "posts.csv.2027-01-08, posts.csv.2027-01-09",
        "posts-2026-10-25T02:15:00+02:00, posts-2026-10-25T02:30:00+02:00",
        "posts-2026-10-24T00:00:00+02:00, posts-2026-10-26T00:00:00+01:00",
        "posts-2027-01-08 01.30.00 PM, posts-2027-01-08 02.30.00 PM",
        "day=1/b, day=100/a",
        "year=2027/day=1/b, year=2027/day=100/a",
        "year=2027/day=001/b, year=2027/day=020/a",
        "20270109_103000-0029, 20270109_113000-0030",
        "20270109_011500-05, 20270109_013000-04",
        "20261101_101500-05, 20261101_103000-04",
        "20261101_011500-09, 20261101_013000-01",
        "20261101_011500-04, 20261101_013000-05",
        "20261101_011500.654321-0500, 20261101_013000.123456-0500",
        "rows-1798761599-05, rows-1798761600-04",
        "year=2027/month=1/b, year=2027/month=12/a",
        "posts_20261101_011500-0500, posts_20261101_013000-0500",
        "month=2027-01/day=1/b, month=2027-01/day=31/a",
        "year=2025/month=12/a, year=2026/month=1/a",
        "date=2026-9-30/a, date=2026-10-1/a",
        "version=9/a, version=10/a",
        "version=1.8/a, version=1.9/a",
        "time=1798761599999998/b, time=1798761599999999/a",
        "event_date=2026-12-31/part-1, event_date=2027-01-01/part-0",
        "date=2027-01-08/hour=9/b, date=2027-01-08/hour=10/a",
        "date=2027-01-08/hour=23/b, date=2027-01-09/hour=0/a",
        "year=2027/month=1/day=31/b, year=2027/month=2/day=1/a",
        "date=2027-01-08/da15bd0c33c1798761600f82767a0938c-0, date=2027-01-09/6262be22a2ad1798761599bc26547fd62-0",
        "batch=0/date=2027-01-31/a, batch=1/date=2027-02-01/a",
        "rows-2027-01-08-23, rows-2027-01-09-00",
        "rows-2027-01-08-7, rows-2027-01-09-0",
        "2027/01/31/a, 2027/02/01/a",
        "ts=2027-01-01 09%3A59%3A00/a, ts=2027-01-01 10%3A00%3A00/a",
        "rows-20261231-235959, rows-20270101-000000",
        "rows-20270101-095959, rows-20270101-100000",
        "rows-1798761599, rows-1798761600",
        "05.01.2027, 06.01.2027",
        "day=1/part-1, day=2/part-0",
        "part-9, part-10",
        "part-009, part-10",
        "2026/9/a, 2026/10/a"
    })
    void laterFileWinsWithNumbersComparedByValue(String earlierName, String laterName) throws IOException {
        load.writeText("table/" + earlierName, ROW);
        load.writeText("table/" + laterName, "{\"id\":1,\"age\":2}");

        assertThat(load.loadFile(table).writtenRowCount()).isEqualTo(2);
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 2));
    }

    @ParameterizedTest
    @CsvSource({
        "day=8/6262be22a2ad4fe4-0.jsonl, day=8/da15bd0c33c74fe1-0.jsonl",
        "part-00000-7f3a-c000, part-00001-1b9e-c000",
        "region=eu/part-0, region=us/part-1",
        "new, old"
    })
    void filesWithoutOrderMustAgree(String firstName, String secondName) throws IOException {
        Path first = load.writeText("table/" + firstName, "id,age,ctr_7d,tags\n2,7,,\n1,2,,");
        Path second = load.writeText("table/" + secondName, ROW);
        assertThat(load.loadFile(table).error()).contains("id 1 has different values", firstName, secondName);
        assertThat(load.fetchValues(2)).isNull();

        assertThat(load.loadFiles(List.of(second, first), load.store).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 2));

        load.writeText("table/" + secondName, ROW + "\n{\"id\":1,\"age\":2}");
        assertThat(load.loadFile(table).writtenRowCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({
        "01-01-2027, 31-12-2026",
        "posts_01.02.2027, posts_31.01.2027",
        "01-01-27, 12-31-26",
        "01012027, 31122026",
        "010127, 311226",
        "01/02/2027/a, 31/01/2027/a",
        "date=01-02-2027/a, date=31-01-2027/a",
        "day=1/month=2/a, day=31/month=1/a",
        "visibility=0/a, visibility=1/a",
        "date=__HIVE_DEFAULT_PARTITION__/a, date=2026-01-01/a",
        "export-17344, export-48213",
        "version=1.10/a, version=1.9/a",
        "version=1.25/a, version=1.5/a",
        "month=2026.10/a, month=2026.9/a",
        "batch=0/date=2027-01-09/a, batch=1/date=2027-01-08/a",
        "batch=0/year=2027/month=2/a, batch=1/year=2027/month=1/a",
        "expires=2027-02-01/a, expires=2027-03-01/a",
        "timestamp=01022027/a, timestamp=31012027/a",
        "hour=01/a, hour=23/a",
        "day=1/a, day=31/a",
        "day=14/a, day=28/a",
        "posts.jsonl.1, posts.jsonl.2",
        "posts.out.1, posts.out.2",
        "posts_2027-01-08_01-30-00_PM, posts_2027-01-08_12-30-00_PM",
        "posts 2027-01-08 at 1.30.00 PM, posts 2027-01-08 at 12.30.00 PM",
        "posts-2026-11-01 01:15:00 -0500, posts-2026-11-01 01:30:00 -0400",
        "posts-2026-11-01T01-15-00-0500, posts-2026-11-01T01-30-00-0400",
        "2027-01-08/20:00:00+00:00, 2027-01-09/01:00:00+09:00",
        "version=2/day=1/a, version=2/day=31/a",
        "date=1/a, date=31/a",
        "posts-2026-10-25T02:15:00+01:00, posts-2026-10-25T02:30:00+02:00",
        "ts=2027-01-08 23%3A00%3A00-08%3A00/a, ts=2027-01-09 01%3A00%3A00-05%3A00/a",
        "posts-20261101T011500-0500, posts-20261101T013000-0400",
        "posts_20261101_011500-0500, posts_20261101_013000-0400",
        "posts_2026-11-01_01-15-00-0500, posts_2026-11-01_01-30-00-0400",
        "posts_20261101011500-0500, posts_20261101013000-0400",
        "20261101_011500.654321-0500, 20261101_013000.123456-0400",
        "20270109_090000.654321-0800, 20270109_100000.123456-0500",
        "20270109_090000_UTC-0800, 20270109_100000_UTC-0500",
        "20261101_011500_GMT-0500, 20261101_013000_GMT-0400",
        "20261101_011500-05, 20261101_013000-04",
        "2025-11-02_01-15-00_Pacific-8.csv, 2025-11-02_01-30-00_Pacific-7.csv",
        "posts_2026-11-01T01_15_00-05_00, posts_2026-11-01T01_30_00-04_00",
        "posts_2026-11-01T01-15-00_-0500, posts_2026-11-01T01-30-00_-0400",
        "2027-01-08/01/30PM, 2027-01-08/12/30PM",
        "2027-01-08/01/30PM, 2027-01-08/11/30AM",
        "year=2027/day=1/a, year=2027/day=31/a",
        "year=2027/hour=1/a, year=2027/hour=23/a",
        "posts-2027-01-08 01.30.00 PM, posts-2027-01-08 12.30.00 PM",
        "day=20/month=Feb/a, day=25/month=Jan/a",
        "01/Feb/2027/a, 31/Jan/2027/a",
        "day=01/posts-2027-02-01-bb, day=31/posts-2027-01-31-aa",
        "top2000-01-02-27, top2000-31-01-27",
        "top2000-01-02-27, top2000-05-01-27",
        "01/02/27/a, 31/01/27/a",
        "14/01/27.csv, 16/12/26.csv",
        "posts-01-02, posts-12-30",
        "part-01, part-1"
    })
    void numbersThatShowNoAgeOrderNoFiles(String firstName, String secondName) throws IOException {
        load.writeText("table/" + firstName, ROW);
        load.writeText("table/" + secondName, "{\"id\":1,\"age\":2}");

        assertThat(load.loadFile(table).error()).contains("id 1 has different values", firstName, secondName);
        assertThat(load.fetchValues(1)).isNull();

        load.lastFileWins = true;
        assertThat(load.loadFile(table).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 2));
    }

    @ParameterizedTest
    @CsvSource({"day-12.csv, day-1.csv", "a.csv, B.csv", "ab.csv, a-c.csv", "a_1.csv, a-2.csv", "base, delta"})
    void filesInTheOrderOfAnyLocaleMustAgree(String firstName, String secondName) throws IOException {
        List<Path> files = List.of(load.writeText(firstName, ROW), load.writeText(secondName, "{\"id\":1,\"age\":2}"));

        assertThat(load.loadFiles(files, load.store).error()).contains("id 1 has different values", "--last-file-wins");
        assertThat(load.fetchValues(1)).isNull();
    }

    @Test
    @ExpectedToFail("K139: day=25 counts as later than the next month's day=15, since no month is given")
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
    @CsvSource({
        "6262be22a2ad4fe4b1d28bc26547fd62-0, da15bd0c33c74fe18f082767a0938c5c-0",
        "part-00000-0197a1c2-7b1e-7c3d-9f00-0123456789ab-c000, part-00000-f197a1c2-7b1e-7c3d-9f00-0123456789ab-c000",
        "part-10, part-9",
        "february, january",
        "day=10/a, day=9/a"
    })
    void filesInTheOrderOfAWildcardMustAgree(String firstName, String secondName) throws IOException {
        Path other = load.writeText("z", "{\"id\":2,\"age\":1}");
        Path first = load.writeText(firstName, "{\"id\":1,\"age\":2}");
        Path second = load.writeText(secondName, ROW);
        assertThat(load.loadFiles(List.of(other, first, second), load.store).error())
                .contains("id 1 has different values", firstName, secondName);
        assertThat(load.fetchValues(1)).isNull();

        assertThat(load.loadFiles(List.of(second, first), load.store).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 2));
    }

    @ParameterizedTest
    @CsvSource({
        "snapshot, corrections",
        "part-1, part-2",
        "day=1/da15bd0c33c74fe18f082767a0938c5c-0, day=2/6262be22a2ad4fe4b1d28bc26547fd62-0"
    })
    void laterArgumentWins(String firstName, String secondName) throws IOException {
        List<Path> files = List.of(load.writeText(firstName, ROW), load.writeText(secondName, "{\"id\":1,\"age\":2}"));

        assertThat(load.loadFiles(files, load.store).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 2));
    }

    @Test
    void laterPartitionSupersedesConflictingRows() throws IOException {
        load.writeText("table/day=8/a", ROW);
        load.writeText("table/day=8/b", "{\"id\":1,\"age\":2}");
        load.writeText("table/day=9/c", "{\"id\":1,\"age\":3}");
        assertThat(load.loadFile(table).error()).isNull();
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
