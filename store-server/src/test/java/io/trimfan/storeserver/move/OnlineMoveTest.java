package io.trimfan.storeserver.move;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.node.Credentials;
import io.trimfan.store.EntityDeletion;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.RecordingListener;
import io.trimfan.store.StoreBackends;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.move.MoveCoordinator.Step;
import io.trimfan.store.valkey.ValkeyServer;
import io.trimfan.storeserver.TestStore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OnlineMoveTest {
    private static final Feature COUNT =
            Feature.of("count", Scope.CANDIDATE, ValueType.INT64).asList().withGroup("counts");
    private static final Feature OTHER =
            Feature.of("other", Scope.CANDIDATE, ValueType.INT64).asList().withGroup("others");
    private static final int ROW_COUNT = 64;

    @TempDir
    private Path directory;

    private final Closer closer = Closer.create();

    @AfterEach
    void stopStores() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sqlite", "valkey", "replicated"})
    void pipelinedWritesAndReadsContinueThroughAMove(String sourceKind) throws IOException {
        TestMove move = createMove(startSource(sourceKind), startStore("target", 6));
        FeatureStore store = move.startNode().store;
        FeatureStore reader = move.startNode().store;
        RecordingListener feed = new RecordingListener(reader.getShardCount());
        reader.subscribe(feed);
        AtomicBoolean isRunning = new AtomicBoolean(true);
        CompletableFuture<long[]> revisions =
                CompletableFuture.supplyAsync(() -> writeWhile(store, isRunning), Thread::startVirtualThread);
        AtomicLong provenNanos = new AtomicLong();
        try {
            move.runMove(step -> {
                if (step == Step.VERIFIED) {
                    provenNanos.set(feed.awaitProof(ROW_COUNT));
                }
            });
        } finally {
            isRunning.set(false);
        }

        long[] lastRevisions = revisions.join();
        assertThat(fetchRevisions(reader, listIds())).isEqualTo(lastRevisions);
        assertThat(reader.fetchStoreId()).isEqualTo(move.getTargetId());
        assertThat(listStoredIds(reader)).containsExactlyInAnyOrder(listIds());
        // Cached rows stay proven, and the first change in the target is named.
        var _ = awaitResult(store.writeRows(Scope.CANDIDATE, List.of(createWrite(ROW_COUNT, COUNT, 1))));
        feed.awaitCoverage(ROW_COUNT, provenNanos.get());
        assertThat(feed.getChangedIds(Scope.CANDIDATE)).contains((long) ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sqlite", "valkey", "replicated"})
    void changesAfterTheVerificationKeepEventTimesHeldUpdatesAndExpiry(String sourceKind) throws IOException {
        String sourceUri = startSource(sourceKind);
        String targetUri = startStore("target", 1);
        TestMove move = createMove(sourceUri, targetUri);
        FeatureStore store = move.startNode().store;
        TestMove.Node stranded = move.startNode();
        stranded.disconnectFromRegistry();
        long nowMillis = System.currentTimeMillis();
        submitEvents(store, createWrite(1, COUNT, 1), createWrite(2, COUNT, 1));
        Map<Long, String> expected = new HashMap<>();

        move.runMove(step -> {
            if (step == Step.VERIFIED) {
                // The first changes only the metadata of an entity that has a row.
                submitEvents(
                        store,
                        new EntityUpdate(
                                1,
                                Map.of(
                                        createLayout(OTHER),
                                        Map.of(OTHER.name(), FeatureValue.ofLongs(OTHER, new long[] {5}))),
                                nowMillis),
                        new EntityDeletion(2, nowMillis),
                        new EntityWrite(3, createWrite(3, COUNT, 1).groups(), nowMillis, Map.of("counts", 3600L)));
                expected.putAll(scanEntities(sourceUri));
            }
        });

        assertThat(scanEntities(targetUri)).hasSize(3).isEqualTo(expected);
        assertThatThrownBy(() -> awaitResult(stranded.store
                        .fetchRecentRows(EntityKey.listKeys(Scope.CANDIDATE, 2))
                        .getFirst()
                        .result()))
                .hasMessageContaining("has moved");
        assertThat(stranded.store.getAccess()).isEqualTo(StoreAccess.MOVED);
        try (FeatureStore unregistered = FeatureStore.open(sourceUri)) {
            assertThatThrownBy(() -> submitEvents(unregistered, createWrite(1, COUNT, 2)))
                    .hasMessageContaining("has moved");
        }
    }

    @Test
    void writersEndThePauseOfAKilledMoveWithoutTheRegistry() throws IOException {
        String targetUri = startStore("target", 1);
        TestMove move = createMove(startStore("source", 6), targetUri);
        TestMove.Node node = move.startNode();
        move.setMaxWritePause(Duration.ofSeconds(4));

        move.runMoveUntilKilled(Step.DRAINED);
        long[] sourceRevisions = writeAll(node.store, 1).join();
        assertThat(node.store.fetchStoreId()).isNotEqualTo(move.getTargetId());

        move.runMoveUntilKilled(Step.DECIDED);
        node.disconnectFromRegistry();
        assertThatThrownBy(move::abandonMove).hasMessageContaining("is decided");
        assertThat(fetchRevisions(node.store, listIds())).isEqualTo(sourceRevisions);
        long[] targetRevisions = writeAll(node.store, 2).join();

        move.runMove(_ -> {});
        try (FeatureStore target = FeatureStore.open(targetUri)) {
            assertThat(fetchRevisions(target, listIds())).isEqualTo(targetRevisions);
        }
    }

    @Test
    void abandonedMoveCannotEndAndItsTargetIsUnreadable() throws IOException {
        String targetUri = startStore("target", 1);
        TestMove move = createMove(startSource("sqlite"), targetUri);
        FeatureStore store = move.startNode().store;
        long[] revisions = writeAll(store, 1).join();

        assertThatThrownBy(() -> move.runMove(step -> {
                    if (step == Step.DRAINED) {
                        move.abandonMove();
                    }
                }))
                .hasMessageContaining("taken over or abandoned");

        assertThat(fetchRevisions(store, listIds())).isEqualTo(revisions);
        assertThat(writeAll(store, 2).join()).hasSize(ROW_COUNT);
        try (FeatureStore target = FeatureStore.open(targetUri)) {
            assertThatThrownBy(() -> fetchRevisions(target, listIds())).hasMessageContaining("unfinished");
            assertThatThrownBy(() -> submitEvents(target, createWrite(1, COUNT, 3)))
                    .hasMessageContaining("unfinished");
        }
    }

    @Test
    void moveThatIsAbandonedDuringItsCopyDoesNotOpenItsTarget() throws IOException {
        String targetUri = startStore("target", 1);
        TestMove move = createMove(startSource("sqlite"), targetUri);
        FeatureStore store = move.startNode().store;
        var _ = writeAll(store, 1).join();

        assertThatThrownBy(() -> move.runMove(step -> {
                    if (step == Step.COPIED) {
                        move.abandonMove();
                    }
                }))
                .hasMessageContaining("taken over or abandoned");

        var _ = writeAll(store, 2).join();
        try (FeatureStore target = FeatureStore.open(targetUri)) {
            assertThatThrownBy(() -> fetchRevisions(target, listIds())).hasMessageContaining("unfinished");
        }
        assertThat(move.hasPendingMove()).isFalse();
    }

    @Test
    void runThatHasNotNoticedItsAbandonmentCannotOpenItsTarget() throws IOException {
        String targetUri = startStore("target", 1);
        TestMove move = createMove(startSource("sqlite"), targetUri);
        move.runMoveUntilKilled(Step.COPIED);
        try (StoreBackend targetStore = StoreBackends.openBackend(targetUri, Credentials.NONE, null)) {
            MoveAccess target = targetStore.getMoveAccess();
            target.replaceMark(0, MoveMark.NONE, MoveMark.NONE);
            MoveMark filling = target.readMark(0);

            move.abandonMove();

            // This is the run's next step after its verification.
            assertThat(target.replaceMark(0, filling, filling.withPhase(MoveMark.Phase.FILLED)))
                    .isFalse();
            assertThat(target.readMark(0).ownerId()).isNotEqualTo(filling.ownerId());
        }
    }

    @Test
    void targetTakesWritesAfterTheSourceIsLostAtTheDecision() throws IOException {
        TestStore source = new TestStore(directory.resolve("source"), 1);
        closer.register(source::close);
        source.startAll();
        TestMove move = createMove(source.getUri(), startStore("target", 1));
        FeatureStore store = move.startNode().store;
        long[] revisions = writeAll(store, 1).join();
        move.runMoveUntilKilled(Step.COPIED);
        assertThatThrownBy(move::finishWithoutSource).hasMessageContaining("not been verified");
        move.runMoveUntilKilled(Step.DECIDED);
        source.stopNodes(1);

        move.finishWithoutSource();

        await().atMost(TestStore.TIMEOUT).until(store::fetchStoreId, move.getTargetId()::equals);
        assertThat(fetchRevisions(store, listIds())).isEqualTo(revisions);
        long[] newRevisions = writeAll(store, 2).join();
        assertThat(fetchRevisions(store, listIds())).isEqualTo(newRevisions);
    }

    @Test
    void nodeThatSwitchesToAStoppedTargetFollowsTheNextMove() throws IOException {
        TestStore firstTarget = new TestStore(directory.resolve("first"), 1);
        closer.register(firstTarget::close);
        firstTarget.startAll();
        TestMove firstMove = createMove(startSource("sqlite"), firstTarget.getUri());
        TestMove.Node node = firstMove.startNode();
        long[] revisions = writeAll(node.store, 1).join();
        firstMove.runMove(step -> {
            if (step == Step.DRAINED) {
                node.disconnectFromRegistry();
            }
        });
        TestMove secondMove = createMove(firstTarget.getUri(), startStore("second", 1));
        secondMove.runMove(_ -> {});
        firstTarget.stopNodes(1);

        // The source's refusal leads the node to the only target that it knows.
        var _ = node.store.fetchRows(Scope.CANDIDATE, listIds());
        await().atMost(TestStore.TIMEOUT).until(node.store::fetchStoreId, firstMove.getTargetId()::equals);
        node.readRouteAfter(secondMove);

        await().atMost(TestStore.TIMEOUT).until(node.store::fetchStoreId, secondMove.getTargetId()::equals);
        assertThat(fetchRevisions(node.store, listIds())).isEqualTo(revisions);
    }

    @Test
    void supersededRunCannotChangeTheTarget() throws IOException {
        String sourceUri = startSource("sqlite");
        String targetUri = startStore("target", 1);
        TestMove move = createMove(sourceUri, targetUri);
        FeatureStore store = move.startNode().store;

        assertThatThrownBy(() -> move.runMove(step -> {
                    if (step == Step.COPIED) {
                        submitEvents(store, createWrite(1, COUNT, 1));
                        new TestMove(sourceUri, targetUri).runMoveUntilKilled(Step.CLAIMED);
                    }
                }))
                .hasMessageContaining("unfinished");
    }

    @Test
    void lostChangesOfTheSourceAreFoundByAnotherComparison() throws IOException {
        String sourceUri = startSource("sqlite");
        String targetUri = startStore("target", 1);
        TestMove move = createMove(sourceUri, targetUri);
        FeatureStore store = move.startNode().store;
        var _ = writeAll(store, 1).join();
        Map<Long, String> expected = new HashMap<>();

        move.runMove(step -> {
            if (step == Step.VERIFIED && expected.isEmpty()) {
                executeSql(
                        sourceUri,
                        "DROP TRIGGER log_candidate_rows_insert",
                        "DROP TRIGGER log_candidate_rows_delete",
                        "DELETE FROM candidate_rows WHERE id = 2");
                submitEvents(store, createWrite(1, COUNT, 2));
                expected.putAll(scanEntities(sourceUri));
            }
        });

        assertThat(scanEntities(targetUri)).hasSize(ROW_COUNT - 1).isEqualTo(expected);
    }

    @Test
    void entityAboveTheSizeOfABatchReplacesItsCopy() throws IOException {
        String sourceUri = startSource("sqlite");
        String targetUri = startStore("target", 1);
        TestMove move = createMove(sourceUri, targetUri);
        FeatureStore store = move.startNode().store;
        submitEvents(store, createWrite(1, COUNT, 1));
        AtomicLong revision = new AtomicLong();

        move.runMove(step -> {
            if (step == Step.COPIED) {
                for (int index = 0; index < 48; index++) {
                    Feature feature = Feature.of("f" + index, Scope.CANDIDATE, ValueType.INT64)
                            .asList()
                            .withGroup("g" + index);
                    submitEvents(store, createWrite(1, feature, new long[60_000]));
                }
                revision.set(fetchRevisions(store, new long[] {1})[0]);
            }
        });

        assertThat(fetchRevisions(store, new long[] {1})).containsExactly(revision.get());
        assertThat(store.fetchStoreId()).isEqualTo(move.getTargetId());
    }

    @Test
    void targetWithRowsIsRefusedAndKeepsThem() throws IOException {
        String targetUri = startStore("target", 1);
        TestMove move = createMove(startSource("sqlite"), targetUri);
        try (FeatureStore target = FeatureStore.open(targetUri)) {
            long[] revisions = writeAll(target, 1).join();

            assertThatThrownBy(() -> move.runMove(_ -> {})).hasMessageContaining("not empty");

            assertThat(fetchRevisions(target, listIds())).isEqualTo(revisions);
        }
    }

    /** Sends two writes of every row at a time, of which the second must win. Returns the last revisions. */
    private static long[] writeWhile(FeatureStore store, AtomicBoolean isRunning) {
        long[] revisions;
        do {
            CompletableFuture<long[]> first = writeAll(store, 1);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(15));
            revisions = writeAll(store, 2).join();
            assertThat(first.join()).hasSize(ROW_COUNT);
            long[] readRevisions = new long[ROW_COUNT];
            for (var part : store.fetchRecentRows(EntityKey.listKeys(Scope.CANDIDATE, listIds()))) {
                for (int position = 0; position < part.indexes().size(); position++) {
                    readRevisions[part.indexes().get(position)] = requireNonNull(
                                    part.result().join().get(position).row())
                            .getRevision();
                }
            }
            assertThat(readRevisions).isEqualTo(revisions);
        } while (isRunning.get());
        return revisions;
    }

    private static CompletableFuture<long[]> writeAll(FeatureStore store, long value) {
        return store.writeRows(
                Scope.CANDIDATE,
                Arrays.stream(listIds())
                        .mapToObj(id -> createWrite(id, COUNT, value))
                        .toList());
    }

    private static void submitEvents(FeatureStore store, EntityEvent... events) {
        var _ = awaitResult(store.submitRows(Scope.CANDIDATE, List.of(events)).results());
    }

    private static long[] listIds() {
        return LongStream.range(0, ROW_COUNT).toArray();
    }

    private static long[] listStoredIds(FeatureStore store) {
        LongStream.Builder ids = LongStream.builder();
        for (int shard = 0; shard < store.getShardCount(); shard++) {
            for (String cursor = IdPage.FIRST_CURSOR; cursor != null; ) {
                IdPage page = awaitResult(store.listIds(Scope.CANDIDATE, shard, cursor));
                Arrays.stream(page.ids()).forEach(ids);
                cursor = page.nextCursor();
            }
        }
        return ids.build().toArray();
    }

    private static long[] fetchRevisions(FeatureStore store, long[] ids) {
        return Arrays.stream(awaitResult(store.fetchRows(Scope.CANDIDATE, ids)))
                .mapToLong(row -> row == null ? 0 : row.getRevision())
                .toArray();
    }

    /** Returns each entity's bytes in hexadecimal. */
    private static Map<Long, String> scanEntities(String uri) {
        try (FeatureStore store = FeatureStore.open(uri);
                StoreScan scan = store.openScan()) {
            return Stream.generate(scan::readEntities)
                    .takeWhile(page -> !page.isEmpty())
                    .flatMap(List::stream)
                    .collect(Collectors.toMap(
                            EntityChange::id,
                            entity -> HexFormat.of().formatHex(entity.content().encode())));
        }
    }

    private static void executeSql(String uri, String... statements) {
        try (Connection connection = DriverManager.getConnection("jdbc:" + uri);
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private static GroupLayout createLayout(Feature feature) {
        return GroupLayout.of(new FeatureGroup(Scope.CANDIDATE, feature.group(), List.of(feature)));
    }

    private static EntityWrite createWrite(long id, Feature feature, long... values) {
        return new EntityWrite(
                id,
                List.of(PackedGroup.of(
                        createLayout(feature), Map.of(feature.name(), FeatureValue.ofLongs(feature, values)))));
    }

    private TestMove createMove(String sourceUri, String targetUri) {
        TestMove move = new TestMove(sourceUri, targetUri);
        closer.register(move::stopNodes);
        return move;
    }

    private String startSource(String kind) throws IOException {
        return switch (kind) {
            case "sqlite" -> "sqlite:" + directory.resolve("source.db");
            case "valkey" -> {
                ValkeyServer server = new ValkeyServer(directory.resolve("valkey"));
                closer.register(server::close);
                yield server.getUri();
            }
            default -> startStore("source", 1);
        };
    }

    private String startStore(String name, int voterCount) throws IOException {
        TestStore store = new TestStore(directory.resolve(name), voterCount);
        closer.register(store::close);
        store.startAll();
        return store.getUri();
    }
}
