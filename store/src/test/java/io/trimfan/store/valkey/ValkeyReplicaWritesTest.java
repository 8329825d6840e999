package io.trimfan.store.valkey;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lettuce.core.RedisClient;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValkeyReplicaWritesTest extends ValkeyReplicaFixture {
    @Test
    void ownWriteIsNotReadFromReplicaThatLacksIt() throws IOException {
        cluster.disableElections(primary, replica);
        primary.stopReplication();
        awaitResult(writeFirstRow());
        failPrimaryReads();

        assertThat(fetchFallbackRows(REPLICATED_IDS[0])).isEmpty();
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

    /** The primary learns by gossip that its replica has data. */
    private void waitUntilReplicaIsElectable() {
        try (RedisClient client = RedisClient.create("redis://127.0.0.1:" + primary.getPort())) {
            var commands = client.connect().sync();
            await().atMost(ValkeyServer.TIMEOUT)
                    .until(() -> commands.clusterSlots().toString().contains(replica.runCommand("CLUSTER MYID")));
        }
    }
}
