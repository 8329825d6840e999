package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.assertFailure;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.RecordingListener;
import io.trimfan.store.StallingProxy;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.backend.StoreScan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ValkeyStandaloneSafetyTest extends ValkeySafetyFixture {
    @AutoClose
    ValkeyServer primary;

    @AutoClose
    ValkeyServer replica;

    @BeforeEach
    void startPrimary() throws IOException {
        primary = new ValkeyServer(directory.resolve("primary"));
        reopenStore(primary.getUri());
    }

    private void startReplica() throws IOException {
        replica = new ValkeyServer(
                directory.resolve("replica"), "--replicaof", "127.0.0.1", Integer.toString(primary.getPort()));
        primary.waitUntilReplyContains("INFO replication", "state=online");
    }

    @ParameterizedTest
    @CsvSource({
        "appendonly no, set 'appendonly yes'",
        "appendfsync everysec, set 'appendfsync always'",
        "appendfsync no, set 'appendfsync always'",
        "no-appendfsync-on-rewrite yes, set 'no-appendfsync-on-rewrite no'",
        "maxmemory 1gb maxmemory-policy allkeys-lru, set 'maxmemory-policy noeviction'"
    })
    void serverThatCanLoseRowsTakesNoWriteUnlessStoreIsRebuildable(String setting, String expectedAdvice)
            throws IOException {
        primary.runOkCommand("CONFIG SET " + setting);

        assertFailure(startWrite(1), Code.FAILED_PRECONDITION, expectedAdvice);
        assertThat(awaitResult(startFetch(1))).containsOnlyNulls();

        reopenStore(primary.getUri() + "?durability=rebuildable");
        assertThat(writeRow(1)).isEqualTo(fetchRevision(1));
    }

    @ParameterizedTest
    @CsvSource({"maxmemory-policy allkeys-lru", "maxmemory 1gb maxmemory-policy volatile-lru"})
    void policyThatEvictsNoRowIsAccepted(String setting) throws IOException {
        primary.runOkCommand("CONFIG SET " + setting);

        assertThat(writeRow(1)).isEqualTo(fetchRevision(1));
        awaitResult(store.writeRows(
                CANDIDATE,
                List.of(FeatureStoreContract.createEvent(
                        2, EntityEvent.NO_EVENT_TIME, Map.of("tags", 3600L), createGroup("tags")))));
        assertThat(primary.runCommand("PTTL trimfan:candidate:2")).isEqualTo(":-1");
    }

    @Test
    void newWriterWaitsForDisconnectedReplica() throws IOException {
        startReplica();
        writeRow(1);
        primary.stopReplication();
        reopenStore(primary.getUri());

        CompletableFuture<long[]> write = startWrite(2);
        waitUntilWriterWaits(primary, write);
        primary.resumeReplication();

        assertThat(write).succeedsWithin(ValkeyServer.TIMEOUT);
        assertThat(replica.runCommand("EXISTS trimfan:candidate:2")).isEqualTo(":1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disconnectedReplicaIsWaitedForAfterRestartOfPrimary(boolean writesBeforeDisconnection) throws IOException {
        writeRow(1);
        startReplica();
        if (writesBeforeDisconnection) {
            writeRow(1);
        } else {
            primary.waitForReply("EXISTS trimfan:replicas:v1", ":1");
        }
        replica.killProcess();
        primary.killProcess();
        primary.startProcess();
        reopenStore(primary.getUri());

        CompletableFuture<long[]> write = startWrite(2);
        waitUntilWriterWaits(primary, write);
        replica.startProcess();

        assertThat(write).succeedsWithin(ValkeyServer.TIMEOUT);
        assertThat(replica.runCommand("EXISTS trimfan:candidate:2")).isEqualTo(":1");
    }

    @Test
    void otherReplicaDoesNotReplaceDisconnectedOne() throws IOException {
        startReplica();
        writeRow(1);
        replica.killProcess();
        primary.waitUntilReplyContains("INFO replication", "connected_slaves:0");
        try (ValkeyServer other = new ValkeyServer(
                directory.resolve("other"), "--replicaof", "127.0.0.1", Integer.toString(primary.getPort()))) {
            primary.waitUntilReplyContains("INFO replication", "state=online");

            CompletableFuture<long[]> write = startWrite(2);
            other.waitForReply("EXISTS trimfan:candidate:2", ":1");
            await().during(Duration.ofSeconds(2)).until(() -> !write.isDone());
            replica.startProcess();

            assertThat(write).succeedsWithin(ValkeyServer.TIMEOUT);
            assertThat(replica.runCommand("EXISTS trimfan:candidate:2")).isEqualTo(":1");
        }
    }

    @Test
    void serverThatDeniesConfigGetTakesWritesOnlyWithConfigCheckOff() throws IOException {
        primary.runOkCommand("ACL SETUSER default -config");
        assertFailure(startWrite(1), Code.FAILED_PRECONDITION, "config_check=off");

        reopenStore(primary.getUri() + "?config_check=off");

        assertThat(writeRow(1)).isEqualTo(fetchRevision(1));
    }

    @Test
    void writeSurvivesCrashDuringFirstAofRewrite() throws IOException {
        writeRow(1);
        primary.runOkCommand("CONFIG SET appendonly no rdb-key-save-delay 500000");
        primary.runOkCommand("CONFIG SET appendonly yes");

        writeRow(2);
        primary.killProcess();
        primary.startProcess();

        assertThat(primary.runCommand("EXISTS trimfan:candidate:2")).isEqualTo(":1");
    }

    @Test
    void laterAofRewriteDelaysNoWrite() throws IOException {
        primary.runOkCommand("CONFIG SET rdb-key-save-delay 20000000");
        writeRow(1);
        assertThat(primary.runCommand("BGREWRITEAOF")).contains("started");
        reopenStore(primary.getUri());

        writeRow(2);

        assertThat(primary.runCommand("INFO persistence")).contains("aof_rewrite_in_progress:1");
        // Ends the server's child process.
        primary.runOkCommand("CONFIG SET appendonly no");
    }

    @Test
    void writeDirectlyAfterFlushIsNotAcknowledged() throws IOException {
        writeRow(1);
        primary.runOkCommand("FLUSHALL");

        assertFailure(startWrite(2), Code.UNAVAILABLE, "lacks acknowledged writes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FLUSHALL", "SWAPDB 0 1"})
    void scanFailsIfTheServerLosesItsRowsMeanwhile(String command) throws IOException {
        awaitResult(store.writeRows(CANDIDATE, createWrites(0, 100, createGroup("tags"))));
        try (StoreScan scan = store.openScan()) {
            assertThat(scan.readEntities()).hasSizeBetween(1, 99);

            primary.runOkCommand(command);

            assertThatThrownBy(scan::readEntities).hasMessageContaining("lacks acknowledged writes");
        }
    }

    @Test
    void scanOfLargeRowsAfterSmallOnesHasSmallPages() {
        awaitResult(store.writeRows(CANDIDATE, createWrites(0, 8, createGroup("tags"))));
        awaitResult(store.writeRows(CANDIDATE, createWrites(8, 40, createGroup("tags", new long[1 << 15]))));

        try (StoreScan scan = store.openScan()) {
            assertThat(scan.readEntities()).hasSize(8);
            assertThat(scan.readEntities()).hasSizeBetween(1, 8);
        }
    }

    @Test
    void smallWriteToLargeRowsReadsThemInBoundedPipelines() throws IOException {
        for (String group : List.of("a", "b")) {
            awaitResult(store.writeRows(CANDIDATE, createWrites(0, 40, createGroup(group, new long[1 << 16]))));
        }
        primary.runOkCommand("CONFIG RESETSTAT");

        awaitResult(store.writeRows(CANDIDATE, createWrites(0, 40, createGroup("tags"))));

        // One MGET could name all 40 rows of 1 MiB, but a pipeline takes at most 16 MiB.
        assertThat(primary.runCommand("INFO commandstats")).containsPattern("cmdstat_mget:calls=([3-9]|\\d{2,}),");
    }

    @Test
    void forgottenReplicaIsNotWaitedFor() throws IOException {
        startReplica();
        writeRow(1);
        primary.stopReplication();

        try (StoreAdmin admin = StoreAdmin.open(primary.getUri())) {
            admin.forgetReplicas();
        }

        assertThat(writeRow(2)).isEqualTo(fetchRevision(2));
    }

    @Test
    void writeWhoseConnectionClosesBeforeReplicationFails() throws IOException {
        startReplica();
        writeRow(1);
        replica.sendSignal("STOP");
        CompletableFuture<long[]> write = startWrite(2);
        waitUntilWriterWaits(primary, write);

        primary.runCommand("CLIENT KILL TYPE normal");

        assertFailure(write, Code.UNAVAILABLE, "feature store");
    }

    @Test
    void demotedPrimaryIsNotReadAndStoreFollowsItsAddress() throws IOException {
        startReplica();
        try (StallingProxy address = new StallingProxy(primary.getPort(), "no such command")) {
            reopenStore("valkey://127.0.0.1:" + address.getPort());
            long revision = writeRow(1);

            primary.runOkCommand("FAILOVER");
            replica.waitUntilReplyContains("INFO replication", "role:master");
            assertFailure(startFetch(1), Code.UNAVAILABLE, "replica");

            address.setServerPort(replica.getPort());
            waitForRevision(1, revision);
            assertThat(writeRow(1)).isEqualTo(fetchRevision(1));
        }
    }

    @Test
    void storeLeavesPrimaryThatWasReplacedWithoutBeingDemoted() throws IOException {
        startReplica();
        try (StallingProxy address = new StallingProxy(primary.getPort(), "no such command")) {
            reopenStore("valkey://127.0.0.1:" + address.getPort());
            writeRow(1);

            replica.runOkCommand("REPLICAOF NO ONE");
            address.setServerPort(replica.getPort());
            try (FeatureStore writer = FeatureStore.open(replica.getUri())) {
                waitForRevision(
                        1, awaitResult(writer.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags"))))[0]);
            }
        }
    }

    @Test
    void storeLeavesReplacedPrimaryEvenIfItCannotReachTheNewOne() throws IOException {
        startReplica();
        StallingProxy address = new StallingProxy(primary.getPort(), "no such command");
        try (address) {
            reopenStore("valkey://127.0.0.1:" + address.getPort());
            writeRow(1);

            replica.runOkCommand("REPLICAOF NO ONE");
        }

        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertFailure(startFetch(1), Code.UNAVAILABLE, "feature store"));
    }

    @Test
    void replacedPrimaryProvesNoRowWhileItsAddressIsUnreachable() throws IOException {
        startReplica();
        RecordingListener listener = new RecordingListener(1);
        try (StallingProxy address = new StallingProxy(primary.getPort(), "no such command")) {
            reopenStore("valkey://127.0.0.1:" + address.getPort());
            store.subscribe(listener);
            writeRow(1);
            listener.awaitProof(1);
            replica.runOkCommand("REPLICAOF NO ONE");
            await().atMost(ValkeyServer.TIMEOUT)
                    .until(() -> primary.runCommand("INFO replication").contains("connected_slaves:0"));
        }
        long limitNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();

        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertFailure(startFetch(1), Code.UNAVAILABLE, "may have been replaced"));

        assertThat(listener.isCovered(1, limitNanos, limitNanos + 1)).isFalse();
    }

    @Test
    void readDirectlyAfterFlushFails() throws IOException {
        writeRow(1);

        primary.runOkCommand("FLUSHALL");

        assertRegressed(1);
    }

    @Test
    void fenceIsAnInvalidLayoutIdForOldWritersOnly() throws IOException {
        FeatureStore.setFenced(primary.getUri(), Credentials.NONE, true);
        reopenStore(primary.getUri());

        assertThat(primary.runCommand("HEXISTS trimfan:layouts fenced-by-features-copy"))
                .startsWith(":1");
        try (StoreScan scan = store.openScan()) {
            assertThat(scan.readLayouts()).isEmpty();
        }

        FeatureStore.setFenced(primary.getUri(), Credentials.NONE, false);
        assertThat(primary.runCommand("HLEN trimfan:layouts")).startsWith(":0");
    }

    @Test
    void fenceBlocksTheExpiriesThatOldWritersUpdateAndKeepsThem() throws IOException {
        primary.runCommand("ZADD trimfan:expiries:v1 9000000000000000 trimfan:candidate:1");

        FeatureStore.setFenced(primary.getUri(), Credentials.NONE, true, 1);
        FeatureStore.setFenced(primary.getUri(), Credentials.NONE, true, 2);
        assertThat(primary.runCommand("ZREM trimfan:expiries:v1 trimfan:candidate:2"))
                .startsWith("-WRONGTYPE");

        FeatureStore.setFenced(primary.getUri(), Credentials.NONE, false);
        assertThat(primary.runCommand("ZCARD trimfan:expiries:v1")).isEqualTo(":1");
    }

    @Test
    void closingIdleConnectionsFailsNoOperation() throws IOException {
        for (int round = 0; round < 100; round++) {
            long revision = writeRow(1);
            primary.runCommand("CLIENT KILL TYPE normal");
            assertThat(fetchRevision(1)).isEqualTo(revision);
            primary.runCommand("CLIENT KILL TYPE normal");
        }
    }

    @Test
    void restoredBackupIsUnusableUntilAccepted() throws IOException {
        long savedRevision = writeRow(1);
        Path backup = primary.copyData();
        long lostRevision = writeRow(1);
        long generation = store.getShardStates().getFirst().generation();

        primary.restartWithData(backup);
        assertRegressed(1);
        assertFailure(startWrite(1), Code.UNAVAILABLE, "accept-store-restore");

        acceptRestore(primary.getUri());
        waitForRevision(1, savedRevision);
        assertThat(store.getShardStates().getFirst().generation()).isNotEqualTo(generation);
        assertThat(writeRow(1)).isNotIn(savedRevision, lostRevision).isEqualTo(fetchRevision(1));
    }

    @Test
    @ExpectedToFail(
            "Record 18: nothing tells an old disk from a current one if the registry has not heard of the lost writes")
    void lossIsNoticedByAProcessThatStartsAfterIt() throws IOException {
        writeRow(1);
        Path backup = primary.copyData();
        writeRow(1);
        store.close();
        store = null;

        primary.restartWithData(backup);
        reopenStore(primary.getUri());

        assertFailure(startFetch(1), Code.UNAVAILABLE, "lacks acknowledged writes");
    }

    @Test
    void serverThatRejectsTheNoteOfItsLossIsReportedAsRegressed() throws IOException {
        writeRow(1);
        CommitTracker tracker = requireNonNull(store.findCommitTracker());
        CommitTracker.Position position = tracker.getLatestPosition();
        primary.runOkCommand("CONFIG SET maxmemory 1");

        tracker.requirePosition(new CommitTracker.Position(position.epoch(), position.commitCount() + 100));

        await().atMost(ValkeyServer.TIMEOUT).untilAsserted(() -> {
            assertThatThrownBy(tracker::checkPollSucceeds)
                    .hasMessageContainingAll("lacks acknowledged writes", "maxmemory");
            assertThat(store.getShardStates().getFirst().status()).isEqualTo(Status.REGRESSED);
        });
    }

    @Test
    void laterEpochOfARegressedServerDoesNotReplaceTheRequiredPosition() {
        writeRow(1);
        CommitTracker tracker = requireNonNull(store.findCommitTracker());
        CommitTracker.Position position = tracker.getLatestPosition();
        tracker.requirePosition(position);
        writeRow(2);
        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertThat(tracker.getLatestPosition()).isGreaterThan(position));
        var lostPosition = new CommitTracker.Position(position.epoch() - 1, 1);

        tracker.requirePosition(lostPosition);

        assertRegressed(1);
        assertThat(tracker.getLatestPosition()).isEqualTo(lostPosition);
    }

    @Test
    void expiryOnAnOldDiskDoesNotMakeTheIntactDiskRegressed() throws IOException {
        awaitResult(store.writeRows(
                CANDIDATE,
                List.of(FeatureStoreContract.createEvent(
                        2, EntityEvent.NO_EVENT_TIME, Map.of("tags", 1L), createGroup("tags")))));
        Path oldData = primary.copyData();
        long revision = writeRow(1);
        Path intactData = primary.copyData();
        var recordedPosition = requireNonNull(store.findCommitTracker()).getLatestPosition();
        store.close();
        store = null;

        primary.restartWithData(oldData);
        reopenStore(primary.getUri());
        await().atMost(ValkeyServer.TIMEOUT)
                .during(Duration.ofSeconds(3))
                .until(() -> primary.runCommand("ZCARD trimfan:expiries:v1").equals(":1"));
        var tracker = requireNonNull(store.findCommitTracker());
        tracker.requirePosition(recordedPosition);
        tracker.enableSweeps();
        assertRegressed(1);
        assertThat(tracker.getLatestPosition()).isEqualTo(recordedPosition);

        primary.restartWithData(intactData);
        waitForRevision(1, revision);
        await().atMost(ValkeyServer.TIMEOUT)
                .until(() -> primary.runCommand("ZCARD trimfan:expiries:v1").equals(":0"));
    }

    @Test
    void epochOfAnUnfinishedRestoreDoesNotMakeTheIntactDiskRegressed() throws IOException {
        long revision = writeRow(1);
        Path intactData = primary.copyData();
        var recordedPosition = requireNonNull(store.findCommitTracker()).getLatestPosition();
        store.close();
        store = null;
        primary.runOkCommand("FLUSHALL");
        reopenStore(primary.getUri());
        writeRow(2);

        reopenStore(primary.getUri());
        requireNonNull(store.findCommitTracker()).requirePosition(recordedPosition);
        assertRegressed(1);
        primary.restartWithData(intactData);

        waitForRevision(1, revision);
    }

    @Test
    void knownPositionDoesNotHideALaterOneWhileTheServerIsDown() {
        writeRow(1);
        CommitTracker tracker = requireNonNull(store.findCommitTracker());
        CommitTracker.Position recordedPosition = tracker.getLatestPosition();
        writeRow(2);
        primary.killProcess();

        tracker.requirePosition(recordedPosition);

        assertThat(tracker.getLatestPosition()).isGreaterThan(recordedPosition);
    }

    @Test
    void restartedServerIsComparedWithTheRecordedPosition() throws IOException {
        writeRow(1);
        CommitTracker tracker = requireNonNull(store.findCommitTracker());
        CommitTracker.Position position = tracker.getLatestPosition();
        tracker.setPositionSource(
                () -> Optional.of(new CommitTracker.Position(position.epoch(), position.commitCount() + 100)));

        primary.restartWithData(primary.copyData());

        await().atMost(ValkeyServer.TIMEOUT)
                .until(() -> store.getShardStates().getFirst().status() == Status.REGRESSED);
    }

    @Test
    void importUnderTheSameNameDoesNotGiveUpLaterCommits() throws IOException {
        writeRow(1);
        long importMicros = 1000 * (System.currentTimeMillis() + 1);
        // The margin covers the round trip of the comparison.
        await().atMost(ValkeyServer.TIMEOUT).until(() -> 1000 * (System.currentTimeMillis() - 2000) > importMicros);
        writeRow(2);

        replaceRowsWithImport(importMicros);

        assertRegressed(1);
    }

    @Test
    void importGivesUpCommitsThatWereOnlyFoundAfterIt() throws IOException {
        writeRow(1);
        long importMicros = 1000 * (System.currentTimeMillis() + 1);
        await().atMost(ValkeyServer.TIMEOUT).until(() -> 1000 * (System.currentTimeMillis() - 2000) > importMicros);
        reopenStore(primary.getUri());
        CommitTracker tracker = requireNonNull(store.findCommitTracker());
        tracker.checkPollSucceeds();

        replaceRowsWithImport(importMicros);
        tracker.checkPollSucceeds();

        assertThat(store.getShardStates().getFirst().status()).isNotEqualTo(Status.REGRESSED);
    }

    @Test
    void acceptedImportIsNotJudgedAgainAfterTheClockChanges() throws IOException {
        writeRow(1);
        CommitTracker tracker = requireNonNull(store.findCommitTracker());
        long epoch = tracker.getLatestPosition().epoch();
        replaceRowsWithImport(1000 * (System.currentTimeMillis() + 3_600_000));
        tracker.checkPollSucceeds();

        // A clock that is set forward makes the import look older.
        replaceRowsWithImport(epoch + 1);
        tracker.checkPollSucceeds();

        assertThat(store.getShardStates().getFirst().status()).isNotEqualTo(Status.REGRESSED);
    }

    /** Uses one script, so that no poll sees the emptied server without its import. */
    private void replaceRowsWithImport(long importMicros) throws IOException {
        primary.runCommand(
                "EVAL \"redis.call('FLUSHALL') redis.call('HSET', KEYS[1], ARGV[1], ARGV[2])\" 1 trimfan:history:v1:{379} import@%s %d"
                        .formatted(requireNonNull(store.findCommitTracker()).getStoreName(), importMicros));
    }

    @Test
    void shardThatCatchesUpNeedsNoOperator() throws IOException {
        writeRow(1);
        Path oldData = primary.copyData();
        long revision = writeRow(1);
        Path newData = primary.copyData();
        primary.restartWithData(oldData);
        assertRegressed(1);

        primary.restartWithData(newData);

        waitForRevision(1, revision);
    }

    @Test
    void laterWritesDoNotHideALoss() throws IOException {
        writeRow(1);
        Path backup = primary.copyData();
        writeRow(1);

        // The store sees the server again only after another writer has counted past the lost commit.
        try (StallingProxy address = new StallingProxy(primary.getPort(), "no such command");
                ValkeyServer restored = new ValkeyServer(directory.resolve("restored"))) {
            reopenStore("valkey://127.0.0.1:" + address.getPort());
            restored.restartWithData(backup);
            try (FeatureStore writer = FeatureStore.open(restored.getUri())) {
                for (int id = 2; id < 6; id++) {
                    awaitResult(writer.writeRows(CANDIDATE, createWrites(id, 1, createGroup("tags"))));
                }
            }
            address.setServerPort(restored.getPort());
            primary.killProcess();

            assertRegressed(1);
        }
    }

    @Test
    void historyStaysSmallAndProvenThroughManyRestarts() throws IOException {
        for (int round = 0; round < 20; round++) {
            long revision = writeRow(1);
            primary.killProcess();
            primary.startProcess();
            waitForRevision(1, revision);
        }

        assertThat(primary.runCommand("HLEN trimfan:history:v1:{379}")).isEqualTo(":20");
    }

    @Test
    void flushedServerIsRegressedUnlessStoreIsRebuildable() throws IOException {
        writeRow(1);
        primary.runOkCommand("FLUSHALL");
        await().atMost(ValkeyServer.TIMEOUT)
                .until(() -> store.getShardStates().getFirst().status() == Status.REGRESSED);

        reopenStore(primary.getUri() + "?durability=rebuildable");

        assertThat(awaitResult(startFetch(1))).containsOnlyNulls();
    }

    @Test
    void oversizedFetchFails() {
        awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags", new long[1 << 15]))));
        long[] ids = new long[(int) (ValkeyRead.MAX_BYTES >> 18) + 1];
        Arrays.fill(ids, 1);

        assertFailure(store.fetchRows(CANDIDATE, ids), Code.TOO_LARGE, "exceed the limit");
    }

    @Test
    void interruptedRemovalOfTheFenceCanBeRepeated() throws IOException {
        FeatureStore.setFenced(primary.getUri(), Credentials.NONE, true);
        primary.runCommand("DEL " + new String(ValkeyKeys.FENCE, US_ASCII));

        assertThat(FeatureStore.setFenced(primary.getUri(), Credentials.NONE, false))
                .isTrue();

        assertThat(writeRow(1)).isEqualTo(fetchRevision(1));
    }

    @Test
    @ExpectedToFail("K366: a restart leaves no sign of the promotion, so the inherited list of replicas stays")
    void replicaThatIsPromotedByARestartDoesNotWaitForItself() throws IOException {
        startReplica();
        writeRow(1);
        // After its first synchronization, a replica has nothing on disk until it has rewritten its append-only file.
        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertThat(replica.runCommand("INFO persistence"))
                        .contains("aof_rewrite_in_progress:0", "aof_rewrite_scheduled:0"));
        primary.killProcess();
        replica.killProcess();
        replica.addArguments("--replicaof no one");
        replica.startProcess();
        assertThat(replica.runCommand("EXISTS trimfan:candidate:1")).isEqualTo(":1");
        // Without the inherited list, the write would succeed for another reason.
        assertThat(replica.runCommand("HEXISTS %s 127.0.0.1:%d"
                        .formatted(new String(ValkeyKeys.REPLICAS, US_ASCII), replica.getPort())))
                .isEqualTo(":1");
        reopenStore(replica.getUri());

        assertThat(startWrite(2)).succeedsWithin(ValkeyServer.TIMEOUT);
    }
}
