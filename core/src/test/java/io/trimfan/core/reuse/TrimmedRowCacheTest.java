package io.trimfan.core.reuse;

import static io.trimfan.core.reuse.ReuseLink.selectAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrimmedRowCacheTest {
    private static final Feature CLICKS = Feature.of("clicks", Scope.CANDIDATE, ValueType.INT32);
    private static final Feature LIKES = Feature.of("likes", Scope.CANDIDATE, ValueType.INT32);
    private static final Feature TAGS =
            Feature.of("tags", Scope.CANDIDATE, ValueType.INT64).asList();
    private static final Feature EMBEDDING = Feature.of("embedding", Scope.CANDIDATE, ValueType.INT64)
            .withDimension(50)
            .asNullable();
    private static final Catalog CATALOG = Catalog.of(List.of(CLICKS, LIKES, TAGS, EMBEDDING));
    private static final Signature ALL = CATALOG.getUnionSignature();
    private static final Signature ONLY_CLICKS = Signature.of(List.of(CLICKS));
    private static final Signature ONLY_LIKES = Signature.of(List.of(LIKES));
    private static final GroupLayout LAYOUT = GroupLayout.of(CATALOG.getGroups().getFirst());
    private static final BitSet NONE = new BitSet();

    @Test
    void hitRequiresEqualEntityRevisionAndSignature() {
        try (TrimmedRowCache cache = new TrimmedRowCache(1 << 20)) {
            new ReuseLink(cache).sendPayload(createSnapshot(7, 1, 2), ONLY_CLICKS, selectAll(2));
            ReuseLink link = new ReuseLink(cache);
            assertThat(link.sendPayload(createSnapshot(7, 2, 3, 1), ONLY_CLICKS, NONE).stream())
                    .containsExactly(1);
            assertThat(link.sendPayload(createSnapshot(8, 1, 2), ONLY_CLICKS, NONE).stream())
                    .containsExactly(0, 1);
            assertThat(link.sendPayload(createSnapshot(7, 1, 2), ONLY_LIKES, NONE).stream())
                    .containsExactly(0, 1);
            assertThat(link.sendPayload(createSnapshot(7, 2, 1, 2), ONLY_CLICKS, NONE).stream())
                    .isEmpty();
        }
    }

    @Test
    void keysWithEqualHashesAreDistinct() {
        long first = 1_094_673;
        long second = 1_539_453;
        assertThat(RowQuery.hashKey(first, 7)).isEqualTo(RowQuery.hashKey(second, 7));
        try (TrimmedRowCache cache = new TrimmedRowCache(1 << 20)) {
            ReuseLink link = new ReuseLink(cache);
            assertThat(link.sendPayload(createSnapshot(7, first, second), ALL, selectAll(1)).stream())
                    .containsExactly(1);
            link.sendPayload(createSnapshot(7, second), ALL, selectAll(1));
            assertThat(link.sendPayload(createSnapshot(7, first, second), ALL, NONE).stream())
                    .isEmpty();
        }
    }

    @Test
    void popularRowsSurviveAScanAndMemoryStaysBounded() {
        try (TrimmedRowCache cache = new TrimmedRowCache(256 << 10)) {
            assertThat(cache.getStatistics().committedBytes()).isZero();
            ReuseLink link = new ReuseLink(cache);
            FeatureSnapshot popular = createSnapshot(1, LongStream.range(0, 50).toArray());
            link.sendPayload(popular, ALL, selectAll(50));
            assertThat(cache.getStatistics().committedBytes()).isLessThan(64 << 10);
            for (long first = 100; first < 5_000; first += 50) {
                link.sendPayload(
                        createSnapshot(1, LongStream.range(first, first + 50).toArray()), ALL, selectAll(50));
                assertThat(link.sendPayload(popular, ALL, NONE).stream()).isEmpty();
            }
            assertThat(link.sendPayload(createSnapshot(1, 100), ALL, NONE).stream())
                    .containsExactly(0);
            assertThat(cache.getStatistics().committedBytes()).isEqualTo(256 << 10);
        }
    }

    @Test
    void smallRowsThatFillTheIndexCommitNoFurtherMemory() {
        try (TrimmedRowCache cache = new TrimmedRowCache(256 << 10)) {
            ReuseLink link = new ReuseLink(cache);
            for (long first = 0; first < 10_000; first += 100) {
                FeatureSnapshot snapshot =
                        createSnapshot(1, LongStream.range(first, first + 100).toArray());
                link.sendPayload(snapshot, ONLY_CLICKS, selectAll(100));
            }
            FeatureSnapshot latest =
                    createSnapshot(1, LongStream.range(9_000, 10_000).toArray());
            assertThat(link.sendPayload(latest, ONLY_CLICKS, NONE).stream()).isEmpty();
            assertThat(cache.getStatistics().revolutionCount()).isGreaterThan(5);
            assertThat(cache.getStatistics().committedBytes()).isLessThan(128 << 10);
        }
    }

    @Test
    void rowStaysCachedForOneRevolutionAfterItsLastUse() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Long, Double> lastUses = new HashMap<>();
        try (TrimmedRowCache cache = new TrimmedRowCache(64 << 10)) {
            ReuseLink link = new ReuseLink(cache);
            for (int request = 0; request < 5_000; request++) {
                long id = random.nextLong(600);
                double position = cache.getStatistics().revolutionCount();
                if (!link.sendPayload(createSnapshot(1, id), ALL, NONE).isEmpty()) {
                    assertThat(position)
                            .isGreaterThanOrEqualTo(
                                    lastUses.getOrDefault(id, -1.0) + TrimmedRowCache.RETENTION_REVOLUTIONS);
                    link.sendPayload(createSnapshot(1, id), ALL, selectAll(1));
                }
                lastUses.put(id, position);
            }
            assertThat(cache.getStatistics().revolutionCount()).isGreaterThan(5);
        }
    }

    @Test
    void threadsShareACacheThroughEvictionsRevisionsAndSignatureChanges() throws Exception {
        try (TrimmedRowCache cache = new TrimmedRowCache(128 << 10);
                ExecutorService executor = Executors.newFixedThreadPool(4)) {
            List<Callable<Integer>> tasks = LongStream.range(0, 4)
                    .<Callable<Integer>>mapToObj(seed -> () -> sendTraffic(cache, seed))
                    .toList();
            for (Future<Integer> task : executor.invokeAll(tasks)) {
                task.get(); // Propagates the assertions of sendPayload.
            }
            assertThat(cache.getStatistics().revolutionCount()).isGreaterThan(5);
        }
    }

    @Test
    void secondAttemptsSucceedDespiteEviction() {
        try (TrimmedRowCache cache = new TrimmedRowCache(128 << 10)) {
            assertThat(sendTraffic(cache, 1)).isZero();
            assertThat(cache.getStatistics().revolutionCount()).isGreaterThan(5);
        }
    }

    @Test
    void rowsThatDoNotFitTheCacheAreStillScoredInline() {
        Map<String, FeatureValue> values = new RandomValues(1, 0).generateValues(LAYOUT.getFeatures());
        values.put("tags", FeatureValue.ofLongs(TAGS, new long[5_000]));
        FeatureSnapshot snapshot = createSnapshot(1, LongStream.range(0, 500).toArray());
        snapshot.candidates().rows()[499] = Row.of(1, List.of(PackedGroup.of(LAYOUT, values)));
        try (TrimmedRowCache cache = new TrimmedRowCache(TrimmedRowCache.MIN_CAPACITY)) {
            ReuseLink link = new ReuseLink(cache);
            assertThat(link.sendPayload(snapshot, ALL, selectAll(500)).stream()).isEmpty();
            assertThat(link.sendPayload(snapshot, ALL, NONE).stream())
                    .contains(0, 499)
                    .doesNotContain(498);
        }
    }

    @Test
    void coldStartRowsAreAlwaysInlineAndNeverCached() {
        ColdStartRow row =
                new ColdStartRow(LAYOUT.getGroup(), new RandomValues(1, 0).generateValues(LAYOUT.getFeatures()));
        FeatureSnapshot snapshot = new FeatureSnapshot(
                FetchedRows.of(0, null),
                FetchedRows.of(new long[] {1, 2}, new Row[] {null, Row.of(5, List.of())}),
                InlineFeatures.NONE,
                ColdStartRows.of(CATALOG.withColdStartRows(List.of(row))));
        try (TrimmedRowCache cache = new TrimmedRowCache(1 << 20)) {
            assertThat(new ReuseLink(cache).sendPayload(snapshot, ALL, NONE).stream())
                    .isEmpty();
            assertThat(cache.getStatistics().rowCount()).isZero();
        }
    }

    @Test
    void overrideMakesOnlyItsReadersIneligible() {
        FeatureSnapshot stored = createSnapshot(1, 1);
        InlineFeatures inline = new InlineFeatures.Builder(1)
                .addValues(CLICKS, List.of(FeatureValue.ofLongs(CLICKS, 3)))
                .build();
        FeatureSnapshot snapshot = new FeatureSnapshot(stored.user(), stored.candidates(), inline, ColdStartRows.NONE);
        try (TrimmedRowCache cache = new TrimmedRowCache(1 << 20)) {
            ReuseLink link = new ReuseLink(cache);
            ReusePayload payload = link.preparePayload(snapshot, ONLY_LIKES);
            assertThat(link.preparePayload(snapshot, ALL)).isNull();
            assertThat(payload.getInlineSize(NONE)).isEqualTo(1);
            payload.release();
            assertThatThrownBy(() -> payload.getInlineSize(NONE)).isInstanceOf(IllegalStateException.class);
        }
    }

    /** Returns how many second attempts failed. */
    private static int sendTraffic(TrimmedRowCache cache, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ReuseLink link = new ReuseLink(cache);
        int failureCount = 0;
        for (int request = 0; request < 900; request++) {
            Signature signature = List.of(ALL, ONLY_CLICKS, ONLY_LIKES).get(request / 100 % 3);
            long[] ids = random.doubles(random.nextInt(1, 40))
                    .mapToLong(exponent -> (long) Math.pow(50_000, exponent))
                    .toArray();
            FeatureSnapshot snapshot = createSnapshot(random.nextInt(1, 3), ids);
            BitSet missingRows = link.sendPayload(snapshot, signature, NONE);
            failureCount += link.sendPayload(snapshot, signature, missingRows).isEmpty() ? 0 : 1;
        }
        return failureCount;
    }

    private static FeatureSnapshot createSnapshot(long revision, long... ids) {
        Row[] rows = Arrays.stream(ids)
                .mapToObj(id -> new RandomValues(id * 1_000 + revision, 0.5).generateValues(LAYOUT.getFeatures()))
                .map(values -> Row.of(revision, List.of(PackedGroup.of(LAYOUT, values))))
                .toArray(Row[]::new);
        return new FeatureSnapshot(
                FetchedRows.of(0, null), FetchedRows.of(ids, rows), InlineFeatures.NONE, ColdStartRows.NONE);
    }
}
