package io.trimfan.store.valkey;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lettuce.core.cluster.SlotHash;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.Row;
import io.trimfan.store.FeatureStoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValkeyClusterStoreTest extends FeatureStoreContract {
    @AutoClose
    static ValkeyCluster cluster;

    private static List<ValkeyServer> shards;

    @TempDir
    static Path directory;

    @Override
    protected String createStore() throws IOException {
        if (cluster == null) {
            cluster = new ValkeyCluster(directory);
            shards = cluster.getPrimaries();
        }
        cluster.waitUntilReady();
        for (ValkeyServer shard : shards) {
            assertThat(shard.runCommand("FLUSHALL")).isEqualTo("+OK");
        }
        return shards.getFirst().getUri();
    }

    @Test
    void killedShardFailsFetchesUntilItReturns() throws IOException {
        long[] ids = LongStream.range(0, 300).toArray();
        long[] revisions = awaitResult(store.writeRows(CANDIDATE, createWrites(0, 300, createGroup("tags"))));
        for (ValkeyServer shard : shards) {
            assertThat(Integer.parseInt(shard.runCommand("DBSIZE").substring(1)))
                    .isBetween(80, 120);
        }

        shards.getLast().killProcess();
        assertFailure(store.fetchRows(CANDIDATE, ids), Code.UNAVAILABLE, "feature store");
        shards.getLast().startProcess();

        await().atMost(ValkeyServer.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(Arrays.stream(awaitResult(store.fetchRows(CANDIDATE, ids)))
                                .mapToLong(Row::getRevision)
                                .toArray())
                        .isEqualTo(revisions));
    }

    @Test
    void operationsFollowMigratingSlot() throws IOException {
        long id = LongStream.range(0, 100)
                .filter(candidateId -> SlotHash.getSlot(ValkeyKeys.encodeRowKey(CANDIDATE, candidateId))
                        <= ValkeyCluster.LAST_SLOT_OF_FIRST_SHARD)
                .findFirst()
                .orElseThrow();
        String setSlot = "CLUSTER SETSLOT " + SlotHash.getSlot(ValkeyKeys.encodeRowKey(CANDIDATE, id));
        ValkeyServer source = shards.get(0);
        ValkeyServer target = shards.get(1);
        writeRow(id, createGroup("before"));

        assertThat(target.runCommand(setSlot + " IMPORTING " + source.runCommand("CLUSTER MYID")))
                .isEqualTo("+OK");
        assertThat(source.runCommand(setSlot + " MIGRATING " + target.runCommand("CLUSTER MYID")))
                .isEqualTo("+OK");
        assertThat(source.runCommand(
                        "MIGRATE 127.0.0.1 %d trimfan:candidate:%d 0 60000".formatted(target.getPort(), id)))
                .isEqualTo("+OK");
        writeRow(id, createGroup("during"));
        assertThat(fetchRow(id).getLayouts()).hasSize(2);
        for (ValkeyServer shard : List.of(target, source, shards.get(2))) {
            assertThat(shard.runCommand(setSlot + " NODE " + target.runCommand("CLUSTER MYID")))
                    .isEqualTo("+OK");
        }
        writeRow(id, createGroup("after"));

        assertThat(fetchRow(id).getLayouts()).hasSize(3);
    }
}
