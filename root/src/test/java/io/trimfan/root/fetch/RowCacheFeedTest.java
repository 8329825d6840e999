package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.transport.ManualScheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How a {@link RowCache} uses a change feed. Times are in milliseconds. */
class RowCacheFeedTest {
    private static final RequiredGroups NO_GROUPS = new RequiredGroups(List.of(), List.of(), 0);

    private static final int SHARD_COUNT = 2;

    private record Fetch(List<Long> ids, CompletableFuture<Row[]> result) {}

    private final List<Fetch> fetches = new ArrayList<>();
    private final ManualScheduler scheduler = new ManualScheduler();
    private final RowCache cache = new RowCache(
            new RowSource() {
                @Override
                public List<FetchPart<List<RowRead>>> startFetch(List<EntityKey> keys) {
                    return RowSource.ofScopes((_, ids) -> addFetch(ids)).startFetch(keys);
                }

                @Override
                public int getShardCount() {
                    return SHARD_COUNT;
                }
            },
            16 << 20,
            scheduler,
            new SimpleMeterRegistry());

    @Test
    void rowExpires29SecondsAfterTheLastProof() {
        loadRows(1000, 1);
        applyProof(0, 600_000);

        assertThat(lookUpRows(620_000, 1).getMissCount()).isZero();
        assertThat(fetches).isEmpty();
        assertThat(lookUpRows(628_999, 1).getMissCount()).isZero();
        assertThat(lookUpRows(629_000, 1).getMissCount()).isOne();
    }

    @Test
    void proofsAfterAGapApplyOnlyToRowsFetchedAfterIt() {
        loadRows(1000, 1);
        applyProof(0, 100_000);
        loadRows(100_500, 2);
        loadRows(101_000, 3);
        for (long millis = 101_000; millis < 120_000; millis += 1000) {
            applyProof(millis, millis + 500);
        }

        assertThat(lookUpRows(128_999, 1).getMissCount()).isZero();
        assertThat(lookUpRows(129_000, 1).getMissCount()).isOne();
        assertThat(lookUpRows(129_500, 2).getMissCount()).isOne();
    }

    @Test
    void lateProofClosesAGap() {
        loadRows(1000, 1);
        applyProof(0, 10_000);
        applyProof(12_000, 100_000);
        applyProof(9000, 13_000);

        assertThat(lookUpRows(100_000, 1).getMissCount()).isZero();
    }

    @Test
    void proofAppliesOnlyToItsShard() {
        long[] ids = LongStream.range(0, 10).toArray();
        loadRows(1000, ids);
        cache.onProof(1, 0, MILLISECONDS.toNanos(100_000));

        lookUpRows(100_000, ids);
        assertThat(fetches)
                .extracting(Fetch::ids)
                .containsExactly(LongStream.of(ids)
                        .filter(id -> new EntityKey(Scope.CANDIDATE, id).computeShard(SHARD_COUNT) == 0)
                        .boxed()
                        .toList());
    }

    @Test
    void changedRowIsUsedOnlyBrieflyAfterTheLastProofBeforeItsChange() {
        loadRows(1000, 1);
        applyProof(0, 100_000);
        reportChanges(100_500, 1);
        applyProof(100_000, 101_500);

        assertThat(lookUpRows(101_799, 1).getMissCount()).isZero();
        RowLookup lookup = lookUpRows(101_800, 1);
        completeFetches(8);
        assertThat(lookup.collectRows().getRevision(0)).isEqualTo(8);
    }

    @Test
    void changedRowStandsInForAFailedFetchUntilItExpires() {
        loadRows(1000, 1);
        reportChanges(1100, 1);

        RowLookup lookup = lookUpRows(29_999, 1);
        fetches.forEach(fetch -> fetch.result().completeExceptionally(new IOException("the store is down")));
        FetchedRows early = lookup.collectRows();
        assertThat(early.getRevision(0)).isEqualTo(7);
        assertThat(early.failedIndexes().isEmpty()).isTrue();
        assertThat(lookUpRows(30_000, 1).collectRows().failedIndexes().get(0)).isTrue();
    }

    @Test
    void changedRowStandsInForALateFetchOnlyAfterHalfASecond() {
        loadRows(1000, 1);
        reportChanges(1100, 1);
        RowLookup first = lookUpRows(20_000, 1);

        scheduler.advanceToMillis(20_070);
        for (FetchedRows rows :
                List.of(first.collectRows(), lookUpRows(20_499, 1).collectRows())) {
            assertThat(rows.failedIndexes().get(0)).isTrue();
            assertThat(rows.rows()[0]).isNull();
        }
        FetchedRows late = lookUpRows(20_500, 1).collectRows();
        assertThat(late.getRevision(0)).isEqualTo(7);
        assertThat(late.failedIndexes().isEmpty()).isTrue();
    }

    @Test
    void changedRowDoesNotStandInOnceItsShardAnswersAgain() {
        long[] ids = listIdsOfShard(0);
        loadRows(1000, ids[0]);
        reportChanges(1100, ids[0]);
        lookUpRows(10_000, ids[1]);
        scheduler.advanceToMillis(10_600);
        completeFetches(7);
        loadRows(10_700, ids[2]);

        assertThat(lookUpRows(20_000, ids[0]).collectRows().rows()).containsOnlyNulls();
    }

    @Test
    void changedRowStandsInOnlyForAFaultOfItsOwnShard() {
        long healthyId = listIdsOfShard(0)[0];
        long[] failedIds = listIdsOfShard(1);
        loadRows(1000, healthyId, failedIds[0]);
        reportChanges(1100, healthyId, failedIds[0]);
        lookUpRows(10_000, failedIds[1]);
        fetches.removeLast().result().completeExceptionally(new IOException("the shard is down"));

        FetchedRows rows = lookUpRows(20_000, healthyId, failedIds[0]).collectRows();

        assertThat(rows.failedIndexes().stream()).containsExactly(0);
        assertThat(rows.rows()[0]).isNull();
        assertThat(rows.getRevision(1)).isEqualTo(7);
    }

    private static long[] listIdsOfShard(int shard) {
        return LongStream.range(0, 100)
                .filter(id -> new EntityKey(Scope.CANDIDATE, id).computeShard(SHARD_COUNT) == shard)
                .toArray();
    }

    @Test
    void changedRowWithoutValuesIsAMiss() {
        long[] ids = LongStream.range(1, 100).toArray();
        lookUpRows(1000, ids);
        Row[] rows = new Row[ids.length];
        Arrays.fill(rows, TestRows.createRow(7, 256 << 10));
        fetches.removeLast().result.complete(rows);
        reportChanges(1100, 2);

        assertThat(lookUpRows(1100, 2).getMissCount()).isOne();
        assertThat(fetches).extracting(Fetch::ids).containsExactly(List.of(2L));
    }

    @Test
    void changeThatRacesWithAFetchIsNotLost() {
        lookUpRows(1000, 1);
        reportChanges(1001, 1);
        completeFetches(7);
        applyProof(0, 3000);

        assertThat(lookUpRows(3000, 1).getMissCount()).isOne();
    }

    @Test
    void absenceLastsUntilTheEntityIsWritten() {
        lookUpRows(1000, 1);
        fetches.removeLast().result.complete(new Row[1]);
        applyProof(0, 100_000);
        assertThat(lookUpRows(100_500, 1).getMissCount()).isZero();

        reportChanges(100_600, 1);
        applyProof(100_000, 101_000);
        assertThat(lookUpRows(101_000, 1).getMissCount()).isOne();
    }

    @Test
    void slowFetchIsNotProven() {
        lookUpRows(1000, 2);
        scheduler.advanceToMillis(2000);
        completeFetches(7);
        applyProof(0, 30_000);

        assertThat(lookUpRows(30_000, 2).getMissCount()).isOne();
    }

    @Test
    void hotRowGetsFewRevisionsAndIsNeverAMiss() {
        loadRows(0, 1);
        Set<Long> revisions = new HashSet<>();
        for (long millis = 10; millis <= 10_000; millis += 10) {
            reportChanges(millis, 1);
            completeFetches(millis);
            if (millis % 500 == 0) {
                applyProof(millis - 500, millis);
            }
            RowLookup lookup = lookUpRows(millis, 1);
            assertThat(lookup.getMissCount()).isZero();
            revisions.add(lookup.collectRows().getRevision(0));
            assertThat(lookup.collectRows().getRevision(0)).isGreaterThan(millis - 500);
        }
        assertThat(revisions).hasSizeBetween(20, 26);
    }

    @Test
    void onlyRowsThatWereUsedAgainAreRefreshedBeforeTheirNextUse() {
        loadRows(1000, 1, 2);
        lookUpRows(5000, 1);
        applyProof(0, 10_000);
        reportChanges(10_000, 1, 2, 3);
        scheduler.advanceToMillis(10_400);
        assertThat(fetches).extracting(Fetch::ids).containsExactly(List.of(1L));

        completeFetches(8);
        reportChanges(12_000, 1);
        scheduler.advanceToMillis(20_000);
        assertThat(fetches).isEmpty();
    }

    @Test
    void backfillCausesABoundedNumberOfBackgroundFetches() {
        long[] ids = LongStream.range(0, 20_000).toArray();
        loadRows(1000, ids);
        loadRows(5000, ids);
        applyProof(0, 10_000);
        reportChanges(10_000, ids);
        lookUpRows(10_000, 19_999);
        for (long millis = 10_000; millis < 20_000; millis += 10) {
            scheduler.advanceToMillis(millis);
            fetches.forEach(fetch -> completeFetch(fetch, 8));
        }

        assertThat(fetches).flatExtracting(Fetch::ids).hasSize(1025).contains(19_999L);
    }

    private void loadRows(long millis, long... ids) {
        lookUpRows(millis, ids);
        completeFetches(7);
    }

    @CanIgnoreReturnValue
    private RowLookup lookUpRows(long millis, long... ids) {
        scheduler.advanceToMillis(millis);
        return cache.lookUpRows(Scope.CANDIDATE, ids, NO_GROUPS, GroupDemand.REQUIRED_GROUPS, scheduler.getNanoTime());
    }

    private void reportChanges(long millis, long... ids) {
        scheduler.advanceToMillis(millis);
        cache.onChanges(Scope.CANDIDATE, ids);
    }

    private void applyProof(long fromMillis, long toMillis) {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            cache.onProof(shard, MILLISECONDS.toNanos(fromMillis), MILLISECONDS.toNanos(toMillis));
        }
    }

    private CompletableFuture<Row[]> addFetch(long[] ids) {
        CompletableFuture<Row[]> result = new CompletableFuture<>();
        fetches.add(new Fetch(Arrays.stream(ids).boxed().toList(), result));
        return result;
    }

    private void completeFetches(long revision) {
        fetches.forEach(fetch -> completeFetch(fetch, revision));
        fetches.clear();
    }

    private static void completeFetch(Fetch fetch, long revision) {
        fetch.result.complete(
                fetch.ids.stream().map(_ -> Row.of(revision, List.of())).toArray(Row[]::new));
    }
}
