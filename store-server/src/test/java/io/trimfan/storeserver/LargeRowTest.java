package io.trimfan.storeserver;

import static io.trimfan.storeserver.TestRows.readRevisions;
import static io.trimfan.storeserver.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows in blob files, for which these tests lower the threshold. */
final class LargeRowTest {
    private static final int ROW_COUNT = 2000;
    private static final double ROW_BYTES = 1024;

    @Test
    void spaceOfReplacedAndDeletedRowsIsFreedAndTheRestReachesANewListener(@TempDir Path directory) throws IOException {
        try (TestStore store = new TestStore(directory, 1)) {
            store.setMinBlobBytes(1000);
            store.takeSnapshotsOften();
            store.startAll();
            // Each write leaves some rows of the one before, so no file becomes all garbage by itself.
            for (int revision = 1; revision <= 5; revision++) {
                writeRows(store.getReplica(1), ROW_COUNT + 5 - revision, revision);
            }
            awaitBlobBytes(store, ROW_COUNT);

            int remainingCount = ROW_COUNT / 4;
            try (FeatureStore client = FeatureStore.open(store.getUri())) {
                client.deleteEntities(
                                Scope.CANDIDATE,
                                LongStream.range(remainingCount, ROW_COUNT).toArray())
                        .join();
            }
            awaitBlobBytes(store, remainingCount);

            store.stopNodes(1);
            store.startNodes(1, 2);
            for (int nodeId = 1; nodeId <= 2; nodeId++) {
                assertThat(readRevisions(store.getReplica(nodeId), remainingCount))
                        .containsExactly(5L);
                assertThat(readRevisions(store.getReplica(nodeId), ROW_COUNT)).containsExactlyInAnyOrder(0L, 5L);
            }
        }
    }

    @Test
    void nodeMeasuresItsFetchesAndWrites(@TempDir Path directory) throws IOException {
        try (TestStore store = new TestStore(directory, 1)) {
            store.startAll();
            try (FeatureStore client = FeatureStore.open(store.getUri())) {
                client.writeRows(Scope.CANDIDATE, List.of(new EntityWrite(1, List.of(TestRows.GROUP))))
                        .join();
                client.fetchRecentRows(List.of(new EntityKey(Scope.CANDIDATE, 1)))
                        .getFirst()
                        .result()
                        .join();
            }

            for (String name : List.of("fetch_seconds_sum", "write_seconds_sum")) {
                assertThat(store.fetchMetric(1, name)).as(name).isPositive();
            }
            for (String name : List.of("fetched_bytes_total", "written_bytes_total")) {
                assertThat(store.fetchMetric(1, name)).as(name).isGreaterThan(ROW_BYTES);
            }
        }
    }

    /** Writes meanwhile, because a round of the collection follows a snapshot. */
    private static void awaitBlobBytes(TestStore store, int rowCount) {
        await().atMost(TestStore.TIMEOUT).untilAsserted(() -> {
            store.getReplica(1)
                    .submitBatch(TestRows.createBatch(UUID.randomUUID(), 0, 0).encode())
                    .join();
            assertThat(store.fetchMetric(1, "blob_bytes")).isBetween(rowCount * ROW_BYTES, 2.5 * rowCount * ROW_BYTES);
        });
    }
}
