package io.trimfan.store;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.StoreFutures.awaitResult;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.row.Row;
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
    void replicaBehindTheCheckpointIsNotUsed() throws IOException {
        stopReplication();
        writeFromOtherClient();
        store.close();
        store = FeatureStore.open(primary.getUri());
        primary.killProcess();

        assertThat(fetchFallbackRows(REPLICATED_IDS)).isEmpty();
    }

    @Test
    void rowWrittenAfterTheCheckpointIsNotReadFromReplica() throws IOException {
        // No checkpoint can follow the write, so nothing proves that the replica has it.
        assertThat(primary.runCommand("ACL SETUSER default -info")).isEqualTo("+OK");
        awaitResult(writeFirstRow());
        primary.killProcess();

        assertThat(fetchFallbackRows(REPLICATED_IDS))
                .extracting(FallbackRow::index)
                .hasSize(REPLICATED_IDS.length - 1)
                .doesNotContain(0);
    }

    @Test
    void ownWriteIsReadFromReplicaThatHasIt() throws IOException {
        long revision = awaitResult(writeFirstRow())[0];
        replica.waitUntilReplicated(primary);
        primary.sendSignal("STOP");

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
    void promotedReplicaHasNoLag() throws IOException {
        primary.sendSignal("STOP");
        assertThat(replica.runCommand("CLUSTER FAILOVER TAKEOVER")).isEqualTo("+OK");

        assertThat(fetchFallbackRows(REPLICATED_IDS))
                .hasSameSizeAs(REPLICATED_IDS)
                .allMatch(answer -> answer.lagNanos() == 0);
    }

    @Test
    void writeToDeposedPrimaryIsNotAcknowledged() throws IOException {
        // After a commit that finds rows, the next takes a single round trip.
        awaitResult(writeFirstRow());
        long otherId = LongStream.range(100, 200)
                .filter(id -> !isReplicated(id))
                .findFirst()
                .orElseThrow();
        primary.sendSignal("STOP");
        CompletableFuture<long[]> write = store.writeRows(
                CANDIDATE,
                LongStream.of(REPLICATED_IDS[0], otherId)
                        .mapToObj(id -> new EntityWrite(id, List.of(createGroup("tags"))))
                        .toList());
        await().atMost(ValkeyServer.TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> awaitResult(store.fetchRows(CANDIDATE, new long[] {otherId}))[0] != null);
        assertThat(replica.runCommand("CLUSTER FAILOVER TAKEOVER")).isEqualTo("+OK");
        String replicaId = replica.runCommand("CLUSTER MYID");
        cluster.getPrimaries().getLast().waitForReply("CLUSTER REPLICAS " + replicaId, "*0");
        primary.sendSignal("CONT");

        // The old primary may also learn of the failover first, and redirect the write.
        long[] acknowledged = write.exceptionally(_ -> new long[0]).join();
        primary.waitUntilReplicated(replica);
        try (FeatureStore reader = FeatureStore.open(replica.getUri())) {
            long storedRevision = awaitResult(reader.fetchRows(CANDIDATE, REPLICATED_IDS))[0].getRevision();
            assertThat(Arrays.stream(acknowledged).limit(1)).isSubsetOf(storedRevision);
        }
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
            long revision = awaitResult(writeFirstRow())[0];
            assertThat(awaitResult(store.fetchRows(CANDIDATE, REPLICATED_IDS))[0].getRevision())
                    .isEqualTo(revision);
        });
    }

    @Test
    void writeWaitsForConnectedReplica() throws IOException {
        replica.sendSignal("STOP");
        CompletableFuture<long[]> write = writeFirstRow();

        await().during(Duration.ofSeconds(3))
                .atMost(ValkeyServer.TIMEOUT)
                .failFast(write::isDone)
                .until(() -> !write.isDone());
        replica.sendSignal("CONT");
        assertThat(write).succeedsWithin(ValkeyServer.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOP", "KILL"})
    void writeSucceedsWithoutFailedReplica(String signal) throws IOException {
        for (ValkeyServer server : cluster.getPrimaries()) {
            assertThat(server.runCommand("CONFIG SET cluster-node-timeout 4000"))
                    .isEqualTo("+OK");
        }
        replica.sendSignal(signal);

        assertThat(writeFirstRow()).succeedsWithin(ValkeyServer.TIMEOUT);
    }

    private CompletableFuture<long[]> writeFirstRow() {
        return store.writeRows(CANDIDATE, createWrites(REPLICATED_IDS[0], 1, createGroup("tags")));
    }

    private void stopReplication() throws IOException {
        assertThat(primary.runCommand("ACL SETUSER default -psync -sync")).isEqualTo("+OK");
        assertThat(primary.runCommand("CLIENT KILL TYPE replica")).isEqualTo(":1");
    }

    @CanIgnoreReturnValue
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
