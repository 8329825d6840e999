package io.trimfan.ingest.transfer;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.assertFailure;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.FeatureStoreContract.scanEntities;
import static io.trimfan.store.FeatureStoreContract.writeEveryKindOfEntity;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreScan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreTransferTest {
    @TempDir
    Path directory;

    @AutoClose
    FeatureStore source;

    private Catalog catalog = Catalog.EMPTY;

    @BeforeEach
    void fillSource() {
        source = FeatureStore.open(getUri("source"));
        awaitResult(source.writeRows(CANDIDATE, createWrites(0, 100, createGroup("tags", 1))));
    }

    @Test
    void copyAndBackupKeepRevisionsEventTimesTombstonesAndExpiry() {
        writeEveryKindOfEntity(source);

        assertThat(List.of(
                        StoreTransfer.copyStores(
                                List.of(getUri("source")), Credentials.NONE, getUri("copy"), Credentials.NONE),
                        StoreTransfer.createBackup(getUri("copy"), directory.resolve("backup"), Credentials.NONE),
                        restoreBackup()))
                .containsOnly(new EntityCounts(1, 2999, 1));

        try (FeatureStore restored = FeatureStore.open(getUri("target"))) {
            assertThat(scanEntities(restored)).isEqualTo(scanEntities(source));
        }
    }

    @Test
    void onlyASuccessfulMoveStopsTheSourcesWrites() {
        var _ = StoreTransfer.copyStores(List.of(getUri("source")), Credentials.NONE, getUri("copy"), Credentials.NONE);
        assertThatThrownBy(() -> moveSource("copy")).hasMessageContaining("is not empty");
        FeatureStore.open(getUri("unwritable")).close();
        FeatureStore.setFenced(getUri("unwritable"), Credentials.NONE, true);
        assertThatThrownBy(() -> moveSource("unwritable")).hasMessageContaining("takes no writes");
        awaitResult(source.writeRows(CANDIDATE, createWrites(100, 1, createGroup("tags", 1))));

        assertThat(moveSource("target")).isEqualTo(new EntityCounts(0, 101, 0));
        assertThatThrownBy(() -> moveSource("unwritable")).hasMessageContaining("takes no writes");

        assertFailure(
                source.writeRows(CANDIDATE, createWrites(101, 1, createGroup("tags", 1))),
                Code.FAILED_PRECONDITION,
                "takes no writes");
    }

    private EntityCounts moveSource(String targetName) {
        return OfflineMove.moveStore(getUri("source"), Credentials.NONE, getUri(targetName), Credentials.NONE);
    }

    @Test
    void copyFailsIfTheSourceChanges() {
        Supplier<StoreScan> changingSource = () -> {
            StoreScan scan = source.openScan();
            awaitResult(source.writeRows(CANDIDATE, createWrites(7, 1, createGroup("tags", 1))));
            return scan;
        };

        assertThatThrownBy(() -> StoreTransfer.fillStore(changingSource, getUri("target"), Credentials.NONE))
                .hasMessageContaining("the source changed");
    }

    @Test
    void unfinishedTargetIsNeitherReadNorWritten() {
        try (FeatureStore earlierClient = FeatureStore.open(getUri("target"))) {
            AtomicInteger scanCount = new AtomicInteger();
            Supplier<StoreScan> failingSource = () -> {
                if (scanCount.incrementAndGet() == 2) {
                    throw new IllegalStateException("interrupted");
                }
                return source.openScan();
            };
            assertThatThrownBy(() -> StoreTransfer.fillStore(failingSource, getUri("target"), Credentials.NONE))
                    .hasMessage("interrupted");

            try (FeatureStore laterClient = FeatureStore.open(getUri("target"))) {
                assertFailure(laterClient.fetchRows(CANDIDATE, new long[] {1}), Code.UNAVAILABLE, "has not finished");
                assertThatThrownBy(() -> laterClient.openScan().close()).hasMessageContaining("has not finished");
            }
            assertFailure(earlierClient.fetchRows(CANDIDATE, new long[] {1}), Code.UNAVAILABLE, "has not finished");
            assertFailure(
                    earlierClient.writeRows(CANDIDATE, createWrites(100, 1, createGroup("tags", 1))),
                    Code.UNAVAILABLE,
                    "has not finished");
        }
    }

    @Test
    void unreadableSourceLeavesTheTargetUsable() {
        try (FeatureStore earlierClient = FeatureStore.open(getUri("target"))) {
            assertThatThrownBy(() -> StoreTransfer.copyStores(
                            List.of(getUri("missing")), Credentials.NONE, getUri("target"), Credentials.NONE))
                    .hasMessageContaining("missing");
            assertThat(awaitResult(earlierClient.fetchRows(CANDIDATE, new long[] {1})))
                    .containsOnlyNulls();

            var _ = moveSource("target");

            assertThat(awaitResult(earlierClient.fetchRows(CANDIDATE, new long[] {1})))
                    .doesNotContainNull();
        }
    }

    @Test
    void copyFailsIfTheSourceChangesDuringItsLastScan() {
        AtomicInteger scanCount = new AtomicInteger();
        Supplier<StoreScan> changingSource = () -> {
            StoreScan scan = source.openScan();
            if (scanCount.incrementAndGet() == 2) {
                awaitResult(source.writeRows(CANDIDATE, createWrites(7, 1, createGroup("tags", 1))));
            }
            return scan;
        };

        assertThatThrownBy(() -> StoreTransfer.fillStore(changingSource, getUri("target"), Credentials.NONE))
                .hasMessageContaining("the source changed");
    }

    @Test
    void backupOfAnotherCatalogIsRefusedBeforeAnyWrite() {
        awaitResult(source.writeRows(CANDIDATE, createWrites(100, 1, createGroup("unused"))));
        awaitResult(source.deleteEntities(CANDIDATE, new long[] {100}));
        EntityCounts counts =
                StoreTransfer.createBackup(getUri("source"), directory.resolve("backup"), Credentials.NONE);
        Feature tags = createGroup("tags").layout().getGroup().features().getFirst();
        for (Feature conflict : List.of(
                tags.asNullable(),
                tags.withGroup("other"),
                Feature.of("age", CANDIDATE, ValueType.INT32).withGroup("tags"))) {
            catalog = Catalog.of(List.of(conflict));
            assertThatThrownBy(this::restoreBackup).hasMessageContainingAll("does not fit", "group 'tags'");
        }

        catalog = Catalog.of(
                List.of(tags, Feature.of("age", CANDIDATE, ValueType.INT32).withGroup("unused")));
        assertThat(restoreBackup()).isEqualTo(counts);
    }

    @Test
    void copyRefusesAMissingSourceAndAFilledTarget() {
        assertThatThrownBy(() -> StoreTransfer.copyStores(
                        List.of(getUri("typo")), Credentials.NONE, getUri("target"), Credentials.NONE))
                .hasMessageContaining("does not exist");
        assertThatThrownBy(() -> StoreTransfer.copyStores(
                        List.of(getUri("target")), Credentials.NONE, getUri("source"), Credentials.NONE))
                .hasMessageContaining("is not empty");
    }

    @Test
    void damagedBackupIsRefusedBeforeAnyWrite() throws IOException {
        Path backup = directory.resolve("backup");
        EntityCounts counts = StoreTransfer.createBackup(getUri("source"), backup, Credentials.NONE);
        assertThatThrownBy(() -> StoreTransfer.createBackup(getUri("source"), backup, Credentials.NONE))
                .hasMessageContaining("is not empty");
        Path dataFile = backup.resolve("entities.bin");
        byte[] data = Files.readAllBytes(dataFile);
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            byte[] damaged = Arrays.copyOf(data, random.nextBoolean() ? data.length : random.nextInt(1, data.length));
            damaged[random.nextInt(damaged.length)]++;
            Files.write(dataFile, damaged);
            assertThatThrownBy(this::restoreBackup).hasMessageContaining("damaged or incomplete");
        }
        Files.write(dataFile, data);

        Path manifestFile = backup.resolve("manifest.json");
        String manifest = Files.readString(manifestFile);
        Files.writeString(manifestFile, "{\"format_version\":2}");
        assertThatThrownBy(this::restoreBackup).hasMessageContaining("format_version=2");
        Files.delete(manifestFile);
        assertThatThrownBy(this::restoreBackup).hasMessageContaining("not a complete backup");
        Files.writeString(manifestFile, manifest);

        assertThat(restoreBackup()).isEqualTo(counts).isEqualTo(new EntityCounts(0, 100, 0));
    }

    @Test
    void rowThatOmitsAFeatureIsRestoredAfterItsRetirementIsUndone() {
        GroupLayout layout = createGroup("tags").layout();
        PackedGroup omitting =
                new GroupWriter(layout, Set.of(layout.getFeatures().getFirst().name())).finish();
        awaitResult(source.writeRows(CANDIDATE, createWrites(100, 1, omitting)));
        EntityCounts counts =
                StoreTransfer.createBackup(getUri("source"), directory.resolve("backup"), Credentials.NONE);
        catalog = Catalog.of(layout.getFeatures());

        assertThat(restoreBackup()).isEqualTo(counts);
    }

    @Test
    void failedConfirmationKeepsTheFenceOnWhichAnotherMoveMayRely() throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:" + getUri("source"));
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE fence_owner (id INTEGER NOT NULL)");
            statement.execute("CREATE TABLE calls (id INTEGER PRIMARY KEY)");
            statement.execute(
                    "CREATE TRIGGER fail_second_fence AFTER INSERT ON fence_owner BEGIN INSERT INTO calls VALUES (1); END");
        }

        assertThatThrownBy(() -> moveSource("target")).hasMessageContaining("resume-store-writes");

        assertFailure(
                source.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags", 1))),
                Code.FAILED_PRECONDITION,
                "takes no writes");
    }

    private EntityCounts restoreBackup() {
        return StoreTransfer.restoreBackup(directory.resolve("backup"), catalog, getUri("target"), Credentials.NONE);
    }

    private String getUri(String name) {
        return "sqlite:" + directory.resolve(name);
    }
}
