package io.trimfan.storeserver;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.RecordingListener;
import io.trimfan.storeserver.raft.RaftReplica;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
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

    @Test
    void logThatGoesBackWithoutAProcessRestartLeavesAGap() throws IOException, ReflectiveOperationException {
        store.startAll();
        writeRow(client, 101);
        listener.awaitCoverage(1, startNanos);
        // The client checks the log until it has a read index that is newer than its handshake.
        listener.awaitCoverage(1, startNanos);

        // A full disk keeps the failed replica closed while its files are replaced.
        store.setFreeBytes(1, 0);
        injectFailure(((LocalReplica) store.getReplica(1)).getReplica());
        await().atMost(TestStore.TIMEOUT)
                .until(() -> store.getStatus(1).detail().startsWith("the disk has 0 free bytes, expected"));
        store.restoreDisk(1);
        store.setFreeBytes(1, Long.MAX_VALUE);
        store.awaitWritable(1);

        assertThat(listener.isCovered(1, startNanos, listener.awaitProof(1))).isFalse();
        long revision = writeRow(client, 100);
        assertThat(FeatureStoreContract.fetchRow(client, 100).getRevision()).isEqualTo(revision);
    }

    @Test
    void overrideOfTheVoteGuardMakesClientsCheckTheLogAgain(@TempDir Path directory) throws IOException {
        try (TestStore shard = new TestStore(directory.resolve("shard"), 3)) {
            shard.startAll();
            shard.stopNodes(2, 3);
            shard.awaitStatus(1, status -> !status.writable());
            long generation = shard.getReplica(1).getGeneration();

            shard.createAdmin().overrideVoteGuard(1);

            assertThat(shard.getReplica(1).getGeneration()).isNotEqualTo(generation);
        }
    }

    @SuppressWarnings("unchecked") // The field's type is known.
    private static void injectFailure(RaftReplica replica) throws ReflectiveOperationException {
        Field field = RaftReplica.class.getDeclaredField("failure");
        field.setAccessible(true);
        ((AtomicReference<Throwable>) field.get(replica)).set(new IOException("injected failure"));
    }

    @CanIgnoreReturnValue
    private static long writeRow(FeatureStore target, long id) {
        return awaitResult(target.writeRows(CANDIDATE, createWrites(id, 1, createGroup("tags", id))))[0];
    }
}
