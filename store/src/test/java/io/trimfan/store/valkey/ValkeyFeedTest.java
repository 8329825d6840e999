package io.trimfan.store.valkey;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.core.catalog.Scope.USER;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both change feeds, on real servers. */
class ValkeyFeedTest {
    /** A candidate on a cluster's first shard. */
    private static final long ID = LongStream.range(0, 100)
            .filter(id -> ValkeyKeys.getSlot(CANDIDATE, id) <= ValkeyCluster.LAST_SLOT_OF_FIRST_SHARD)
            .findFirst()
            .orElseThrow();

    private final RecordingListener listener = new RecordingListener();

    @TempDir
    Path directory;

    @AutoClose
    private ValkeyServer server;

    @AutoClose
    private ValkeyCluster cluster;

    @AutoClose
    private FeatureStore store;

    @ParameterizedTest
    @ValueSource(strings = {"tracking", "log"})
    void everyWriteAndDeletionIsReportedBeforeTheProof(String kind) throws IOException {
        long startNanos = subscribeToServer(kind);
        awaitResult(store.writeRows(CANDIDATE, createWrites(-5, 5005, createGroup("tags"))));
        awaitResult(store.deleteEntities(USER, new long[] {7}));
        listener.awaitCoverage(ID, startNanos);

        assertThat(listener.getChangedIds(CANDIDATE).stream().sorted().toList())
                .isEqualTo(LongStream.range(-5, 5000).boxed().toList());
    }

    /** The script of the first release runs these two commands, and nothing else that writes. */
    @ParameterizedTest
    @CsvSource({"tracking, true", "log, false"})
    void writerThatKnowsNothingOfTheFeedIsReportedOrLeavesAGap(String kind, boolean reported) throws IOException {
        long startNanos = subscribeToServer(kind);
        server.runCommand("SET trimfan:user:7 row");
        server.runCommand("SET trimfan:user:not-an-id row");
        server.runCommand("DEL trimfan:user:7");

        assertThat(listener.isCovered(ID, startNanos, listener.awaitProof(ID))).isEqualTo(reported);
        assertThat(listener.getChangedIds(USER).contains(7L)).isEqualTo(reported);
    }

    @ParameterizedTest
    @CsvSource({"tracking, false", "log, true"})
    void onlyTheLogContinuesAfterItsOnlyConnectionIsLost(String kind, boolean covered) throws IOException {
        long startNanos = subscribeToServer(kind);
        server.runCommand("CLIENT KILL TYPE normal");
        writeRowWithRetries();

        assertThat(listener.isCovered(ID, startNanos, listener.awaitProof(ID))).isEqualTo(covered);
        assertThat(!covered || listener.getChangedIds(CANDIDATE).contains(ID)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"tracking", "log"})
    void flushAndRestartEachLeaveAGap(String kind) throws IOException {
        long startNanos = subscribeToServer(kind);
        server.runCommand("FLUSHALL");
        long flushedNanos = listener.awaitProof(ID);
        assertThat(listener.isCovered(ID, startNanos, flushedNanos)).isFalse();

        server.killProcess();
        server.startProcess();
        assertThat(listener.isCovered(ID, flushedNanos, listener.awaitProof(ID)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"tracking", "log"})
    void replicaBridgesALostConnectionAndAFailover(String kind) throws IOException {
        cluster = new ValkeyCluster(directory);
        ValkeyServer primary = cluster.getPrimaries().getFirst();
        ValkeyServer replica = cluster.addReplica(primary);
        cluster.waitUntilReady();
        long startNanos = subscribe(primary.getUri() + "?durability=rebuildable&change_feed=" + kind);
        // By then the replica has reached a checkpoint too.
        LongStream.range(0, 3).forEach(_ -> listener.awaitProof(ID));

        primary.runCommand("CLIENT KILL TYPE normal");
        writeRowWithRetries();
        listener.awaitCoverage(ID, startNanos);
        assertThat(listener.getChangedIds(CANDIDATE)).containsExactly(ID);
        assertThat(listener.getRollbackCount()).isZero();

        primary.killProcess();
        replica.runCommand("CLUSTER FAILOVER TAKEOVER");
        listener.awaitCoverage(ID, startNanos);
        assertThat(listener.getRollbackCount()).isOne();
    }

    @Test
    void fullResynchronizationOfTheReplicaEndsItsProofs() throws IOException {
        cluster = new ValkeyCluster(directory);
        ValkeyServer primary = cluster.getPrimaries().getFirst();
        ValkeyServer replica = cluster.addReplica(primary);
        cluster.waitUntilReady();
        long startNanos = subscribe(primary.getUri() + "?durability=rebuildable");
        LongStream.range(0, 3).forEach(_ -> listener.awaitProof(ID));

        // The primary restarts with a row that no subscription has reported, and its replica receives a snapshot.
        primary.runCommand(
                "EVAL \"redis.set_repl(redis.REPL_AOF) redis.call('SET', KEYS[1], 'row')\" 1 trimfan:candidate:" + ID);
        primary.killProcess();
        primary.startProcess();
        replica.waitForReply("DBSIZE", ":1");
        listener.awaitProof(ID);
        assertThat(listener.isCovered(ID, startNanos, listener.awaitProof(ID))).isFalse();
    }

    @Test
    void migratingSlotIsNotProvenAndOtherSlotsAre() throws IOException {
        cluster = new ValkeyCluster(directory);
        cluster.waitUntilReady();
        ValkeyServer source = cluster.getPrimaries().get(0);
        ValkeyServer target = cluster.getPrimaries().get(1);
        long neighborId = LongStream.range(ID + 1, 100)
                .filter(id -> ValkeyKeys.getSlot(CANDIDATE, id) <= ValkeyCluster.LAST_SLOT_OF_FIRST_SHARD)
                .findFirst()
                .orElseThrow();
        long startNanos = subscribe(source.getUri());

        String setSlot = "CLUSTER SETSLOT " + ValkeyKeys.getSlot(CANDIDATE, ID);
        target.runCommand(setSlot + " IMPORTING " + source.runCommand("CLUSTER MYID"));
        source.runCommand(setSlot + " MIGRATING " + target.runCommand("CLUSTER MYID"));
        long migratingNanos = listener.awaitProof(neighborId);
        assertThat(listener.isCovered(ID, startNanos, migratingNanos)).isFalse();

        target.runCommand(setSlot + " NODE " + target.runCommand("CLUSTER MYID"));
        source.runCommand(setSlot + " NODE " + target.runCommand("CLUSTER MYID"));
        long movedNanos = listener.awaitProof(ID);
        writeRowWithRetries();
        listener.awaitCoverage(ID, movedNanos);
        assertThat(listener.getChangedIds(CANDIDATE)).containsExactly(ID);
        listener.awaitCoverage(neighborId, startNanos);
    }

    @Test
    void serverWithoutResp3ProvesNothing() throws IOException {
        server = new ValkeyServer(directory, "--rename-command", "HELLO", "");
        store = FeatureStore.open(server.getUri());
        store.subscribe(listener);
        long startNanos = System.nanoTime();

        // Each attempt subscribes anew, where a subscription that was accepted would stay open.
        await().atMost(ValkeyServer.TIMEOUT)
                .until(() -> server.runCommand("INFO commandstats")
                        .matches("(?s).*client\\|tracking:calls=([3-9]|\\d\\d).*"));
        assertThat(listener.isCovered(ID, startNanos, startNanos + 1)).isFalse();
    }

    @Test
    void uriTurnsTheFeedOffOrIsRefused() throws IOException {
        server = new ValkeyServer(directory);
        store = FeatureStore.open(server.getUri() + "?change_feed=off");

        assertThat(store.subscribe(listener)).isFalse();
        assertThatThrownBy(() -> FeatureStore.open(server.getUri() + "?change_feed=on"))
                .hasMessageContaining("change_feed=on, expected tracking, log or off");
    }

    private long subscribeToServer(String kind) throws IOException {
        server = new ValkeyServer(directory);
        return subscribe(server.getUri() + "?change_feed=" + kind);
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
