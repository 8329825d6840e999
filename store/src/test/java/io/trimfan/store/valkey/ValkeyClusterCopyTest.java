package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.codec.ByteArrayCodec;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.backend.StoreUri;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValkeyClusterCopyTest {
    private static final PackedGroup GROUP = createGroup("tags", 5);
    private static final int ROW_COUNT = 300;

    @TempDir
    Path directory;

    @AutoClose
    ValkeyCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new ValkeyCluster(directory);
        cluster.waitUntilReady();
    }

    @Test
    void clusterIsRefusedAndCanBeCopied() {
        long[] ids = LongStream.range(0, ROW_COUNT).toArray();
        try (ValkeyConnector connector = new ValkeyConnector((StoreUri.Valkey) StoreUri.parse(getSourceUri()));
                RedisClusterClient client = connector.createClusterClient()) {
            var commands = client.connect(ByteArrayCodec.INSTANCE).sync();
            commands.hset(
                    ValkeyKeys.encodeText("trimfan:layouts:v1:{379}"),
                    ValkeyKeys.encodeLayoutField(GROUP.layout().getId()),
                    GROUP.layout().toJson());
            for (long id : ids) {
                commands.set(ValkeyKeys.encodeRowKey(CANDIDATE, id), RowFormat.encode(id, List.of(GROUP)));
            }
        }
        assertThatThrownBy(() -> FeatureStore.open(getSourceUri()))
                .hasMessageContainingAll("is a Cluster", "trimfan features copy");

        copyCluster();

        try (FeatureStore target = FeatureStore.open(getTargetUri())) {
            assertThat(FeatureStoreContract.scanEntities(target)).hasSize(ROW_COUNT);
            Row[] rows = awaitResult(target.fetchRows(CANDIDATE, ids));
            assertThat(Arrays.stream(rows).mapToLong(Row::getRevision).toArray())
                    .isEqualTo(ids);
            assertThat(rows).allMatch(row -> row.copyGroups().equals(List.of(GROUP)));
        }
    }

    @Test
    void clusterWithAMovingSlotIsNotCopied() throws IOException {
        String targetId = cluster.getPrimaries().getLast().runCommand("CLUSTER MYID");
        cluster.getPrimaries().getFirst().runOkCommand("CLUSTER SETSLOT 1 MIGRATING " + targetId);

        assertThatThrownBy(this::copyCluster).hasMessageContaining("slots that are moving");
    }

    @Test
    void clusterThatLacksAWitnessedCommitIsNotCopied() {
        try (ClusterConnection connection = openCluster()) {
            connection
                    .getCommands()
                    .zadd(ValkeyKeys.encodeText("trimfan:witness:v1:{1}"), 5.0, ValkeyKeys.encodeText("10125:100"));
        }

        assertThatThrownBy(this::copyCluster).hasMessageContaining("lacks acknowledged writes");
    }

    @Test
    void fenceCoversEverySlot() {
        try (ClusterConnection connection = openCluster()) {
            assertThat(connection.setFenced(true, 1)).isFalse();
            assertThat(connection.getCommands().hlen(ValkeyKeys.LAYOUTS)).isOne();
            assertThat(connection.getCommands().dbsize()).isEqualTo(16_384 + 1);
            assertThat(connection.getCommands().exists(ValkeyKeys.encodeText("trimfan:fence:v1:{379}")))
                    .isOne();

            assertThat(connection.setFenced(false, 2)).isTrue();
            assertThat(connection.setFenced(false, 1)).isTrue();
            assertThat(connection.getCommands().dbsize()).isZero();
        }
    }

    private ClusterConnection openCluster() {
        return ClusterConnection.open((StoreUri.Valkey) StoreUri.parse(getSourceUri()))
                .orElseThrow();
    }

    private void copyCluster() {
        try (StoreScan scan = ValkeyScan.openCluster((StoreUri.Valkey) StoreUri.parse(getSourceUri()))
                        .orElseThrow();
                FeatureStore target = FeatureStore.open(getTargetUri())) {
            FeatureStoreContract.importEntities(scan, target);
            assertThat(scan.hasStoreChanged()).isFalse();
        }
    }

    private String getSourceUri() {
        return cluster.getPrimaries().getFirst().getUri();
    }

    private String getTargetUri() {
        return "sqlite:" + directory.resolve("target");
    }
}
