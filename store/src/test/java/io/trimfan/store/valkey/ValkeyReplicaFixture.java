package io.trimfan.store.valkey;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.RowFetch.FallbackRow;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Only the first of the three shards has a replica. */
abstract class ValkeyReplicaFixture {
    static final long[] IDS = LongStream.range(0, 30).toArray();
    static final long[] REPLICATED_IDS =
            Arrays.stream(IDS).filter(ValkeyReplicaFixture::isReplicated).toArray();

    @TempDir
    Path directory;

    ValkeyCluster cluster;
    ValkeyServer primary;
    ValkeyServer replica;
    FeatureStore store;
    long[] revisions;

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

    CompletableFuture<long[]> writeFirstRow() {
        return store.writeRows(CANDIDATE, createWrites(REPLICATED_IDS[0], 1, createGroup("tags")));
    }

    /** Fails unless the store connects sooner than its periodic refresh of the topology would. */
    static void waitForReplicaConnection(ValkeyServer server) {
        await().atMost(Duration.ofSeconds(20))
                .until(() -> server.runCommand("CLIENT LIST").contains(" flags=r "));
    }

    long fetchFirstRevision() {
        return awaitResult(store.fetchRows(CANDIDATE, new long[] {REPLICATED_IDS[0]}))[0].getRevision();
    }

    void failPrimaryReads() throws IOException {
        assertThat(primary.runCommand("ACL SETUSER default -mget")).isEqualTo("+OK");
    }

    long[] writeFromOtherClient() {
        try (FeatureStore writer = FeatureStore.open(primary.getUri())) {
            return awaitResult(writer.writeRows(CANDIDATE, createWrites(0, IDS.length, createGroup("tags"))));
        }
    }

    List<FallbackRow<Row>> fetchFallbackRows(long... ids) {
        return awaitResult(store.startFetch(CANDIDATE, ids).fallbackRows());
    }

    static boolean isReplicated(long id) {
        return SlotHash.getSlot(ValkeyKeys.encodeRowKey(CANDIDATE, id)) <= ValkeyCluster.LAST_SLOT_OF_FIRST_SHARD;
    }
}
