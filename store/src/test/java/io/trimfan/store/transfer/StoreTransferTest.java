package io.trimfan.store.transfer;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.StoreScan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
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

    @BeforeEach
    void fillSource() {
        source = FeatureStore.open(getUri("source"));
        awaitResult(source.writeRows(CANDIDATE, createWrites(0, 100, createGroup("tags", 1))));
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
    void copyRefusesAMissingSourceAndAFilledTarget() {
        assertThatThrownBy(() -> StoreTransfer.copyStores(List.of(getUri("typo")), getUri("target"), Credentials.NONE))
                .hasMessageContaining("does not exist");
        assertThatThrownBy(
                        () -> StoreTransfer.copyStores(List.of(getUri("target")), getUri("source"), Credentials.NONE))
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

    private EntityCounts restoreBackup() {
        return StoreTransfer.restoreBackup(directory.resolve("backup"), getUri("target"), Credentials.NONE);
    }

    private String getUri(String name) {
        return "sqlite:" + directory.resolve(name);
    }
}
