package io.trimfan.ingest;

import static io.trimfan.ingest.TestLoad.AGE;
import static io.trimfan.ingest.TestLoad.CTR;
import static io.trimfan.store.EntityEvent.NO_EVENT_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.EventOptions.Nulls;
import io.trimfan.ingest.EventOptions.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventLoadTest {
    private final long timeMillis = System.currentTimeMillis() - 60_000;

    @AutoClose
    final TestLoad load = new TestLoad();

    EventLoadTest() {
        load.features = List.of(AGE, CTR);
        load.events = new EventOptions(Operation.WRITE, "at", NO_EVENT_TIME, null, null);
    }

    @Test
    void textTimesAreReadToTheMillisecond() throws IOException {
        Instant time = Instant.ofEpochMilli(timeMillis);
        List<Object> texts = List.of(
                timeMillis,
                time,
                time.atOffset(ZoneOffset.ofHours(9)).toString().replace('T', ' '));
        for (int id = 0; id < texts.size(); id++) {
            assertThat(load.loadText("id,age,ctr_7d,At\n%d,1,,%s".formatted(id, texts.get(id)))
                            .error())
                    .isNull();
            assertStoredEventTime(id);
        }
    }

    @Test
    void parquetTimestampNeedsATimeZone() throws Exception {
        String query = "SELECT 1 AS id, 1 AS age, 0.5 AS ctr_7d, '%s'::%s AS \"at\"";
        Instant time = Instant.ofEpochMilli(timeMillis);
        assertThat(load.loadFile(load.writeParquet(query.formatted(time, "TIMESTAMP"), "zstd"))
                        .error())
                .contains("time zone");
        assertThat(load.loadFile(load.writeParquet(query.formatted(time, "TIMESTAMPTZ"), "zstd"))
                        .error())
                .isNull();
        assertStoredEventTime(1);
    }

    @ParameterizedTest
    @CsvSource({"900000, 100000, false", "900000, 100000, true", "1000, 0, true", "2, 1, false"})
    void newestRowOfAMillisecondIsStored(int newerNanos, int olderNanos, boolean isParquet) throws Exception {
        String rows = "(1, 7, '%1$s'), (2, 6, '%2$s'), (3, 6, '%1$s'), (1, 6, '%2$s'), (2, 7, '%1$s'), (3, 7, '%1$s')"
                .formatted(createTime(newerNanos), createTime(olderNanos));
        Path file = isParquet
                ? load.writeParquet(
                        "SELECT id, age, t::TIMESTAMPTZ AS \"at\", 0.5 AS ctr_7d FROM (VALUES " + rows
                                + ") v(id, age, t)",
                        "zstd")
                : load.writeText(
                        "rows",
                        "id,age,at,ctr_7d\n" + rows.replace("), ", ",1\n").replaceAll("[ ()']", "") + ",1");

        LoadSummary summary = load.loadFile(file);

        assertThat(summary.error()).isNull();
        assertThat(summary.writtenRowCount()).isEqualTo(5);
        assertThat(summary.unconfirmedRowCount()).isZero();
        assertThat(summary.outcomeCounts()).containsEntry(ChangeOutcome.STALE_EVENT, 1L);
        for (int id = 1; id <= 3; id++) {
            assertThat(load.fetchValues(id)).containsEntry("age", FeatureValue.ofLongs(AGE, 7));
        }
    }

    @Test
    void updatesOfAMillisecondAreOrderedPerFeature() throws IOException {
        load.loadText(formatRow(1, 5, timeMillis - 1));
        load.events = new EventOptions(Operation.UPDATE, "at", NO_EVENT_TIME, null, Nulls.SKIP);

        LoadSummary summary = load.loadText("id,age,ctr_7d,at\n1,9,,%s\n1,7,0.75,%s\n1,8,0.5,%s"
                .formatted(createTime(900_000), createTime(500_000), createTime(100_000)));

        assertThat(summary.outcomeCounts())
                .isEqualTo(Map.of(ChangeOutcome.APPLIED_TO_EXISTING, 2L, ChangeOutcome.STALE_EVENT, 1L));
        assertThat(load.fetchValues(1))
                .isEqualTo(Map.of("age", FeatureValue.ofLongs(AGE, 9), "ctr_7d", FeatureValue.ofDoubles(CTR, 0.75)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newerUpdateOfAMillisecondAppliesAlthoughItNamesAMissingGroup(boolean isNewerFirst) throws IOException {
        load.loadText(formatRow(1, 5, timeMillis - 1));
        load.addedGroups = Catalog.of(List.of(TestLoad.TAGS.withGroup("second")));
        load.events = new EventOptions(Operation.UPDATE, "at", NO_EVENT_TIME, null, Nulls.SKIP);
        String newer = "1,9,[1]," + createTime(900_000) + "\n";
        String older = "1,8,," + createTime(100_000) + "\n";

        LoadSummary summary = load.loadText("id,age,tags,at\n" + (isNewerFirst ? newer + older : older + newer));

        assertThat(summary.outcomeCounts()).containsEntry(ChangeOutcome.APPLIED_IN_PART, 1L);
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 9));
    }

    @ParameterizedTest
    @CsvSource({"a, b", "b, a"})
    void microsecondsDecideBetweenFilesWithoutOrder(String newerName, String olderName) throws IOException {
        load.writeText("table/" + newerName, "id,age,ctr_7d,at\n1,7,1," + createTime(900_000));
        Path table = load.writeText("table/" + olderName, "id,age,ctr_7d,at\n1,6,1," + createTime(100_000))
                .getParent();

        assertThat(load.loadFile(table).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 7));
    }

    private Instant createTime(int nanoOfMillisecond) {
        return Instant.ofEpochMilli(timeMillis).plusNanos(nanoOfMillisecond);
    }

    private void assertStoredEventTime(long id) throws IOException {
        assertThat(load.loadText(formatRow(id, 2, timeMillis - 1)).outcomeCounts())
                .isEqualTo(Map.of(ChangeOutcome.STALE_EVENT, 1L));
        assertThat(load.loadText(formatRow(id, 2, timeMillis)).writtenRowCount())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "ctr_7d":1                 | the row has no 'at'
            "at":null                  | at is null
            "at":-1                    | since the Unix epoch
            "at":1800000000000000      | in the future
            "at":"2020-01-01 10:00:00" | UTC offset
            "at":[1]                   | at is an array
            """)
    void refusesInvalidEventTime(String field, String expectedMessage) throws IOException {
        assertThat(load.loadText("{\"id\":1,\"age\":1," + field + "}").error()).contains(expectedMessage);
        assertThat(load.fetchValues(1)).isNull();
    }

    @Test
    void eventTimesDecideBetweenFilesWithoutOrder() throws IOException {
        Path table = load.writeText("table/a", formatRow(1, 5, timeMillis)).getParent();
        load.writeText("table/b", formatRow(1, 6, timeMillis));
        assertThat(load.loadFile(table).error()).contains("id 1 has different values");

        load.writeText("table/b", formatRow(1, 6, timeMillis - 1));
        assertThat(load.loadFile(table).error()).isNull();
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 5));
    }

    @Test
    void updatesConflictOnlyOnTheSameFeature() throws IOException {
        load.loadText(formatRow(1, 5, timeMillis));
        load.events = new EventOptions(Operation.UPDATE, null, NO_EVENT_TIME, null, null);
        Path table = load.writeText("table/a", "id,age\n1,6\n2,6").getParent();
        load.writeText("table/b", "id,ctr_7d\n1,0.75");

        assertThat(load.loadFile(table).outcomeCounts())
                .isEqualTo(Map.of(ChangeOutcome.APPLIED_TO_EXISTING, 2L, ChangeOutcome.NOTHING_TO_UPDATE, 1L));
        assertThat(load.fetchValues(1))
                .isEqualTo(Map.of("age", FeatureValue.ofLongs(AGE, 6), "ctr_7d", FeatureValue.ofDoubles(CTR, 0.75)));
        assertThat(load.fetchValues(2)).isNull();

        load.writeText("table/c", "id,age\n1,7");
        assertThat(load.loadFile(table).error()).contains("id 1 has different values");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,age,ctr_7d\n1,6,",
                "{\"id\":1,\"age\":6,\"ctr_7d\":NaN}",
                "SELECT 1 AS id, 6 AS age, NULL::FLOAT AS ctr_7d"
            })
    void nullInUpdateRequiresDecision(String content) throws Exception {
        load.loadText(formatRow(1, 5, timeMillis));
        Path file =
                content.startsWith("SELECT") ? load.writeParquet(content, "zstd") : load.writeText("update", content);
        load.events = new EventOptions(Operation.UPDATE, null, NO_EVENT_TIME, null, null);
        assertThat(load.loadFile(file).error()).contains("'ctr_7d' is null", "--nulls");

        load.events = new EventOptions(Operation.UPDATE, null, NO_EVENT_TIME, null, Nulls.SKIP);
        load.loadFile(file);
        assertThat(load.fetchValues(1))
                .isEqualTo(Map.of("age", FeatureValue.ofLongs(AGE, 6), "ctr_7d", FeatureValue.ofDoubles(CTR, 0.25)));

        load.events = new EventOptions(Operation.UPDATE, null, NO_EVENT_TIME, null, Nulls.SET);
        load.loadFile(file);
        assertThat(load.fetchValues(1)).containsEntry("ctr_7d", FeatureValue.NULL);
    }

    private static String formatRow(long id, int age, long eventTimeMillis) {
        return "{\"id\":%d,\"age\":%d,\"ctr_7d\":0.25,\"at\":%d}".formatted(id, age, eventTimeMillis);
    }
}
