package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.transport.ManualScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RowCacheTest {
    private static final RequiredGroups NO_GROUPS = new RequiredGroups(List.of(), List.of(), 0);

    private record Fetch(List<Long> ids, CompletableFuture<Row[]> result) {}

    private Function<Row, RowRead> readFactory = RowRead::ofCurrent;
    private int shardCount = 1;
    private final List<Fetch> fetches = new ArrayList<>();
    private final RowCache cache =
            new RowCache(this::startFetch, 1 << 20, new ManualScheduler(), new SimpleMeterRegistry());

    @Test
    void concurrentMissesShareOneFetch() {
        RowLookup first = lookUpRows(0, 1, 2, 1);
        RowLookup second = lookUpRows(0, 2, 3);
        assertThat(fetches).extracting(Fetch::ids).containsExactly(List.of(1L, 2L), List.of(3L));

        completeFetches(7);
        assertThat(first.collectRows().rows()).extracting(Row::getRevision).containsExactly(7L, 7L, 7L);
        assertThat(second.collectRows().rows()).extracting(Row::getRevision).containsExactly(7L, 7L);
    }

    @Test
    void repeatedIdGetsOneRevisionAlthoughItChangedDuringTheLookup() {
        RowLookup lookup =
                new RowLookup(LongStream.range(0, 500).map(index -> index % 200).toArray(), NO_GROUPS, _ -> false, 0);
        for (int index = 0; index < 500; index++) {
            lookup.setCachedRow(index, TestRows.createRow(index + 1, 8));
        }
        FetchedRows fetched = lookup.collectRows();
        for (int index = 0; index < 500; index++) {
            assertThat(fetched.getRevision(index)).isEqualTo(index % 200 + 1);
        }
    }

    @Test
    void oldRowIsServedWhileItIsRefreshed() {
        lookUpRows(0, 1);
        completeFetches(7);
        assertThat(lookUpRows(CacheEntry.MAX_AGE_NANOS - 1, 1).collectRows().getRevision(0))
                .isEqualTo(7);
        completeFetches(8);
        assertThat(lookUpRows(CacheEntry.MAX_AGE_NANOS, 1).collectRows().getRevision(0))
                .isEqualTo(8);
    }

    @Test
    void expiredRowIsNotServedWhenItsFetchFails() {
        lookUpRows(0, 1);
        completeFetches(7);
        RowLookup lookup = lookUpRows(CacheEntry.MAX_AGE_NANOS, 1);
        fetches.getLast().result.completeExceptionally(new IOException("connection reset"));

        FetchedRows fetched = lookup.collectRows();
        assertThat(fetched.rows()).containsOnlyNulls();
        assertThat(fetched.failedIndexes().get(0)).isTrue();
    }

    @Test
    void deletionIsCachedLikeAnAbsence() {
        readFactory = _ -> new RowRead(null, 0, false, SECONDS.toMillis(100), null);
        RowLookup first = lookUpRows(0, 1, 1);
        completeFetches(7);
        assertThat(first.collectRows().deletedIndexes().stream()).containsExactly(0, 1);
        assertThat(lookUpRows(CacheEntry.MAX_ABSENCE_AGE_NANOS - 1, 1).collectRows().deletedIndexes().stream())
                .containsExactly(0);

        RowLookup rewritten = lookUpRows(CacheEntry.MAX_ABSENCE_AGE_NANOS, 1);
        FetchedRows unanswered = lookUpRows(CacheEntry.MAX_ABSENCE_AGE_NANOS, 1).collectRows();
        readFactory = RowRead::ofCurrent;
        completeFetches(8);
        assertThat(unanswered.failedIndexes().stream()).containsExactly(0);
        assertThat(unanswered.deletedIndexes().stream()).isEmpty();
        assertThat(rewritten.collectRows().deletedIndexes().stream()).isEmpty();
    }

    @Test
    void absenceIsCachedForOneSecond() {
        lookUpRows(0, 1);
        fetches.getLast().result.complete(new Row[1]);
        assertThat(lookUpRows(CacheEntry.MAX_ABSENCE_AGE_NANOS - 1, 1).getCompletion())
                .isDone();
        assertThat(lookUpRows(CacheEntry.MAX_ABSENCE_AGE_NANOS, 1).getCompletion())
                .isNotDone();
    }

    @Test
    void fetchThatPredatesWriteIsNotCached() {
        lookUpRows(0, 1);
        cache.invalidateRows(Scope.CANDIDATE, new long[] {1});
        completeFetches(7);
        assertThat(lookUpRows(0, 1).getCompletion()).isNotDone();
    }

    @Test
    void writeDuringInsertionLeavesNoOldRow() {
        long[] ids = LongStream.range(0, 64).toArray();
        for (int round = 0; round < 2000; round++) {
            fetches.clear();
            cache.invalidateRows(Scope.CANDIDATE, ids);
            CompletableFuture<?> fetch = lookUpRows(0, ids).getCompletion();
            CompletableFuture<Void> insertion = CompletableFuture.runAsync(() -> completeFetches(7));
            while (!fetch.isDone()) {
                Thread.onSpinWait();
            }
            cache.invalidateRows(Scope.CANDIDATE, ids);
            insertion.join();
            assertThat(lookUpRows(0, ids).getMissCount()).isEqualTo(ids.length);
        }
    }

    @Test
    void failedRefetchKeepsTheRowButDoesNotConfirmThatItLacksAGroup() {
        lookUpRows(0, 1);
        completeFetches(7);
        RequiredGroups groups = new RequiredGroups(List.of(), List.of("engagement"), 0);
        RowLookup lookup = cache.lookUpRows(
                Scope.CANDIDATE, new long[] {1}, groups, GroupDemand.REQUIRED_GROUPS, CacheEntry.MAX_ABSENCE_AGE_NANOS);
        fetches.getLast().result.completeExceptionally(new IOException("connection reset"));

        FetchedRows fetched = lookup.collectRows();
        assertThat(fetched.getRevision(0)).isEqualTo(7);
        assertThat(fetched.failedIndexes().get(0)).isTrue();
    }

    @Test
    void laggingRowExpiresEarlierByItsAge() {
        long ageNanos = SECONDS.toNanos(20);
        readFactory = row -> new RowRead(row, ageNanos, false, StoredEntity.NEVER, null);
        RowLookup lookup = lookUpRows(0, 1);
        completeFetches(7);

        assertThat(lookup.getCompletion()).isDone();
        assertThat(lookup.collectRows().getRevision(0)).isEqualTo(7);
        assertThat(lookUpRows(CacheEntry.MAX_AGE_NANOS - ageNanos - 1, 1).getMissCount())
                .isZero();
        assertThat(lookUpRows(CacheEntry.MAX_AGE_NANOS - ageNanos, 1).getMissCount())
                .isOne();
    }

    @Test
    void laggingRowBeyondTheMaximumAgeIsNotUsed() {
        readFactory = row -> new RowRead(row, CacheEntry.MAX_AGE_NANOS, false, StoredEntity.NEVER, null);
        RowLookup lookup = lookUpRows(0, 1);
        completeFetches(7);

        assertThat(lookup.collectRows().rows()).containsOnlyNulls();
        assertThat(lookup.collectRows().failedIndexes().get(0)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"999, 0", "1000, 2"})
    void absenceOfAnEntityOrGroupNeedsAProofUnderOneSecond(long ageMillis, int expectedFailureCount) {
        readFactory = row -> new RowRead(row, MILLISECONDS.toNanos(ageMillis), false, StoredEntity.NEVER, null);
        RequiredGroups groups = new RequiredGroups(List.of(), List.of("engagement"), 0);
        RowLookup lookup = cache.lookUpRows(Scope.CANDIDATE, new long[] {1, 2}, groups, GroupDemand.REQUIRED_GROUPS, 0);
        fetches.getLast().result.complete(new Row[] {Row.of(7, List.of()), null});

        assertThat(lookup.collectRows().getRevision(0)).isEqualTo(7);
        assertThat(lookup.collectRows().failedIndexes().cardinality()).isEqualTo(expectedFailureCount);
    }

    @Test
    void stalledOrFailedShardFailsOnlyItsOwnRows() {
        shardCount = 3;
        RowLookup lookup = lookUpRows(0, 0, 1, 2, 3);
        fetches.get(0).result.complete(new Row[] {Row.of(7, List.of()), Row.of(8, List.of())});
        fetches.get(1).result.completeExceptionally(new IOException("connection reset"));

        assertThat(lookup.getCompletion()).isNotDone();
        assertThat(lookup.collectRows().failedIndexes().stream()).containsExactly(1, 2);
        assertThat(lookup.collectRows().getRevision(3)).isEqualTo(8);
        assertThat(lookUpRows(0, 0, 3).getMissCount()).isZero();
    }

    @Test
    void malformedRowFailsAloneAndIsNotCachedAsAbsent() {
        readFactory = row -> row != null
                ? RowRead.ofCurrent(row)
                : RowRead.ofFailure(new TrimfanException(Code.DATA_LOSS, "malformed"));
        RowLookup lookup = lookUpRows(0, 1, 2);
        fetches.getLast().result.complete(new Row[] {Row.of(7, List.of()), null});

        assertThat(lookup.getCompletion()).isDone();
        assertThat(lookup.collectRows().failedIndexes().stream()).containsExactly(1);
        assertThat(lookUpRows(0, 1, 2).getMissCount()).isOne();
    }

    @Test
    void proofsDoNotApplyToARowFromBeforeAReportedChange() {
        readFactory = row -> new RowRead(row, 0, true, StoredEntity.NEVER, null);
        lookUpRows(0, 1);
        completeFetches(7);
        cache.onProof(0, 0, SECONDS.toNanos(2));

        assertThat(lookUpRows(SECONDS.toNanos(2), 1).getMissCount()).isOne();
    }

    @Test
    void rowIsFetchedAgainAfterItsTtlAlthoughTheFeedReportsNothing() {
        long ttlNanos = SECONDS.toNanos(100);
        readFactory = row -> new RowRead(row, 0, false, SECONDS.toMillis(100), null);
        lookUpRows(0, 1);
        completeFetches(7);

        cache.onProof(0, 0, ttlNanos - 1);
        assertThat(lookUpRows(ttlNanos - 1, 1).getMissCount()).isZero();

        cache.onProof(0, 0, ttlNanos + CacheEntry.MAX_CHANGED_AGE_NANOS);
        assertThat(lookUpRows(ttlNanos + CacheEntry.MAX_CHANGED_AGE_NANOS, 1).getMissCount())
                .isOne();
    }

    @Test
    void userAndCandidatesShareOneFetch() {
        var _ = cache.lookUpRequest(9, new long[] {1, 2}, NO_GROUPS, GroupDemand.REQUIRED_GROUPS, 0);

        assertThat(fetches).extracting(Fetch::ids).containsExactly(List.of(9L, 1L, 2L));
    }

    @Test
    void scopesDoNotShareRows() {
        lookUpRows(0, 1);
        completeFetches(7);
        assertThat(cache.lookUpRows(Scope.USER, new long[] {1}, NO_GROUPS, GroupDemand.REQUIRED_GROUPS, 0)
                        .getCompletion())
                .isNotDone();
    }

    @Test
    void capacityBoundsTheCachedRows() {
        long[] ids = LongStream.range(0, 100_000).toArray();
        lookUpRows(0, ids);
        completeFetches(7);
        assertThat(lookUpRows(0, ids).getMissCount()).isBetween(80_000, 99_000);
    }

    @Test
    void rowWhoseValuesWereDroppedIsFetchedAgain() {
        long[] ids = LongStream.range(0, 2000).toArray();
        lookUpRows(0, ids);
        fetches.getLast()
                .result
                .complete(Arrays.stream(ids)
                        .mapToObj(id -> TestRows.createRow(id + 7, 1024))
                        .toArray(Row[]::new));

        RowLookup lookup = lookUpRows(0, 0, 1, 1999, 5000);

        assertThat(fetches.getLast().ids).containsExactly(0L, 1L, 5000L);
        completeFetches(8);
        assertThat(lookup.collectRows().rows()).allMatch(Row::hasValues);
    }

    @Test
    void usersDoNotDisplaceCandidates() {
        lookUpRows(0, 1);
        completeFetches(7);
        long[] userIds = LongStream.range(0, 10_000).toArray();
        var _ = cache.lookUpRows(Scope.USER, userIds, NO_GROUPS, GroupDemand.REQUIRED_GROUPS, 0);
        fetches.getLast()
                .result
                .complete(Arrays.stream(userIds)
                        .mapToObj(id -> TestRows.createRow(id, 4096))
                        .toArray(Row[]::new));

        assertThat(lookUpRows(0, 1).getMissCount()).isZero();
    }

    @Test
    void rowIsNotServedAfterItsTtlWhenItsFetchFails() {
        readFactory = row -> new RowRead(row, 0, false, SECONDS.toMillis(3), null);
        lookUpRows(0, 1);
        completeFetches(7);

        RowLookup lookup = lookUpRows(SECONDS.toNanos(5), 1);
        fetches.getLast().result.completeExceptionally(new IOException("connection reset"));

        FetchedRows fetched = lookup.collectRows();
        assertThat(fetched.rows()).containsOnlyNulls();
        assertThat(fetched.failedIndexes().get(0)).isTrue();
    }

    @Test
    void rowFromALaggingReplicaIsNotServedAfterItsTtl() {
        readFactory = row -> new RowRead(row, SECONDS.toNanos(10), false, SECONDS.toMillis(8), null);
        RowLookup lookup = lookUpRows(0, 1);
        completeFetches(7);

        FetchedRows fetched = lookup.collectRows();
        assertThat(fetched.rows()).containsOnlyNulls();
        assertThat(fetched.failedIndexes().get(0)).isTrue();
    }

    @Test
    void sharedFetchDoesNotExtendTheAgeOfAnAbsence() {
        readFactory = row -> new RowRead(row, MILLISECONDS.toNanos(700), false, StoredEntity.NEVER, null);
        RowLookup first = lookUpRows(0, 1);
        RowLookup second = lookUpRows(MILLISECONDS.toNanos(700), 1);
        assertThat(fetches).hasSize(1);
        fetches.getLast().result.complete(new Row[1]);

        assertThat(first.collectRows().failedIndexes().get(0)).isFalse();
        assertThat(second.collectRows().failedIndexes().get(0)).isTrue();
    }

    @Test
    void rowWhoseTtlWasRemovedIsServedAfterThatTimeWhenItsFetchFails() {
        readFactory = row -> new RowRead(row, 0, false, SECONDS.toMillis(10), null);
        lookUpRows(0, 1);
        completeFetches(7);
        // The write has the same values, so it changes no group.
        readFactory = RowRead::ofCurrent;
        cache.onTransitions(
                Scope.CANDIDATE, List.of(new RowTransition(new EntityKey(Scope.CANDIDATE, 1), 7, 8, Set.of())));
        lookUpRows(SECONDS.toNanos(2), 1);
        completeFetches(8);

        assertThat(lookUpRows(SECONDS.toNanos(15), 1).collectRows().getRevision(0))
                .isEqualTo(8);
    }

    @Test
    @ExpectedToFail("K173: a root knows when a row's first group expires, but not which group that is")
    void expiryOfAnUnreadGroupKeepsTheRowInAnOutage(@TempDir Path directory) {
        List<PackedGroup> groups = Stream.of("a", "unread")
                .map(name -> {
                    GroupLayout layout = TestRows.createLayout(name);
                    return PackedGroup.of(
                            layout,
                            Map.of(
                                    name,
                                    FeatureValue.ofLongs(layout.getFeatures().getFirst(), 1)));
                })
                .toList();
        try (FeatureStore store = FeatureStore.open("sqlite:" + directory.resolve("features.db"))) {
            store.submitRows(
                            Scope.CANDIDATE,
                            List.of(new EntityWrite(1, groups, EntityEvent.NO_EVENT_TIME, Map.of("unread", 20L))))
                    .outcomes()
                    .join();
            RowRead read = store.fetchRecentRows(List.of(new EntityKey(Scope.CANDIDATE, 1)))
                    .getFirst()
                    .result()
                    .join()
                    .getFirst();
            // The store has a real clock, and a row that has already lost the group would be kept.
            assertThat(read.row().hasGroup("unread")).isTrue();
            readFactory = _ -> read;
        }
        RequiredGroups required = new RequiredGroups(List.of(), List.of("a"), 0);
        lookUpRows(0, 1);
        completeFetches(7);

        RowLookup lookup = cache.lookUpRows(
                Scope.CANDIDATE, new long[] {1}, required, GroupDemand.REQUIRED_GROUPS, SECONDS.toNanos(23));
        fetches.getLast().result.completeExceptionally(new IOException("connection reset"));

        assertThat(lookup.collectRows().rows()).doesNotContainNull();
    }

    @CanIgnoreReturnValue
    private RowLookup lookUpRows(long nowNanos, long... ids) {
        return cache.lookUpRows(Scope.CANDIDATE, ids, NO_GROUPS, GroupDemand.REQUIRED_GROUPS, nowNanos);
    }

    private List<FetchPart<List<RowRead>>> startFetch(List<EntityKey> keys) {
        return FetchPart.startParts(keys, key -> key.id() % shardCount, Integer.MAX_VALUE, (_, part) -> {
            Fetch fetch = new Fetch(part.stream().map(EntityKey::id).toList(), new CompletableFuture<>());
            fetches.add(fetch);
            return fetch.result.thenApply(
                    rows -> Arrays.stream(rows).map(readFactory).toList());
        });
    }

    private void completeFetches(long revision) {
        fetches.forEach(fetch -> fetch.result.complete(
                fetch.ids.stream().map(_ -> Row.of(revision, List.of())).toArray(Row[]::new)));
    }
}
