package io.trimfan.store;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.StoreFutures.awaitResult;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.lettuce.core.RedisClient;
import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.RowFetch;
import io.trimfan.core.snapshot.RowFetch.FallbackRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the first of the three shards has a replica. */
class ValkeyReplicasTest {
    private static final long[] IDS = LongStream.range(0, 30).toArray();
    private static final long[] REPLICATED_IDS =
            Arrays.stream(IDS).filter(ValkeyReplicasTest::isReplicated).toArray();

    @TempDir
    Path directory;

    private ValkeyCluster cluster;
    private ValkeyServer primary;
    private ValkeyServer replica;
    private FeatureStore store;
    private long[] revisions;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new ValkeyCluster(directory);
        primary = cluster.getPrimaries().getFirst();
        replica = cluster.addReplica(primary);
        cluster.waitUntilReady();
        revisions = writeFromOtherClient();
        replica.waitUntilReplicated(primary);
        store = FeatureStore.open(primary.getUri());
    }

    @AfterEach
    void stopCluster() {
        try (ValkeyCluster _ = cluster;
                FeatureStore _ = store) {}
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOP", "KILL"})
    void replicaAnswersForFailedPrimaryWithGrowingLag(String signal) throws IOException {
        primary.sendSignal(signal);
        long failureNanos = System.nanoTime();

        // Longer than the checkpoint interval, so an unanswered checkpoint must not renew the lag.
        await().atMost(ValkeyServer.TIMEOUT).until(() -> {
            long outageNanos = System.nanoTime() - failureNanos;
            assertThat(fetchFallbackRows(REPLICATED_IDS))
                    .hasSameSizeAs(REPLICATED_IDS)
                    .allSatisfy(answer -> {
                        assertThat(answer.row().getRevision())
                                .isEqualTo(revisions[(int) REPLICATED_IDS[answer.index()]]);
                        assertThat(answer.lagNanos()).isGreaterThan(outageNanos);
                    });
            return outageNanos > SECONDS.toNanos(3);
        });
    }

    @Test
    void connectionToSilentPrimaryClosesBeforeItsReadsTimeOut() throws IOException {
        primary.sendSignal("STOP");

        assertThatThrownBy(this::fetchFirstRevision)
                .isInstanceOf(TrimfanException.class)
                .hasMessageNotContaining("Timeout");
    }

    @Test
    void otherShardsAnswerWhenOneHasNoServer() {
        primary.killProcess();
        replica.killProcess();

        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertThat(fetchFallbackRows(IDS))
                        .hasSize(IDS.length - REPLICATED_IDS.length)
                        .allSatisfy(answer -> {
                            assertThat(answer.row().getRevision()).isEqualTo(revisions[answer.index()]);
                            assertThat(answer.lagNanos()).isZero();
                        }));
    }

    @Test
    void replicaIsUsedOnlyOnceItHasReachedTheCheckpoint() throws IOException {
        primary.stopReplication();
        assertThat(primary.runCommand("DEL trimfan:candidate:" + REPLICATED_IDS[0]))
                .isEqualTo(":1");
        store.close();
        store = FeatureStore.open(primary.getUri());
        failPrimaryReads();
        assertThat(fetchFallbackRows(REPLICATED_IDS)).isEmpty();

        primary.resumeReplication();
        replica.waitUntilReplicated(primary);
        assertThat(fetchFallbackRows(REPLICATED_IDS)).hasSize(REPLICATED_IDS.length - 1);
    }

    @Test
    void ownWriteIsNotReadFromReplicaThatLacksIt() throws IOException {
        cluster.disableElections(primary, replica);
        primary.stopReplication();
        awaitResult(writeFirstRow());
        failPrimaryReads();

        assertThat(fetchFallbackRows(REPLICATED_IDS[0])).isEmpty();
    }

    @Test
    void ownWriteIsReadFromReplicaThatHasIt() throws IOException {
        long revision = awaitResult(writeFirstRow())[0];
        failPrimaryReads();

        await().atMost(ValkeyServer.TIMEOUT)
                .untilAsserted(() -> assertThat(fetchFallbackRows(REPLICATED_IDS[0]))
                        .extracting(answer -> answer.row().getRevision())
                        .containsExactly(revision));
    }

    @Test
    void replicaDoesNotConfirmAbsence() {
        long unknownId = LongStream.range(100, 200)
                .filter(ValkeyReplicasTest::isReplicated)
                .findFirst()
                .orElseThrow();
        primary.killProcess();

        assertThat(fetchFallbackRows(unknownId, REPLICATED_IDS[0]))
                .extracting(FallbackRow::index)
                .containsExactly(1);
    }

    @Test
    void promotedReplicaAnswersWithoutLag() throws IOException {
        primary.sendSignal("STOP");
        assertThat(replica.runCommand("CLUSTER FAILOVER TAKEOVER")).isEqualTo("+OK");

        // It answers as a fallback, or as the primary if the store has already learned of the failover.
        RowFetch fetch = store.startFetch(CANDIDATE, REPLICATED_IDS);
        List<FallbackRow<Row>> answers = awaitResult(fetch.fallbackRows());
        assertThat(answers).allMatch(answer -> answer.lagNanos() == 0);
        assertThat(
                        answers.isEmpty()
                                ? Arrays.asList(awaitResult(fetch.rows()))
                                : Lists.transform(answers, FallbackRow::row))
                .hasSameSizeAs(REPLICATED_IDS)
                .doesNotContainNull();
    }

    @Test
    void writeThatOnlyTheDemotedPrimaryHasIsNotAcknowledged() throws IOException {
        waitUntilReplicaIsElectable();
        primary.stopReplication();
        CompletableFuture<long[]> write = writeFirstRow();
        await().atMost(ValkeyServer.TIMEOUT).until(() -> fetchFirstRevision() != revisions[(int) REPLICATED_IDS[0]]);
        assertThat(replica.runCommand("CLUSTER FAILOVER TAKEOVER")).isEqualTo("+OK");

        if (primary.runCommand("INFO server").contains("redis_version:7.0.")) {
            // That version also closes a connection that is blocked in WAIT.
            FeatureStoreContract.assertFailure(write, Code.UNAVAILABLE, "feature store");
            assertThatThrownBy(() -> awaitResult(write))
                    .hasMessageFindingMatch("(?i)discarded its latest writes|connect");
            await().atMost(ValkeyServer.TIMEOUT).ignoreExceptions().untilAsserted(this::fetchFirstRevision);
        } else {
            FeatureStoreContract.assertFailure(write, Code.UNAVAILABLE, "discarded its latest writes");
        }
        assertThat(fetchFirstRevision()).isEqualTo(revisions[(int) REPLICATED_IDS[0]]);
    }

    @Test
    void plannedFailoverFailsNoWriteAndSwapsTheRoles() throws IOException {
        assertThat(replica.runCommand("CLUSTER FAILOVER")).isEqualTo("+OK");
        await().atMost(ValkeyServer.TIMEOUT)
                .until(() -> primary.runCommand("INFO replication").contains("role:slave"));

        assertThat(awaitResult(writeFirstRow())[0]).isEqualTo(fetchFirstRevision());

        waitForReplicaConnection(primary);
        assertThat(replica.runCommand("ACL SETUSER default -mget")).isEqualTo("+OK");
        await().atMost(ValkeyServer.TIMEOUT)
                .until(() -> fetchFallbackRows(REPLICATED_IDS).size() == REPLICATED_IDS.length);
    }

    @Test
    void clientFollowsFailoverOfItsOnlySeedWithItsCredentials() throws IOException {
        for (ValkeyServer server : cluster.getServers()) {
            assertThat(server.runCommand("ACL SETUSER app on >secret ~trimfan:* +@all"))
                    .isEqualTo("+OK");
            assertThat(server.runCommand("ACL SETUSER default -cluster|nodes")).isEqualTo("+OK");
        }
        store.close();
        store = FeatureStore.open("valkey://app@127.0.0.1:%d?password_file=%s"
                .formatted(primary.getPort(), Files.writeString(directory.resolve("password"), "secret")));
        primary.killProcess();
        assertThat(replica.runCommand("CLUSTER FAILOVER TAKEOVER")).isEqualTo("+OK");

        await().atMost(ValkeyServer.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            assertThat(awaitResult(writeFirstRow())[0]).isEqualTo(fetchFirstRevision());
        });
    }

    @Test
    void writeWaitsForDisconnectedReplica() throws IOException {
        waitUntilReplicaIsElectable();
        primary.stopReplication();
        CompletableFuture<long[]> write = writeFirstRow();

        await().during(Duration.ofSeconds(3))
                .atMost(ValkeyServer.TIMEOUT)
                .failFast(write::isDone)
                .until(() -> !write.isDone());
        primary.resumeReplication();
        assertThat(write).succeedsWithin(ValkeyServer.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOP", "KILL"})
    void writeSucceedsWithoutFailedReplicaThatIsNotElectable(String signal) throws IOException {
        cluster.disableElections(primary, replica);
        failReplica(signal);

        assertThat(writeFirstRow()).succeedsWithin(ValkeyServer.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOP", "KILL"})
    void writeIsRefusedWhileElectableReplicaIsDownUnlessStoreIsRebuildable(String signal) throws IOException {
        failReplica(signal);

        FeatureStoreContract.assertFailure(writeFirstRow(), Code.UNAVAILABLE, "could be elected without them");
        try (FeatureStore cache = FeatureStore.open(primary.getUri() + "?durability=rebuildable")) {
            assertThat(cache.writeRows(CANDIDATE, createWrites(REPLICATED_IDS[0], 1, createGroup("tags"))))
                    .succeedsWithin(ValkeyServer.TIMEOUT);
        }
    }

    private void failReplica(String signal) throws IOException {
        for (ValkeyServer server : cluster.getPrimaries()) {
            assertThat(server.runCommand("CONFIG SET cluster-node-timeout 4000"))
                    .isEqualTo("+OK");
        }
        replica.sendSignal(signal);
    }

    private CompletableFuture<long[]> writeFirstRow() {
        return store.writeRows(CANDIDATE, createWrites(REPLICATED_IDS[0], 1, createGroup("tags")));
    }

    @Test
    void firstReplicaOfAShardIsDiscovered() throws IOException {
        waitForReplicaConnection(cluster.addReplica(cluster.getPrimaries().getLast()));
    }

    /** Fails unless the store connects sooner than its periodic refresh of the topology would. */
    private static void waitForReplicaConnection(ValkeyServer server) {
        await().atMost(Duration.ofSeconds(20))
                .until(() -> server.runCommand("CLIENT LIST").contains(" flags=r "));
    }

    private long fetchFirstRevision() {
        return awaitResult(store.fetchRows(CANDIDATE, new long[] {REPLICATED_IDS[0]}))[0].getRevision();
    }

    /** The primary learns by gossip that its replica has data. */
    private void waitUntilReplicaIsElectable() {
        try (RedisClient client = RedisClient.create("redis://127.0.0.1:" + primary.getPort())) {
            var commands = client.connect().sync();
            await().atMost(ValkeyServer.TIMEOUT)
                    .until(() -> commands.clusterSlots().toString().contains(replica.runCommand("CLUSTER MYID")));
        }
    }

    private void failPrimaryReads() throws IOException {
        assertThat(primary.runCommand("ACL SETUSER default -mget")).isEqualTo("+OK");
    }

    private long[] writeFromOtherClient() {
        try (FeatureStore writer = FeatureStore.open(primary.getUri())) {
            return awaitResult(writer.writeRows(CANDIDATE, createWrites(0, IDS.length, createGroup("tags"))));
        }
    }

    private List<FallbackRow<Row>> fetchFallbackRows(long... ids) {
        return awaitResult(store.startFetch(CANDIDATE, ids).fallbackRows());
    }

    private static boolean isReplicated(long id) {
        return SlotHash.getSlot(ValkeyKeys.encodeRowKey(CANDIDATE, id)) <= ValkeyCluster.LAST_SLOT_OF_FIRST_SHARD;
    }
}
