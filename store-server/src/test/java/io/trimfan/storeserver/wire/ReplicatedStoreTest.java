package io.trimfan.storeserver.wire;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.LargeGroups;
import io.trimfan.store.RecordingListener;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.storeserver.TestStore;
import io.trimfan.storeserver.state.ShardReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract of every store, on two shards of real nodes. */
class ReplicatedStoreTest extends FeatureStoreContract {
    @TempDir
    Path directory;

    private TestStore nodes;

    @Override
    protected String createStore() throws IOException {
        nodes = new TestStore(directory, 6);
        nodes.startAll();
        return nodes.getUri();
    }

    @AfterEach
    void stopNodes() {
        nodes.close();
    }

    @Test
    void unreachableShardFailsOnlyItsOwnPartAndWithoutATimeout() {
        awaitResult(store.writeRows(CANDIDATE, createWrites(0, 100, createGroup("tags"))));
        nodes.stopNodes(4, 5, 6);
        List<EntityKey> keys =
                EntityKey.listKeys(CANDIDATE, LongStream.range(0, 100).toArray());

        List<FetchPart<List<RowRead>>> parts = store.fetchRecentRows(keys);

        assertThat(parts).hasSize(2);
        assertThat(awaitResult(parts.getFirst().result())).isNotEmpty().allMatch(read -> read.row() != null);
        assertFailure(parts.getLast().result(), Code.UNAVAILABLE, "no replica of feature store shard 1");
    }

    @Test
    void writesToADeadShardDoNotQueueAfterATimeoutAndResumeWithIt() throws IOException {
        List<EntityWrite> writes = createWrites(0, 100, createGroup("tags"));
        nodes.stopNodes(4, 5, 6);
        assertFailure(store.writeRows(CANDIDATE, writes), Code.UNAVAILABLE, "shard 1");

        await().atMost(TestStore.TIMEOUT)
                .until(() -> store.writeRows(CANDIDATE, writes).isCompletedExceptionally());
        awaitResult(store.writeRows(
                CANDIDATE,
                writes.stream()
                        .filter(write -> new EntityKey(CANDIDATE, write.id()).computeShard(2) == 0)
                        .toList()));

        nodes.startNodes(4, 5, 6);
        await().atMost(TestStore.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> awaitResult(store.writeRows(CANDIDATE, writes)));
    }

    @Test
    void callThatWaitsForOneShardIsNotPendingAtAnother() {
        nodes.stopNodes(4, 5, 6);

        var _ = store.writeRows(CANDIDATE, createWrites(0, 100, createGroup("tags")));

        await().atMost(TestStore.TIMEOUT)
                .until(() -> store.getPendingWriteCount(1) == 0 || store.getPendingWriteCount(0) == 0);
        assertThat(store.getPendingWriteCount(1)).isOne();
    }

    @Test
    void callOfManySmallUpdatesTakesSeveralLogEntries() {
        GroupLayout layout = LargeGroups.createGroup("history", 0).layout();
        Feature feature = layout.getFeatures().getFirst();
        int nodeId = 1 + 3 * new EntityKey(CANDIDATE, 1).computeShard(2);
        awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, LargeGroups.createGroup("history", 0))));
        List<EntityUpdate> updates = LongStream.range(0, 10_000)
                .mapToObj(value -> new EntityUpdate(
                        1,
                        Map.of(layout, Map.of(feature.name(), FeatureValue.ofLongs(feature, value))),
                        EntityEvent.NO_EVENT_TIME))
                .toList();

        assertThat(awaitResult(store.submitRows(CANDIDATE, updates).outcomes())).hasSameSizeAs(updates);

        assertThat(awaitResult(store.fetchRows(CANDIDATE, new long[] {1}))[0].toValues())
                .containsEntry(feature.name(), FeatureValue.ofLongs(feature, updates.size() - 1));
        await().atMost(TestStore.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            int changeCount = 0;
            for (long index = 0; changeCount <= updates.size(); ) {
                // A page ends with the first entry that has changes.
                ShardReplica.ChangePage page = nodes.getReplica(nodeId).readChanges(index, 1);
                assertThat(page.lastIndex()).isGreaterThan(index);
                assertThat(page.entities().decode().size()).isLessThan(updates.size() / 2);
                changeCount += page.entities().decode().size();
                index = page.lastIndex();
            }
        });
    }

    @Test
    void unfinishedImportIsNotRead() {
        try (FeatureStore source = FeatureStore.open("sqlite:" + directory.resolve("source"))) {
            awaitResult(source.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags"))));
            store.setImporting(true);
            try (StoreScan scan = source.openScan()) {
                importEntities(scan, store);
            }
        }

        try (FeatureStore reader = FeatureStore.open(nodes.getUri())) {
            assertFailure(reader.fetchRows(CANDIDATE, new long[] {2}), Code.UNAVAILABLE, "has not finished");
        }
    }

    @Test
    void onlyTheImporterUsesAStoreUntilItsImportFinishes() throws IOException {
        List<EntityWrite> writes = createWrites(1, 1, createGroup("tags"));
        int nodeId = 1 + 3 * new EntityKey(CANDIDATE, 1).computeShard(2);
        try (FeatureStore source = FeatureStore.open("sqlite:" + directory.resolve("source"));
                FeatureStore other = FeatureStore.open(nodes.getUri())) {
            long revision = awaitResult(source.writeRows(CANDIDATE, writes))[0];
            store.setImporting(true);
            try (StoreScan scan = source.openScan()) {
                importEntities(scan, store);
            }
            nodes.stopNodes(nodeId);
            nodes.startNodes(nodeId);
            nodes.awaitWritable(nodeId);

            NodeStatus status = nodes.getReplica(nodeId).getStatus();
            assertThat(status.readable()).isFalse();
            assertThat(status.acceptsChanges()).isFalse();
            assertThatThrownBy(() -> nodes.getReplica(nodeId).readChanges(0, 1))
                    .hasMessageContaining("has not finished");
            assertThatThrownBy(() -> nodes.getReplica(nodeId).sampleIds(CANDIDATE, 1))
                    .hasMessageContaining("has not finished");
            assertFailure(other.writeRows(CANDIDATE, writes), Code.FAILED_PRECONDITION, "has not finished");
            assertThatThrownBy(other::openScan).hasMessageContaining("has not finished");
            assertThatThrownBy(() -> other.setImporting(true)).hasMessageContaining("has not finished");
            assertFailure(other.fetchRows(CANDIDATE, new long[] {1}), Code.UNAVAILABLE, "has not finished");
            try (StoreScan scan = store.openScan()) {
                assertThat(scan.readEntities()).hasSize(1);
            }

            store.setImporting(false);

            assertThat(awaitResult(other.fetchRows(CANDIDATE, new long[] {1}))[0].getRevision())
                    .isEqualTo(revision);
            awaitResult(other.writeRows(CANDIDATE, writes));
        }
    }

    @Test
    void storeWithARowIsNotMarkedForAnImport() {
        awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags"))));

        assertThatThrownBy(() -> store.setImporting(true)).hasMessageContaining("is not empty");

        assertThat(awaitResult(
                        store.fetchRows(CANDIDATE, LongStream.range(0, 20).toArray()))[1])
                .isNotNull();
    }

    @Test
    void scanIsASnapshotThatAnImportRestoresWithItsRevisions() {
        long[] ids = LongStream.range(0, 3000).toArray();
        long[] revisions = awaitResult(
                store.writeRows(CANDIDATE, createWrites(0, ids.length, createGroup("tags", new long[200]))));

        try (StoreScan scan = store.openScan();
                FeatureStore target = FeatureStore.open("sqlite:" + directory.resolve("target"))) {
            assertThat(awaitResult(store.deleteEntities(CANDIDATE, ids))).isEqualTo(ids.length);
            importEntities(scan, target);

            assertThat(Arrays.stream(awaitResult(target.fetchRows(CANDIDATE, ids)))
                            .mapToLong(Row::getRevision)
                            .toArray())
                    .isEqualTo(revisions);
        }
    }

    @Test
    void feedHasNoGapWhileEachVoterIsDown() throws IOException {
        RecordingListener listener = new RecordingListener(store.getShardCount());
        store.subscribe(listener);
        long startNanos = listener.awaitProof(0);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            nodes.stopNodes(nodeId, nodeId + 3);
            writeRow(nodeId, createGroup("tags"));
            nodes.startNodes(nodeId, nodeId + 3);
            nodes.awaitWritable(nodeId, nodeId + 3);
        }

        listener.awaitCoverage(0, startNanos);
        await().atMost(TestStore.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(listener.getChangedIds(CANDIDATE)).containsOnly(1L, 2L, 3L));
    }

    @Test
    void feedNamesTheGroupsWhoseValuesHaveChanged() {
        RecordingListener listener = new RecordingListener(store.getShardCount());
        store.subscribe(listener);
        var _ = listener.awaitProof(0);
        long[] revisions = Stream.of(
                        createGroup("tags", 1), createGroup("image", 2), createGroup("tags", 3), createGroup("tags", 3))
                .mapToLong(group -> awaitResult(store.writeRows(CANDIDATE, createWrites(0, 1, group)))[0])
                .toArray();
        awaitResult(store.deleteEntities(CANDIDATE, new long[] {0}));

        EntityKey key = new EntityKey(CANDIDATE, 0);
        await().atMost(TestStore.TIMEOUT)
                .untilAsserted(() -> assertThat(listener.getTransitions())
                        .containsExactly(
                                RowTransition.ofUnspecified(key),
                                new RowTransition(key, revisions[0], revisions[1], Set.of("image")),
                                new RowTransition(key, revisions[1], revisions[2], Set.of("tags")),
                                new RowTransition(key, revisions[2], revisions[3], Set.of()),
                                RowTransition.ofUnspecified(key)));
    }

    @Test
    void readsAndWritesContinueWhileEachVoterIsDown() throws IOException {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            nodes.stopNodes(nodeId, nodeId + 3);

            long revision =
                    awaitResult(store.writeRows(CANDIDATE, createWrites(0, 100, createGroup("tags", nodeId))))[0];

            assertThat(fetchRow(store, 0).getRevision()).isEqualTo(revision);
            nodes.startNodes(nodeId, nodeId + 3);
            nodes.awaitWritable(nodeId, nodeId + 3);
        }
    }
}
