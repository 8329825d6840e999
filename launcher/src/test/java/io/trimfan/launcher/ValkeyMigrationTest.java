package io.trimfan.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.ingest.transfer.EntityCounts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValkeyMigrationTest {
    @Test
    void migrationWaitsForAnotherAndThenChangesNothing(@TempDir Path path) {
        ClusterDirectory directory = new ClusterDirectory(path);
        ClusterSpec spec = ClusterSpec.builder(path, 1).build();
        directory.createLayout(() -> directory.writeManifest(
                spec.copyWith(path, new StoreSpec.Valkey(1, 0), /* detached= */ true), List.of()));
        FutureTask<Optional<EntityCounts>> migration = new FutureTask<>(() -> ValkeyMigration.migrateStore(path));

        FileLocks.runLocked(directory.getStateDirectory().resolve("migration.lock"), () -> {
            Thread.ofPlatform().start(migration);
            await().during(Duration.ofSeconds(1)).until(() -> !migration.isDone());
            directory.writeManifest(
                    spec.copyWith(path, new StoreSpec.Replicated(1, 0), /* detached= */ true), List.of());
        });

        assertThat(migration).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(Optional.empty());
    }
}
