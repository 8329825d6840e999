package io.trimfan.store;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.core.catalog.Scope.USER;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behavior that every backend must have. */
public abstract class FeatureStoreContract {
    public String uri;
    public FeatureStore store;

    /** Returns the URI of an empty store. */
    protected abstract String createStore() throws Exception;

    protected boolean hasServersInProcess() {
        return false;
    }

    @BeforeEach
    void openStore() throws Exception {
        uri = createStore();
        store = FeatureStore.open(uri);
    }

    @AfterEach
    void closeStore() {
        if (store != null) {
            store.close();
        }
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

    @Test
    void layoutLoadsWhileCommonPoolIsBlocked() {
        assumeFalse(hasServersInProcess(), "Ratis needs the common pool");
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
