package io.trimfan.store;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.core.feature.Scope.USER;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.node.Credentials;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.StoreScan;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** The behavior that every backend must have. */
public abstract class FeatureStoreContract {
    public String uri;
    public FeatureStore store;

    /** Returns the URI of an empty store. */
    protected abstract String createStore() throws Exception;

    @BeforeEach
    void openStore() throws Exception {
        uri = createStore();
        store = FeatureStore.open(uri);
        var tracker = store.findCommitTracker();
        if (tracker != null) {
            tracker.enableSweeps();
        }
    }

    @AfterEach
    void closeStore() {
        if (store != null) {
            store.close();
        }
    }

    @Test
    void updateCreatesItsGroupAndSetsItsExpiry() {
        PackedGroup coldStart = createGroup("topics", 0);
        Map<String, FeatureValue> values = createGroup("topics", 5).toValues();
        long eventMillis = System.currentTimeMillis() - 600_000;
        Function<Long, EntityUpdate> updateFactory = ttlSeconds -> new EntityUpdate(
                1,
                Map.of(coldStart.layout(), values),
                eventMillis,
                new EntityUpdate.Renewal(Map.of("topics", ttlSeconds), List.of(coldStart)));

        store.submitRows(CANDIDATE, List.of(updateFactory.apply(36_000L)))
                .results()
                .join();
        assertThat(store.fetchRows(CANDIDATE, new long[] {1}).join()[0].toValues())
                .isEqualTo(values);

        store.submitRows(CANDIDATE, List.of(updateFactory.apply(1L))).results().join();
        assertThat(store.fetchRows(CANDIDATE, new long[] {1}).join()).containsOnlyNulls();
    }

    public static PackedGroup createGroup(String name, long... values) {
        return packValues(
                Feature.of(name + "_ids", CANDIDATE, ValueType.INT64).asList().withGroup(name), values);
    }

    public static PackedGroup packValues(Feature feature, long... values) {
        GroupLayout layout = GroupLayout.of(new FeatureGroup(feature.scope(), feature.group(), List.of(feature)));
        return PackedGroup.of(layout, Map.of(feature.name(), FeatureValue.ofLongs(feature, values)));
    }

    public static List<EntityWrite> createWrites(long firstId, int rowCount, PackedGroup... groups) {
        return LongStream.range(0, rowCount)
                .mapToObj(offset -> new EntityWrite(firstId + offset, List.of(groups)))
                .toList();
    }

    public static void assertFailure(CompletableFuture<?> operation, Code expectedCode, String expectedText) {
        assertThatThrownBy(operation::join)
                .cause()
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        TrimfanException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }

    /** {@code rowCorrupter} must make the stored row of candidate 7 malformed. */
    protected void checkMalformedRowFailsAlone(Executable rowCorrupter) throws Throwable {
        long noTime = EntityEvent.NO_EVENT_TIME;
        Map<String, Long> ttlSeconds = Map.of("tags", 3L);
        awaitResult(store.writeRows(
                CANDIDATE,
                List.of(
                        createEvent(7, noTime, ttlSeconds, createGroup("tags", 1)),
                        createEvent(8, noTime, ttlSeconds, createGroup("tags", 1)))));
        rowCorrupter.execute();

        List<CompletableFuture<long[]>> writes = LongStream.of(1, 2, 7, 3)
                .mapToObj(id -> store.writeRows(CANDIDATE, createWrites(id, 1, createGroup("stats", 2))))
                .collect(Collectors.toCollection(ArrayList::new));

        assertFailure(writes.remove(2), Code.DATA_LOSS, "candidate id=7");
        assertThat(writes).allSatisfy(write -> assertThat(write).succeedsWithin(Duration.ofSeconds(60)));
        await().atMost(Duration.ofSeconds(60)).until(() -> fetchRow(8) == null);
        assertThat(awaitResult(store.fetchRecentRows(EntityKey.listKeys(CANDIDATE, 1, 7, 2))
                        .getFirst()
                        .result()))
                .extracting(read -> read.failure() != null)
                .containsExactly(false, true, false);
        assertThat(awaitResult(store.deleteEntities(CANDIDATE, new long[] {7}))).isOne();
    }

    @Test
    void fencedStoreIsReadButNotChangedByOpenClients() {
        long revision = writeRow(1, createGroup("tags", 1));

        assertThat(FeatureStore.setFenced(uri, Credentials.NONE, true)).isFalse();

        assertFailure(
                store.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags", 2))),
                Code.FAILED_PRECONDITION,
                "resume-store-writes");
        assertFailure(store.deleteEntities(CANDIDATE, new long[] {1}), Code.FAILED_PRECONDITION, "resume-store-writes");
        assertThat(fetchRow(1).getRevision()).isEqualTo(revision);

        assertThat(FeatureStore.setFenced(uri, Credentials.NONE, false)).isTrue();
        assertThat(writeRow(1, createGroup("tags", 3))).isEqualTo(fetchRow(1).getRevision());
    }

    @Test
    void fenceIsRemovedOnlyByItsLastOwner() {
        FeatureStore.setFenced(uri, Credentials.NONE, true, 1);
        FeatureStore.setFenced(uri, Credentials.NONE, true, 2);

        FeatureStore.setFenced(uri, Credentials.NONE, false, 1);
        assertFailure(store.deleteEntities(CANDIDATE, new long[] {1}), Code.FAILED_PRECONDITION, "resume-store-writes");

        FeatureStore.setFenced(uri, Credentials.NONE, false, 2);
        assertThat(writeRow(1, createGroup("tags", 3))).isEqualTo(fetchRow(1).getRevision());

        FeatureStore.setFenced(uri, Credentials.NONE, true, 3);
        FeatureStore.setFenced(uri, Credentials.NONE, false);
        assertThat(awaitResult(store.deleteEntities(CANDIDATE, new long[] {1}))).isOne();
    }

    /** Writes a user, 2,999 candidates of which one expires, and a tombstone. */
    public static void writeEveryKindOfEntity(FeatureStore source) {
        long nowMillis = System.currentTimeMillis();
        var _ = source.writeRows(USER, createWrites(-1, 1, packValues(Feature.of("age", USER, ValueType.INT32), 30)));
        var _ = source.writeRows(CANDIDATE, createWrites(0, 3000, createGroup("tags", new long[100])));
        awaitResult(source.submitRows(
                        CANDIDATE,
                        List.of(
                                createEvent(1, nowMillis, Map.of("stats", 3600L), createGroup("stats", 1)),
                                new EntityDeletion(2, nowMillis)))
                .outcomes());
    }

    public static void importEntities(StoreScan scan, FeatureStore target) {
        for (List<EntityChange> page = scan.readEntities(); !page.isEmpty(); page = scan.readEntities()) {
            awaitResult(target.importEntities(scan.readLayouts(), page));
        }
    }

    public long writeRow(long id, PackedGroup... groups) {
        return awaitResult(store.writeRows(CANDIDATE, createWrites(id, 1, groups)))[0];
    }

    public Row fetchRow(long id) {
        return fetchRow(store, id);
    }

    public static Row fetchRow(FeatureStore source, long id) {
        return awaitResult(source.fetchRows(CANDIDATE, new long[] {id}))[0];
    }

    @Test
    void randomWritesAndDeletionsApplyInCallOrder() {
        Random random = new Random(1);
        Map<Long, Map<String, PackedGroup>> expectedGroups = new HashMap<>();
        Map<Long, CompletableFuture<long[]>> expectedRevisions = new HashMap<>();
        List<CompletableFuture<long[]>> writes = new ArrayList<>();
        for (int step = 0; step < 2000; step++) {
            long id = random.nextLong(-100, 100);
            if (random.nextInt(5) == 0) {
                var _ = store.deleteEntities(CANDIDATE, new long[] {id});
                expectedGroups.remove(id);
                continue;
            }
            Map<String, PackedGroup> groups = new HashMap<>();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                String name = "group" + random.nextInt(5);
                groups.put(
                        name, createGroup(name, random.longs(random.nextInt(50)).toArray()));
            }
            writes.add(store.writeRows(CANDIDATE, List.of(new EntityWrite(id, List.copyOf(groups.values())))));
            expectedGroups.computeIfAbsent(id, _ -> new HashMap<>()).putAll(groups);
            expectedRevisions.put(id, writes.getLast());
        }
        awaitResult(store.deleteEntities(CANDIDATE, new long[0]));

        assertThat(writes.stream().map(write -> awaitResult(write)[0]))
                .doesNotHaveDuplicates()
                .allMatch(revision -> revision > 0);
        // A new client has no catalog and has seen no layout.
        try (FeatureStore reader = FeatureStore.open(uri)) {
            long[] ids = random.longs(1000, -110, 110).toArray();
            Row[] rows = awaitResult(reader.fetchRows(CANDIDATE, ids));
            for (int index = 0; index < ids.length; index++) {
                Map<String, PackedGroup> expected = expectedGroups.get(ids[index]);
                if (expected == null) {
                    assertThat(rows[index]).isNull();
                } else {
                    assertThat(rows[index].copyGroups()).containsExactlyInAnyOrderElementsOf(expected.values());
                    assertThat(rows[index].getRevision()).isEqualTo(awaitResult(expectedRevisions.get(ids[index]))[0]);
                }
            }
        }
    }

    public static EntityWrite createEvent(
            long id, long eventTimeMillis, Map<String, Long> ttlSeconds, PackedGroup... groups) {
        return new EntityWrite(id, List.of(groups), eventTimeMillis, ttlSeconds);
    }

    @CanIgnoreReturnValue
    private List<ChangeOutcome> applyEvents(EntityEvent... events) {
        return awaitResult(store.submitRows(CANDIDATE, List.of(events)).outcomes());
    }

    public static Map<Long, String> scanEntities(FeatureStore source) {
        Map<Long, String> entities = new HashMap<>();
        try (StoreScan scan = source.openScan()) {
            for (var page = scan.readEntities(); !page.isEmpty(); page = scan.readEntities()) {
                page.forEach(entity -> entities.put(
                        entity.id(), HexFormat.of().formatHex(entity.content().encode())));
            }
        }
        return entities;
    }

    @Test
    void concurrentUpdatesOfDifferentFeaturesAllSurvive() {
        Feature likes = Feature.of("likes", CANDIDATE, ValueType.INT32).asNullable();
        Feature title = Feature.of("title", CANDIDATE, ValueType.STRING).asNullable();
        GroupLayout layout = GroupLayout.of(new FeatureGroup(CANDIDATE, likes.group(), List.of(likes, title)));
        Map<String, FeatureValue> expected =
                Map.of("likes", FeatureValue.ofLongs(likes, 9000), "title", FeatureValue.ofString(title, "é"));
        long[] ids = LongStream.range(0, 2000).toArray();
        awaitResult(store.writeRows(CANDIDATE, createWrites(0, ids.length, PackedGroup.of(layout, Map.of()))));
        Function<String, List<EntityUpdate>> updateFactory = name -> LongStream.rangeClosed(0, ids.length)
                .mapToObj(id -> new EntityUpdate(
                        id, Map.of(layout, Map.of(name, expected.get(name))), EntityEvent.NO_EVENT_TIME))
                .toList();

        try (FeatureStore otherStore = FeatureStore.open(uri)) {
            awaitResult(otherStore.deleteEntities(CANDIDATE, new long[0]));
            for (PendingWrite update : List.of(
                    store.submitRows(CANDIDATE, updateFactory.apply("likes")),
                    otherStore.submitRows(CANDIDATE, updateFactory.apply("title")))) {
                assertThat(awaitResult(update.outcomes()).getLast()).isEqualTo(ChangeOutcome.NOTHING_TO_UPDATE);
            }
        }

        assertThat(awaitResult(store.fetchRows(CANDIDATE, ids)))
                .allMatch(row -> row.toValues().equals(expected));
        assertThat(fetchRow(ids.length)).isNull();
    }

    @Test
    void lateEventsAreSkippedAndWritesWithoutATimeAreNot() {
        long nowMillis = System.currentTimeMillis();
        applyEvents(createEvent(1, nowMillis, Map.of(), createGroup("tags", 1)), new EntityDeletion(2, nowMillis));

        assertThat(applyEvents(
                        createEvent(1, nowMillis - 1, Map.of(), createGroup("tags", 2)),
                        new EntityDeletion(1, nowMillis - 1),
                        createEvent(2, nowMillis - 1, Map.of(), createGroup("tags", 2)),
                        createEvent(3, nowMillis - Duration.ofDays(8).toMillis(), Map.of(), createGroup("tags", 2)),
                        new EntityWrite(2, List.of(createGroup("tags", 3)))))
                .containsExactly(
                        ChangeOutcome.STALE_EVENT,
                        ChangeOutcome.STALE_EVENT,
                        ChangeOutcome.DELETED,
                        ChangeOutcome.EVENT_TOO_OLD,
                        ChangeOutcome.APPLIED_TO_ABSENT);
        assertThat(fetchRow(1).copyGroups()).containsExactly(createGroup("tags", 1));
        assertThat(fetchRow(2).copyGroups()).containsExactly(createGroup("tags", 3));
    }

    @Test
    void resultOfAnUpdateNamesEachGroupThatDidNotApply() {
        long nowMillis = System.currentTimeMillis();
        applyEvents(
                createEvent(1, nowMillis - 2, Map.of(), createGroup("older", 1)),
                createEvent(1, nowMillis, Map.of(), createGroup("newer", 1)));
        List<PackedGroup> groups = List.of(createGroup("older", 2), createGroup("newer", 2), createGroup("missing", 2));
        EntityUpdate update = new EntityUpdate(
                1,
                groups.stream().collect(Collectors.toMap(PackedGroup::layout, PackedGroup::toValues)),
                nowMillis - 1);

        PendingWrite write = store.submitRows(CANDIDATE, List.of(update));

        ChangeResult result = awaitResult(write.results()).getFirst();
        assertThat(result.outcome()).isEqualTo(ChangeOutcome.APPLIED_IN_PART);
        assertThat(groups.stream().map(group -> result.findSkipReason(group.layout())))
                .containsExactly(null, ChangeOutcome.STALE_EVENT, ChangeOutcome.NOTHING_TO_UPDATE);
        assertThat(fetchRow(1).copyGroups()).containsExactly(createGroup("older", 2), createGroup("newer", 1));
        assertThat(fetchRow(1).getRevision()).isEqualTo(write.getRevision(0));
    }

    @Test
    void readsAndTheFeedReportADeletionWhetherOrNotTheEntityHadARow() {
        long nowMillis = System.currentTimeMillis();
        awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags", 1))));
        applyEvents(createEvent(3, nowMillis, Map.of(), createGroup("tags", 1)));
        RecordingListener listener = new RecordingListener(store.getShardCount());
        store.subscribe(listener);
        LongStream.of(1, 2).forEach(listener::awaitProof);

        applyEvents(
                new EntityDeletion(1, EntityEvent.NO_EVENT_TIME),
                new EntityDeletion(2, nowMillis),
                new EntityDeletion(3, nowMillis - 1));

        assertThat(findDeletedIds(1, 2, 3, 4)).containsExactly(1L, 2L);
        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(
                        () -> assertThat(listener.getChangedIds(CANDIDATE)).contains(1L, 2L));
        assertThat(scanEntities(store)).containsOnlyKeys(1L, 2L, 3L);

        awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, createGroup("other", 1))));
        assertThat(findDeletedIds(1, 2)).containsExactly(2L);
    }

    private List<Long> findDeletedIds(long... ids) {
        return EntityKey.listKeys(CANDIDATE, ids).stream()
                .filter(key -> awaitResult(
                                store.fetchRecentRows(List.of(key)).getFirst().result())
                        .getFirst()
                        .isDeleted())
                .map(EntityKey::id)
                .toList();
    }

    @Test
    void expiredGroupsAreRemovedAndLeaveNothingStored() {
        long noTime = EntityEvent.NO_EVENT_TIME;
        PackedGroup expiring = createGroup("expiring", 1);
        Map<String, Long> ttlSeconds = Map.of("expiring", 1L);
        long[] revisions = awaitResult(store.writeRows(
                CANDIDATE,
                List.of(
                        createEvent(1, noTime, ttlSeconds, expiring, createGroup("kept")),
                        createEvent(2, noTime, ttlSeconds, expiring),
                        createEvent(2, noTime, Map.of(), expiring),
                        createEvent(3, noTime, ttlSeconds, expiring))));

        // The entities may be in different shards, which expire their rows independently.
        await().atMost(Duration.ofSeconds(60))
                .until(() -> fetchRow(3) == null && fetchRow(1).getRevision() != revisions[0]);

        assertThat(fetchRow(1).copyGroups()).containsExactly(createGroup("kept"));
        assertThat(fetchRow(1).getRevision()).isPositive().isNotEqualTo(revisions[0]);
        assertThat(fetchRow(2).getRevision()).isEqualTo(revisions[2]);

        // Reads omit the groups before the store has removed them, and the removal does not change the revision again.
        long revision = fetchRow(1).getRevision();
        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThat(scanEntities(store)).containsOnlyKeys(1L, 2L));
        assertThat(fetchRow(1).getRevision()).isEqualTo(revision);
    }

    @Test
    void importAndScanKeepRevisionsEventTimesTombstonesAndExpiry(@TempDir Path transferDirectory) {
        String sourceUri = "sqlite:" + transferDirectory.resolve("source");
        try (FeatureStore source = FeatureStore.open(sourceUri)) {
            writeEveryKindOfEntity(source);

            try (StoreScan scan = source.openScan()) {
                importEntities(scan, store);
            }

            assertThat(scanEntities(store)).hasSize(3001).isEqualTo(scanEntities(source));
        }
    }

    @Test
    void importKeepsEveryEntityThatTheStoreHas() {
        PackedGroup imported = createGroup("tags", 2);
        applyEvents(
                new EntityWrite(1, List.of(createGroup("tags", 1))), new EntityDeletion(2, EntityEvent.NO_EVENT_TIME));
        Map<Long, String> entities = scanEntities(store);

        for (long id : entities.keySet()) {
            assertFailure(
                    store.importEntities(List.of(imported.layout()), List.of(createImport(id, imported))),
                    Code.FAILED_PRECONDITION,
                    "already has candidate id=" + id);
        }

        assertThat(scanEntities(store)).hasSize(2).isEqualTo(entities);
    }

    @Test
    void importAndScanTakeAnEntityThatIsLargerThanAnyWrite() {
        PackedGroup first = LargeGroups.createGroup("first", 21);
        PackedGroup second = LargeGroups.createGroup("second", 21);
        EntityChange large = createImport(1, first, second);

        awaitResult(store.importEntities(
                List.of(first.layout(), second.layout()),
                List.of(large, createImport(2, LargeGroups.createGroup("first", 0)))));

        Map<Long, String> entities = scanEntities(store);
        assertThat(entities.keySet()).containsExactlyInAnyOrder(1L, 2L);
        assertThat(Arrays.equals(
                        HexFormat.of().parseHex(entities.get(1L)),
                        large.content().row()))
                .isTrue();
    }

    private static EntityChange createImport(long id, PackedGroup... groups) {
        return EntityChange.ofImport(CANDIDATE, id, StoredEntity.ofRow(RowFormat.encode(1, List.of(groups))));
    }

    @Test
    void oversizedUpdateFailsOnlyItsOwnCall() {
        writeRow(1, LargeGroups.createGroup("history", 31));
        List<EntityUpdate> oversized = List.of(LargeGroups.createUpdate(1, "history", EntityEvent.NO_EVENT_TIME));
        List<CompletableFuture<?>> writes = new ArrayList<>();
        List<CompletableFuture<?>> updates = new ArrayList<>();

        // The calls that queue behind the first update share a commit.
        for (long firstId = 100; firstId < 500; firstId += 100) {
            updates.add(store.submitRows(CANDIDATE, oversized).outcomes());
            writes.add(store.writeRows(CANDIDATE, createWrites(firstId, 100, createGroup("tags", 1))));
        }

        updates.forEach(update -> assertFailure(update, Code.TOO_LARGE, "16777348 bytes, above the limit of 16777216"));
        assertThat(writes).allSatisfy(write -> assertThat(write).succeedsWithin(Duration.ofSeconds(60)));
    }

    @Test
    void heldUpdateSurvivesACopy(@TempDir Path transferDirectory) {
        long nowMillis = System.currentTimeMillis();
        try (FeatureStore source = FeatureStore.open("sqlite:" + transferDirectory.resolve("source"))) {
            awaitResult(source.submitRows(CANDIDATE, List.of(LargeGroups.createUpdate(1, "history", nowMillis)))
                    .outcomes());
            try (StoreScan scan = source.openScan()) {
                importEntities(scan, store);
            }
        }
        assertThat(fetchRow(1)).isNull();

        applyEvents(createEvent(1, nowMillis - 1, Map.of(), LargeGroups.createGroup("history", 0)));

        assertThat(fetchRow(1).toValues().values().stream()
                        .filter(value -> !value.isNull())
                        .map(FeatureValue::getLength))
                .containsExactly(65_536);
    }

    @Test
    void scanReportsAChangeAfterItsLastEntity() {
        writeRow(1, createGroup("tags", 1));
        try (StoreScan unchanged = store.openScan()) {
            assertThat(unchanged.readEntities()).hasSize(1);
            assertThat(unchanged.readEntities()).isEmpty();
            assertThat(unchanged.hasStoreChanged()).isFalse();
        }
        try (StoreScan changed = store.openScan()) {
            assertThat(changed.readEntities()).hasSize(1);
            writeRow(1, createGroup("tags", 2));
            assertThat(changed.readEntities()).isEmpty();
            assertThat(changed.hasStoreChanged()).isTrue();
        }
    }

    @Test
    void layoutLoadsWhileCommonPoolIsBlocked() {
        writeRow(1, createGroup("first", 1));
        Semaphore blocker = new Semaphore(0);
        int threadCount = ForkJoinPool.getCommonPoolParallelism();
        try (FeatureStore otherStore = FeatureStore.open(uri)) {
            for (int index = 0; index < threadCount; index++) {
                ForkJoinPool.commonPool().execute(blocker::acquireUninterruptibly);
            }
            assertThat(otherStore.writeRows(CANDIDATE, createWrites(1, 1, createGroup("second", 2))))
                    .succeedsWithin(Duration.ofSeconds(30));
        } finally {
            blocker.release(threadCount);
        }
    }

    @Test
    void concurrentClientsKeepEachOthersGroups() {
        try (FeatureStore otherStore = FeatureStore.open(uri)) {
            BulkWriter firstWriter = new BulkWriter(store, CANDIDATE);
            BulkWriter secondWriter = new BulkWriter(otherStore, CANDIDATE);
            for (int firstId = 0; firstId < 3000; firstId += 100) {
                var _ = firstWriter.writeRows(createWrites(firstId, 100, createGroup("first", 1)));
                var _ = secondWriter.writeRows(createWrites(firstId, 100, createGroup("second", 2)));
            }
            firstWriter.awaitCompletion();
            secondWriter.awaitCompletion();
            assertThat(firstWriter.getAcknowledgedRowCount()).isEqualTo(3000);
        }

        assertThat(awaitResult(
                        store.fetchRows(CANDIDATE, LongStream.range(0, 3000).toArray())))
                .allMatch(row -> row.hasGroup("first") && row.hasGroup("second"));
    }

    @Test
    void groupFromAnotherCatalogIsReplacedByName() {
        PackedGroup redefined =
                packValues(Feature.of("age", CANDIDATE, ValueType.INT32).withGroup("stats"), 7);
        writeRow(1, createGroup("stats", 1), createGroup("tags", 2));

        writeRow(1, redefined);

        assertThat(fetchRow(1).copyGroups()).containsExactlyInAnyOrder(redefined, createGroup("tags", 2));
    }

    @Test
    void deletionCountsExistingEntitiesOfOneScope() {
        PackedGroup userGroup = packValues(Feature.of("age", USER, ValueType.INT32), 30);
        var _ = store.writeRows(USER, createWrites(Long.MIN_VALUE, 1, userGroup));
        var _ = store.writeRows(CANDIDATE, createWrites(Long.MIN_VALUE, 1, createGroup("tags")));
        var _ = store.writeRows(CANDIDATE, createWrites(Long.MAX_VALUE, 1, createGroup("tags")));
        long[] ids = {Long.MIN_VALUE, 5, Long.MAX_VALUE, Long.MAX_VALUE};

        assertThat(awaitResult(store.deleteEntities(CANDIDATE, ids))).isEqualTo(2);

        assertThat(awaitResult(store.fetchRows(CANDIDATE, ids))).containsOnlyNulls();
        assertThat(awaitResult(store.fetchRows(USER, ids))[0].copyGroups()).containsExactly(userGroup);
    }

    @Test
    void sampleDoesNotFavorRowsThatWereBackfilledFirst() {
        var _ = store.writeRows(CANDIDATE, createWrites(0, 1000, createGroup("backfilled")));
        awaitResult(store.writeRows(CANDIDATE, createWrites(0, 2000, createGroup("original"))));

        List<Row> sample = awaitResult(store.sampleRows(CANDIDATE, 900));

        assertThat(sample).hasSize(900).extracting(Row::getRevision).doesNotHaveDuplicates();
        assertThat(sample).filteredOn(row -> row.hasGroup("backfilled")).hasSizeBetween(350, 550);
        assertThat(awaitResult(store.sampleRows(USER, 10))).isEmpty();
    }

    @Test
    void pagesOfIdsAndTheirReportedRowsHaveEveryCandidate() {
        int candidateCount = 3 * IdPage.SIZE;
        long[] revisions =
                awaitResult(store.writeRows(CANDIDATE, createWrites(-5, candidateCount, createGroup("tags", 1))));
        awaitResult(store.writeRows(
                USER, createWrites(candidateCount, 10, packValues(Feature.of("age", USER, ValueType.INT32), 30))));
        RecordingListener listener = new RecordingListener(store.getShardCount());
        store.subscribe(listener);
        IntStream.range(0, store.getShardCount())
                .forEach(shard -> listener.awaitProof(LongStream.iterate(0, id -> id + 1)
                        .filter(id -> new EntityKey(CANDIDATE, id).computeShard(store.getShardCount()) == shard)
                        .findFirst()
                        .orElseThrow()));

        long[] listedRevisions = new long[candidateCount];
        for (int shard = 0; shard < store.getShardCount(); shard++) {
            for (String cursor = IdPage.FIRST_CURSOR; cursor != null; ) {
                IdPage page = awaitResult(store.listIds(CANDIDATE, shard, cursor));
                for (int start = 0; start < page.ids().length; start += 1000) {
                    long[] ids = Arrays.copyOfRange(page.ids(), start, Math.min(page.ids().length, start + 1000));
                    List<RowRead> reads = awaitResult(store.fetchReportedRows(CANDIDATE, ids));
                    for (int index = 0; index < ids.length; index++) {
                        listedRevisions[(int) ids[index] + 5] =
                                reads.get(index).row().getRevision();
                    }
                }
                cursor = page.nextCursor();
            }
        }

        assertThat(listedRevisions).isEqualTo(revisions);
    }

    @Test
    void invalidCallsFailWithoutWriting() {
        assertFailure(store.fetchRows(Scope.PAIR, new long[] {1}), Code.INVALID_ARGUMENT, "scope 'pair'");
        assertFailure(
                store.writeRows(USER, createWrites(1, 1, createGroup("tags"))), Code.INVALID_ARGUMENT, "group 'tags'");
        assertFailure(store.deleteEntities(USER, new long[FeatureStore.MAX_BATCH_SIZE + 1]), Code.TOO_LARGE, "65537");

        assertThat(awaitResult(store.fetchRows(USER, new long[] {1}))).containsOnlyNulls();
        assertThat(awaitResult(store.fetchRows(USER, new long[0]))).isEmpty();
    }

    @Test
    void closedStoreFailsEveryOperation() {
        FeatureStore closedStore = FeatureStore.open(uri);
        closedStore.close();
        BulkWriter writer = new BulkWriter(closedStore, CANDIDATE);

        assertFailure(closedStore.fetchRows(CANDIDATE, new long[] {1}), Code.UNAVAILABLE, "feature store");
        assertFailure(writer.writeRows(createWrites(1, 1, createGroup("tags"))), Code.UNAVAILABLE, "closed");
        assertThatThrownBy(writer::awaitCompletion).hasMessageContaining("closed");
        assertThat(writer.getAcknowledgedRowCount()).isZero();
    }
}
