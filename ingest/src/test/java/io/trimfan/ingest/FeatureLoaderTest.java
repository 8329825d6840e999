package io.trimfan.ingest;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.ingest.TestLoad.AGE;
import static io.trimfan.ingest.TestLoad.CTR;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.ingest.file.RowError;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FeatureLoaderTest {
    @AutoClose
    final TestLoad load = new TestLoad();

    /** Returns several chunks of rows whose ID is their line number. Only invalid rows have a ctr_7d. */
    private static String createRows(Set<Integer> invalidLines) {
        return IntStream.rangeClosed(1, 60_000)
                .mapToObj(line -> "{\"id\":" + line
                        + (invalidLines.contains(line) ? ",\"ctr_7d\":1,\"age\":999}" : ",\"age\":1}"))
                .collect(joining("\n"));
    }

    @Test
    void stoppedLoadHasWrittenExactlyThePrecedingValidRows() throws IOException {
        load.maxErrorCount = 2;

        LoadSummary summary = load.loadText(createRows(Set.of(7, 30_000, 40_000, 40_005)));

        assertThat(summary.error()).contains("line 40000");
        assertThat(load.skippedRows).extracting(RowError::line).containsExactly(7L, 30_000L);
        assertThat(summary.invalidRowCount()).isEqualTo(3);
        assertThat(summary.writtenRowCount()).isEqualTo(39_997);
        assertThat(load.store.sampleRows(CANDIDATE, 60_000).join()).hasSize(39_997);
        assertThat(load.fetchValues(8)).containsEntry("ctr_7d", FeatureValue.NULL);
        assertThat(load.fetchValues(39_999)).isNotNull();
    }

    @Test
    void limitedLoadWritesEveryRowNoFasterThanItsRate() throws IOException {
        load.rate = groupNames -> groupNames.contains("default") ? 100 : LoadRate.NO_LIMIT;

        LoadSummary summary =
                load.loadText(createRows(Set.of()).lines().limit(60).collect(joining("\n")));

        assertThat(summary.writtenRowCount()).isEqualTo(60);
        assertThat(summary.elapsedSeconds()).isGreaterThan(0.4);
    }

    @Test
    void storeFailureIsNotCountedAsWritten() throws IOException {
        load.store.close();

        LoadSummary summary = load.loadText(createRows(Set.of()));

        assertThat(summary.error()).isEqualTo("the feature store is closed");
        assertThat(summary.writtenRowCount()).isZero();
        assertThat(summary.unconfirmedRowCount()).isPositive();
    }

    @Test
    void lastRowOfOrderedDirectoriesWins() throws IOException {
        load.writeText("export/day=2/part-0.csv", "id,age,ctr_7d,tags\n1,2,,\n1,3,,\n");
        load.writeText("export/day=1/part-0.jsonl", createRows(Set.of()));
        load.writeText("export/day=1/part-1.jsonl", "");
        load.writeText("export/day=1/.part-0.jsonl.crc", "checksum");
        load.writeText("export/day=1/_temporary/part-9.csv", "incomplete");
        load.lastFileWins = true;

        LoadSummary summary = load.loadFiles(
                List.of(load.directory.resolve("export/day=1"), load.directory.resolve("export/day=2")), load.store);

        assertThat(summary.error()).isNull();
        assertThat(summary.completedFileCount()).isEqualTo(3);
        assertThat(summary.writtenRowCount()).isEqualTo(60_002);
        assertThat(load.fetchValues(1)).containsEntry("age", FeatureValue.ofLongs(AGE, 3));
        assertThat(load.progressFractions).hasSizeGreaterThan(3).isSorted().endsWith(1.0);
    }

    @Test
    void loadWithoutGroupKeepsWritingTheFirstGroup() throws IOException {
        load.features = List.of(CTR.withGroup("engagement"));
        load.addedGroups = Catalog.of(List.of(AGE));

        assertThat(load.loadText("id,ctr_7d,age\n1,0.25,3").ignoredColumns()).containsExactly("age");
        assertThat(load.loadText("{\"id\":2}").error()).isNull();
        assertThat(load.loadText("{\"id\":1,\"age\":3}").error()).contains("'age' is in group 'default'", "--group");

        assertThat(load.fetchValues(1)).isEqualTo(Map.of("ctr_7d", FeatureValue.ofDoubles(CTR, 0.25)));
        assertThat(load.fetchValues(2)).isEqualTo(Map.of("ctr_7d", FeatureValue.NULL));
    }

    @Test
    void loadReplacesOnlySelectedGroups() throws IOException {
        load.features = List.of(AGE, CTR.withGroup("engagement"));
        assertThatThrownBy(() -> load.loadText("")).hasMessageContainingAll("must be named", "default, engagement");
        load.groupNames = List.of("default", "engagement");
        assertThat(load.loadText("{\"id\":1,\"age\":1,\"ctr_7d\":0.25}").error())
                .isNull();
        load.groupNames = List.of("engagement");
        load.ignoreUnknownKeys = true;

        LoadSummary summary = load.loadText("{\"id\":1,\"age\":2,\"note\":{\"a\":[1]},\"ctr_7d\":0.5}");

        assertThat(summary.ignoredColumns()).containsExactly("age", "note");
        assertThat(load.fetchValues(1))
                .isEqualTo(Map.of("age", FeatureValue.ofLongs(AGE, 1), "ctr_7d", FeatureValue.ofDoubles(CTR, 0.5)));
    }

    @Test
    void rowOfAnotherGroupDoesNotSetTheSelectedGroupToNull() throws IOException {
        load.features = List.of(AGE, CTR.withGroup("engagement"));
        load.groupNames = List.of("engagement");
        assertThat(load.loadText("{\"id\":1,\"age\":3,\"ctr_7d\":0.25}").error())
                .isNull();

        for (boolean ignoreUnknownKeys : List.of(false, true)) {
            load.ignoreUnknownKeys = ignoreUnknownKeys;
            assertThat(load.loadText("{\"id\":1,\"Age\":3}").error())
                    .contains("'Age' of group 'default'", "'engagement'");
        }
        assertThat(load.fetchValues(1)).isEqualTo(Map.of("ctr_7d", FeatureValue.ofDoubles(CTR, 0.25)));

        assertThat(load.loadText("{\"id\":1,\"age\":3,\"ctr_7d\":null}").error())
                .isNull();
        assertThat(load.fetchValues(1)).isEqualTo(Map.of("ctr_7d", FeatureValue.NULL));
    }
}
