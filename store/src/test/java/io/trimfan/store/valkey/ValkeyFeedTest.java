package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.core.feature.Scope.USER;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.store.FeatureStore;
import io.trimfan.store.RecordingListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The change feed, on real servers. */
class ValkeyFeedTest {
    private static final long ID = 1;

    private final RecordingListener listener = new RecordingListener(1);

    @TempDir
    Path directory;

    @AutoClose
    private ValkeyServer server;

    @AutoClose
    private FeatureStore store;

    @Test
    void everyWriteAndDeletionIsReportedBeforeTheProof() throws IOException {
        long startNanos = subscribeToServer();
        awaitResult(store.writeRows(CANDIDATE, createWrites(-5, 5005, createGroup("tags"))));
        awaitResult(store.deleteEntities(USER, new long[] {7}));
        listener.awaitCoverage(ID, startNanos);

        assertThat(listener.getChangedIds(CANDIDATE).stream().sorted().toList())
                .isEqualTo(LongStream.range(-5, 5000).boxed().toList());
    }

    /** The script of the first release runs these two commands, and nothing else that writes. */
    @Test
    void writerThatKnowsNothingOfTheFeedIsReported() throws IOException {
        long startNanos = subscribeToServer();
        server.runCommand("SET trimfan:user:7 row");
        server.runCommand("SET trimfan:user:not-an-id row");
        server.runCommand("DEL trimfan:user:7");

        assertThat(listener.isCovered(ID, startNanos, listener.awaitProof(ID))).isTrue();
        assertThat(listener.getChangedIds(USER).contains(7L)).isTrue();
    }

    @Test
    void lostConnectionLeavesAGap() throws IOException {
        long startNanos = subscribeToServer();
        server.runCommand("CLIENT KILL TYPE normal");
        writeRowWithRetries();

        assertThat(listener.isCovered(ID, startNanos, listener.awaitProof(ID))).isFalse();
    }

    @Test
    void flushAndRestartEachLeaveAGap() throws IOException {
        long startNanos = subscribeToServer();
        server.runCommand("FLUSHALL");
        long flushedNanos = listener.awaitProof(ID);
        assertThat(listener.isCovered(ID, startNanos, flushedNanos)).isFalse();

        server.killProcess();
        server.startProcess();
        assertThat(listener.isCovered(ID, flushedNanos, listener.awaitProof(ID)))
                .isFalse();
    }

    @Test
    void swappedDatabaseLeavesAGap() throws IOException {
        long startNanos = subscribeToServer();
        server.runOkCommand("SWAPDB 0 1");

        assertThat(listener.isCovered(ID, startNanos, listener.awaitProof(ID))).isFalse();
    }

    @Test
    void serverThatCannotBeReadIsRefusedByName() throws IOException {
        server = new ValkeyServer(directory, "--rename-command", "HELLO", "");

        assertThatThrownBy(() -> FeatureStore.open(server.getUri()))
                .hasMessageContainingAll("127.0.0.1:" + server.getPort(), "cannot be read", "HELLO");
    }

    @Test
    void uriTurnsTheFeedOffOrIsRefused() throws IOException {
        server = new ValkeyServer(directory);
        store = FeatureStore.open(server.getUri() + "?change_feed=off");

        assertThat(store.subscribe(listener)).isFalse();
        assertThatThrownBy(() -> FeatureStore.open(server.getUri() + "?change_feed=on"))
                .hasMessageContaining("change_feed=on, expected tracking or off");
    }

    private long subscribeToServer() throws IOException {
        server = new ValkeyServer(directory);
        return subscribe(server.getUri());
    }

    private long subscribe(String uri) {
        store = FeatureStore.open(uri);
        store.subscribe(listener);
        return listener.awaitProof(ID);
    }

    private void writeRowWithRetries() {
        await().atMost(ValkeyServer.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> awaitResult(store.writeRows(CANDIDATE, createWrites(ID, 1, createGroup("tags")))));
    }
}
