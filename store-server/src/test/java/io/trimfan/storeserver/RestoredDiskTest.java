package io.trimfan.storeserver;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.RecordingListener;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client keeps running while its store restarts. */
class RestoredDiskTest {
    private final RecordingListener listener = new RecordingListener(1);

    @AutoClose
    private FeatureStore client;

    @AutoClose
    private TestStore store;

    private long startNanos;
    private long lastIndex;

    @BeforeEach
    void writeAfterSavingTheDisk(@TempDir Path directory) throws IOException {
        store = new TestStore(directory, 1);
        store.startAll();
        store.stopNodes(1);
        store.saveDisk(1);
        store.startAll();
        client = FeatureStore.open(store.getUri());
        client.subscribe(listener);
        startNanos = listener.awaitProof(1);
        for (int id = 1; id <= 100; id++) {
            writeRow(client, id);
        }
        listener.awaitCoverage(1, startNanos);
        lastIndex = store.getStatus(1).appliedIndex();
        store.stopNodes(1);
    }

    @Test
    void currentDiskLeavesNoGap() throws IOException {
        store.startAll();

        writeRow(client, 101);

        listener.awaitCoverage(1, startNanos);
        assertThat(listener.getTransitions())
                .extracting(transition -> transition.key().id())
                .contains(101L);
    }

    @Test
    void oldDiskLeavesAGapAndLaterWritesAreRead() throws IOException {
        store.restoreDisk(1);
        store.startAll();

        assertThat(listener.isCovered(1, startNanos, listener.awaitProof(1))).isFalse();
        long revision = writeRow(client, 100);
        assertThat(FeatureStoreContract.fetchRow(client, 100).getRevision()).isEqualTo(revision);
    }

    @Test
    void oldDiskLeavesAGapAfterItsLogHasGrownPastTheClientsIndex() throws IOException {
        store.restoreDisk(1);
        // The disk first runs at another address, which the client does not know.
        try (TestStore elsewhere = new TestStore(store.getDirectory(1).getParent(), 1)) {
            elsewhere.startAll();
            try (FeatureStore writer = FeatureStore.open(elsewhere.getUri())) {
                long indexCount = lastIndex - elsewhere.getStatus(1).appliedIndex();
                for (int id = 0; id <= indexCount; id++) {
                    writeRow(writer, -id);
                }
            }
        }
        store.startAll();

        assertThat(listener.isCovered(1, startNanos, listener.awaitProof(1))).isFalse();
    }

    @CanIgnoreReturnValue
    private static long writeRow(FeatureStore target, long id) {
        return awaitResult(target.writeRows(CANDIDATE, createWrites(id, 1, createGroup("tags", id))))[0];
    }
}
