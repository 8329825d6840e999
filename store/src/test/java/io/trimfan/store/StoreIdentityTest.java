package io.trimfan.store;

import static io.trimfan.store.FeatureStoreContract.assertFailure;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.store.valkey.ValkeyServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreIdentityTest {
    private static final long[] IDS = {1};

    @TempDir
    private Path directory;

    @Test
    void accessGovernsReadsWritesAndProofs() {
        AtomicReference<StoreAccess> access = new AtomicReference<>(StoreAccess.READ_ONLY);
        RecordingListener listener = new RecordingListener(1);
        try (FeatureStore other = FeatureStore.open(getSqliteUri("a"));
                FeatureStore store = FeatureStore.open(getSqliteUri("a"), Credentials.NONE, null, _ -> access::get)) {
            store.subscribe(listener);
            long provenNanos = listener.awaitProof(1);
            assertThat(awaitResult(store.fetchRows(Scope.CANDIDATE, IDS))).containsOnlyNulls();
            assertFailure(store.deleteEntities(Scope.CANDIDATE, IDS), Code.FAILED_PRECONDITION, "switch-store");

            access.set(StoreAccess.DENIED);
            assertFailure(store.fetchRows(Scope.CANDIDATE, IDS), Code.UNAVAILABLE, "another feature store");
            assertFailure(store.deleteEntities(Scope.CANDIDATE, IDS), Code.UNAVAILABLE, "another feature store");
            assertFailure(store.fetchReportedRows(Scope.CANDIDATE, IDS), Code.UNAVAILABLE, "another feature store");
            assertThatThrownBy(store::openScan).hasMessageContaining("another feature store");
            long deniedNanos = System.nanoTime();
            // The feed has had the time for a proof once it reports the second change.
            for (long id = 1; id <= 2; id++) {
                long writtenId = id;
                awaitResult(other.writeRows(Scope.CANDIDATE, createWrites(id, 1, createGroup("tags", 1))));
                await().atMost(ValkeyServer.TIMEOUT)
                        .until(() -> listener.getChangedIds(Scope.CANDIDATE).contains(writtenId));
            }
            assertThat(listener.isCovered(1, provenNanos, deniedNanos)).isFalse();

            access.set(StoreAccess.READ_WRITE);
            var _ = listener.awaitProof(1);
            assertThat(awaitResult(store.deleteEntities(Scope.CANDIDATE, IDS))).isOne();
        }
    }

    @Test
    void sqliteIdMovesWithItsFileAndStaysWithItsPath() throws IOException {
        String initialId = fetchStoreId(getSqliteUri("a"));
        assertThat(FeatureStore.assignStoreId(getSqliteUri("a"), Credentials.NONE))
                .isEqualTo(initialId)
                .isNotEqualTo(fetchStoreId(getSqliteUri("b")));

        Files.move(directory.resolve("a"), directory.resolve("moved"));

        assertThat(fetchStoreId(getSqliteUri("moved"))).isEqualTo(initialId);
        assertThat(fetchStoreId(getSqliteUri("a"))).isEqualTo(initialId);
    }

    private String getSqliteUri(String fileName) {
        return "sqlite:" + directory.resolve(fileName);
    }

    private static String fetchStoreId(String uri) {
        try (FeatureStore store = FeatureStore.open(uri)) {
            return store.fetchStoreId();
        }
    }
}
