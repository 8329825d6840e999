package io.trimfan.storeserver;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.scanEntities;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.trimfan.core.Json;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.LargeGroups;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the directory of a single member of commit 729a25e9, which has a log and no snapshot. The log has an import over a row,
 * each order of events whose result rule version 2 changes, and 300 random writes, updates and deletions, some with TTLs.
 */
final class EarlierReleaseTest {
    /** What a scan of that release returned at {@code timeMillis}, in hexadecimal. */
    private record Expected(long timeMillis, Map<Long, String> entitiesById) {}

    @Test
    void oldEntriesKeepTheirResultsAndNewOnesUseTheLatestRule(@TempDir Path directory) throws Exception {
        Path source = Path.of(Resources.getResource("stored-by-729a25e9").toURI());
        Path copy = directory.resolve("copy");
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(source.relativize(file)));
            }
        }
        // Git keeps no empty directory.
        Files.createDirectory(copy.resolve("node-1/raft/fd33dbae-51b8-3e43-82f4-a0ac42b0e73e/sm"));
        Expected expected = Json.parse(Files.readAllBytes(copy.resolve("expected.json")), Expected.class, "the scan");

        try (TestStore nodes = new TestStore(copy, 1)) {
            nodes.setClockOffset(1, Duration.ofMillis(expected.timeMillis() - System.currentTimeMillis()));
            nodes.startAll();
            Map<Long, String> upgradedEntities;
            try (FeatureStore store = FeatureStore.open(nodes.getUri())) {
                assertThat(scanEntities(store)).isEqualTo(expected.entitiesById());

                awaitResult(store.submitRows(
                                CANDIDATE, List.of(LargeGroups.createUpdate(100, "history", expected.timeMillis())))
                        .outcomes());
                upgradedEntities = scanEntities(store);
                assertThat(upgradedEntities.keySet()).as("a held update").contains(100L);
            }

            nodes.stopNodes(1);
            nodes.startAll();
            try (FeatureStore store = FeatureStore.open(nodes.getUri())) {
                assertThat(scanEntities(store)).isEqualTo(upgradedEntities);
            }
        }
    }
}
