package io.trimfan.store.valkey;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.assertFailure;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.ShardState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Cluster that the user runs, with the ACL that the documentation gives. */
class ValkeyClusterSafetyTest extends ValkeySafetyFixture {
    @AutoClose
    ValkeyCluster cluster;

    private List<ValkeyServer> primaries;
    private ValkeyServer first;
    private ValkeyServer second;
    private String uri;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new ValkeyCluster(
                directory,
                "--cluster-require-full-coverage no --user app on >secret ~trimfan:* +@all -@dangerous +info");
        primaries = cluster.getPrimaries();
        first = primaries.get(0);
        second = primaries.get(1);
        cluster.waitUntilReady();
        for (ValkeyServer server : primaries) {
            server.waitUntilReplyContains("CLUSTER INFO", "cluster_slots_ok:16384");
        }
        uri = "valkey://app@127.0.0.1:%d,127.0.0.1:%d?password_file=%s"
                .formatted(
                        first.getPort(), second.getPort(), Files.writeString(directory.resolve("password"), "secret"));
        reopenStore(uri);
    }

    private static int getShardIndex(int slot) {
        return slot <= ValkeyCluster.LAST_SLOT_OF_FIRST_SHARD
                ? 0
                : slot <= ValkeyCluster.LAST_SLOT_OF_SECOND_SHARD ? 1 : 2;
    }

    private static long findId(int shardIndex) {
        return LongStream.range(0, 100)
                .filter(id -> getShardIndex(ValkeyKeys.getSlot(CANDIDATE, id)) == shardIndex)
                .findFirst()
                .orElseThrow();
    }

    private static void startMigration(int slot, ValkeyServer source, ValkeyServer target, String... keys)
            throws IOException {
        target.runOkCommand("CLUSTER SETSLOT %d IMPORTING %s".formatted(slot, source.runCommand("CLUSTER MYID")));
        source.runOkCommand("CLUSTER SETSLOT %d MIGRATING %s".formatted(slot, target.runCommand("CLUSTER MYID")));
        source.runOkCommand(
                "MIGRATE 127.0.0.1 %d \"\" 0 60000 KEYS %s".formatted(target.getPort(), String.join(" ", keys)));
    }

    private void migrateSlot(int slot, String... keys) throws IOException {
        startMigration(slot, first, second, keys);
        for (ValkeyServer server : List.of(second, first, primaries.get(2))) {
            server.runOkCommand("CLUSTER SETSLOT %d NODE %s".formatted(slot, second.runCommand("CLUSTER MYID")));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newProcessDoesNotReadShardThatRestartedWithOldOrEmptyDisk(boolean empty) throws IOException {
        ValkeyServer replica = cluster.addReplica(first);
        long id = findId(0);
        writeRow(id);
        Path backup = empty ? Files.createDirectory(directory.resolve("empty")) : first.copyData();
        writeRow(id);
        long otherRevision = writeRow(findId(1));
        store.close();

        first.restartWithData(backup);
        replica.waitUntilReplicated(first);
        store = FeatureStore.open(uri);

        assertRegressed(id);
        assertThat(awaitResult(store.startFetch(CANDIDATE, new long[] {id}).fallbackRows()))
                .isEmpty();
        assertThat(fetchRevision(findId(1))).isEqualTo(otherRevision);

        acceptRestore(uri);
        assertThat(writeRow(id)).isEqualTo(fetchRevision(id));
    }

    @Test
    void replicaThatWasPromotedWithoutAcknowledgedWritesIsNotRead() throws IOException {
        ValkeyServer replica = cluster.addReplica(first);
        cluster.disableElections(first, replica);
        long id = findId(0);
        writeRow(id);
        first.stopReplication();
        writeRow(id);

        first.killProcess();
        replica.runOkCommand("CLUSTER FAILOVER TAKEOVER");

        assertRegressed(id);
    }

    @Test
    void writeToMovedSlotWaitsForTheReplicaOfItsNewShard() throws IOException {
        cluster.addReplica(second);
        long id = findId(0);
        writeRow(id);
        second.stopReplication();
        int slot = ValkeyKeys.getSlot(CANDIDATE, id);

        // The source answers ASK, so the store's topology cannot name the shard that takes the write.
        startMigration(slot, first, second, "trimfan:candidate:" + id);
        CompletableFuture<long[]> write = startWrite(id);

        waitUntilWriterWaits(second, write);
        second.resumeReplication();
        assertThat(awaitResult(write)[0]).isEqualTo(fetchRevision(id));
    }

    @Test
    void lossIsDetectedAfterTheShardsOwnKeysHaveMigrated() throws IOException {
        long id = findId(0);
        writeRow(id);
        Path backup = first.copyData();
        long revision = writeRow(id);
        int anchorSlot = store.getShardStates().stream()
                .filter(shard -> shard.primary().getPort() == first.getPort())
                .findFirst()
                .orElseThrow()
                .anchorSlot();
        String tag = ValkeyKeys.getHashTag(anchorSlot);

        migrateSlot(anchorSlot, "trimfan:history:v1:" + tag, "trimfan:witness:v1:" + tag, "trimfan:layouts:v1:" + tag);
        assertThat(fetchRevision(id)).isEqualTo(revision);
        int nextAnchorSlot = ValkeyKeys.selectAnchorSlot(slot -> getShardIndex(slot) == 0 && slot != anchorSlot);
        String witnessKey = "trimfan:witness:v1:" + ValkeyKeys.getHashTag(nextAnchorSlot);
        // The three shards, and the anchor that has moved.
        first.waitForReply("ZCARD " + witnessKey, ":4");
        first.restartWithData(backup);

        assertRegressed(id);
    }

    @Test
    void rowThatLeftInAnInterruptedMigrationIsNotReportedAbsent() throws IOException {
        ValkeyServer replica = cluster.addReplica(first);
        long id = findId(0);
        long revision = writeRow(id);
        startMigration(ValkeyKeys.getSlot(CANDIDATE, id), first, second, "trimfan:candidate:" + id);
        replica.waitUntilReplicated(first);

        first.killProcess();
        replica.runOkCommand("CLUSTER FAILOVER TAKEOVER");
        second.waitForReply("CLUSTER REPLICAS " + replica.runCommand("CLUSTER MYID"), "*");
        reopenStore(uri);

        // Redis 7 forgets the migration, and Valkey continues it.
        assertThat(startFetch(id).handle((rows, failure) -> failure != null || rows[0].getRevision() == revision))
                .succeedsWithin(ValkeyServer.TIMEOUT)
                .isEqualTo(true);
    }

    @Test
    void primaryThatLostItsPeersIsNotRead() throws IOException {
        ValkeyServer replica = cluster.addReplica(first);
        long id = findId(0);
        writeRow(id);
        first.runOkCommand("CONFIG SET cluster-allow-reads-when-down yes cluster-node-timeout 1000");

        for (ValkeyServer peer : List.of(second, primaries.get(2), replica)) {
            peer.sendSignal("STOP");
        }

        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertFailure(startFetch(id), Code.UNAVAILABLE, "its Cluster is down"));
        assertThat(first.runCommand("EXISTS trimfan:candidate:" + id)).isEqualTo(":1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newProcessDecodesRowsWhileTheShardOfTheLayoutsKeyIsDown(boolean hasOnlyThatKey) throws IOException {
        int layoutsIndex = getShardIndex(SlotHash.getSlot(ValkeyKeys.encodeLayoutsKey()));
        int rowIndex = (layoutsIndex + 1) % primaries.size();
        long revision = writeRow(findId(rowIndex));
        if (hasOnlyThatKey) {
            List<ShardState> shards = store.getShardStates();
            store.close();
            for (ShardState shard : shards) {
                String key = "trimfan:layouts:v1:" + ValkeyKeys.getHashTag(shard.anchorSlot());
                primaries.get(getShardIndex(shard.anchorSlot())).waitForReply("DEL " + key, ":1");
            }
            store = FeatureStore.open(uri);
        }

        primaries.get(layoutsIndex).killProcess();
        reopenStore(uri);

        assertThat(fetchRevision(findId(rowIndex))).isEqualTo(revision);
    }

    @Test
    void pausedPrimaryDelaysOnlyItsOwnWrites() throws IOException {
        writeRow(findId(0));
        first.sendSignal("STOP");

        CompletableFuture<long[]> blockedWrite = startWrite(findId(0));
        assertThat(writeRow(findId(1))).isEqualTo(fetchRevision(findId(1)));
        assertThat(writeRow(findId(2))).isEqualTo(fetchRevision(findId(2)));
        assertThat(blockedWrite).isNotDone();

        first.sendSignal("CONT");
        assertThat(blockedWrite).succeedsWithin(ValkeyServer.TIMEOUT);
    }
}
