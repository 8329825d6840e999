package io.trimfan.storeserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.replicated.ReplicatedUri;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ZoneTest {
    private static final int READ_COUNT = 5;

    @Test
    void clientReadsFromItsZoneAndOutlastsItsLoss(@TempDir Path directory) throws IOException {
        try (TestStore store = new TestStore(directory, 6)) {
            store.setZones("a", "b", "c", "c", "a", "b");
            store.startAll();
            assertThat(store.createAdmin().fetchReport().shards()).allMatch(shard -> shard.zoneRisk() == null);
            try (FeatureStore client =
                    FeatureStore.open(store.getUri(), Credentials.NONE, "c", _ -> () -> StoreAccess.READ_WRITE)) {
                long[] ids = LongStream.range(0, 20).toArray();
                long[] revisions = writeRows(client, ids);
                // A pause of a node rightly sends some reads to other zones, so one round without any is enough.
                await().atMost(TestStore.TIMEOUT).until(() -> {
                    double remoteCount = countRowsRead(store, 1, 2, 5, 6);
                    for (int index = 0; index < READ_COUNT; index++) {
                        assertThat(readRevisions(client, ids)).isEqualTo(revisions);
                    }
                    return countRowsRead(store, 1, 2, 5, 6) == remoteCount;
                });

                store.stopNodes(3, 4);

                assertThat(readRevisions(client, ids)).isEqualTo(revisions);
                long[] laterRevisions = writeRows(client, ids);
                assertThat(readRevisions(client, ids)).isEqualTo(laterRevisions);
            }
        }
    }

    @Test
    void votersShareAZoneOnlyOnRequest(@TempDir Path directory) throws IOException {
        try (TestStore store = new TestStore(directory, 3)) {
            store.setZones("a", "b", "b", "a", "c");
            store.startNodes(1, 2, 3);
            assertThatThrownBy(store::createStore).hasMessageContaining("nodes [2, 3] share the zone 'b'");
            assertThat(store.getStatus(1).storeId()).isNull();

            StoreCreation.createStore(
                    ReplicatedUri.parse(store.getUri()), Credentials.NONE, TestStore.TIMEOUT, true, _ -> {});
            store.startNodes(4, 5);
            store.awaitWritable(1, 2, 3, 4, 5);
            StoreAdministration admin = store.createAdmin();
            assertThat(admin.fetchReport().shards().getFirst().zoneRisk()).contains("nodes [2, 3]");
            assertThat(store.fetchMetric(1, "zone_risk")).isOne();
            await().atMost(TestStore.TIMEOUT)
                    .until(() -> admin.fetchReport().shards().getFirst().nodes().size() == 5);

            assertThatThrownBy(() -> admin.replaceVoter(3, 4, false))
                    .hasMessageContaining("nodes [1, 4] share the zone 'a'");
            store.stopNodes(3);
            assertThatThrownBy(() -> admin.replaceVoter(2, 5, false))
                    .hasMessageContaining("the zone of node 3 is unknown");
            await().atMost(TestStore.TIMEOUT).ignoreExceptions().untilAsserted(() -> admin.replaceVoter(3, 5, false));

            await().atMost(TestStore.TIMEOUT).until(() -> store.fetchMetric(1, "zone_risk") == 0);
            assertThat(admin.fetchReport().shards().getFirst().zoneRisk()).isNull();
        }
    }

    @Test
    void creationRefusesAShardInWhichOnlySomeVotersHaveAZone(@TempDir Path directory) throws IOException {
        try (TestStore store = new TestStore(directory, 3)) {
            store.setZones("a", "b");
            store.startNodes(1, 2, 3);

            assertThatThrownBy(store::createStore).hasMessageContaining("nodes [3] have no --zone");
        }
    }

    private static long[] writeRows(FeatureStore client, long[] ids) {
        return client.writeRows(
                        Scope.CANDIDATE,
                        LongStream.of(ids)
                                .mapToObj(id -> new EntityWrite(id, List.of(TestRows.GROUP)))
                                .toList())
                .join();
    }

    private static long[] readRevisions(FeatureStore client, long[] ids) {
        return LongStream.of(ids)
                .map(id -> client.fetchRecentRows(List.of(new EntityKey(Scope.CANDIDATE, id)))
                        .getFirst()
                        .result()
                        .join()
                        .getFirst()
                        .row()
                        .getRevision())
                .toArray();
    }

    private static double countRowsRead(TestStore store, int... nodeIds) throws IOException {
        double rowCount = 0;
        for (int nodeId : nodeIds) {
            rowCount += store.fetchMetric(nodeId, "rows_read_total");
        }
        return rowCount;
    }
}
