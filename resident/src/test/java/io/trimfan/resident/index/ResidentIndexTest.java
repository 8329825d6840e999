package io.trimfan.resident.index;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowShape;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ResidentIndexTest {
    /** The clock overflows during each test. */
    private static final long START_NANOS = Long.MAX_VALUE - SECONDS.toNanos(3);

    private static final Feature LIKES = Feature.of("likes", Scope.CANDIDATE, ValueType.INT32);
    private static final GroupLayout LAYOUT =
            GroupLayout.of(new FeatureGroup(Scope.CANDIDATE, Feature.DEFAULT_GROUP, List.of(LIKES)));
    private static final RowShape SHAPE = new RowShape(List.of(LAYOUT));
    private static final List<Signature> SIGNATURES = List.of(Signature.of(List.of(LIKES)));

    private ResidentIndex index = createIndex(100);

    @Property(seed = "1", tries = 30)
    void indexEqualsAMapUnderAnyReuseOfOrdinals(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int maxOrdinalCount = random.nextInt(1, 300);
        index = createIndex(maxOrdinalCount);
        index.applyProofs(new long[] {START_NANOS});
        long[] ids = LongStream.range(-100, 100)
                .map(id -> id << (random.nextInt(2) * 32))
                .distinct()
                .toArray();
        Map<Long, Integer> ordinalById = new HashMap<>();
        Map<Long, Long> revisionById = new HashMap<>();
        for (int step = 1; step <= 1_500; step++) {
            int ordinal = random.nextInt(Math.min(step, 320));
            assertThat(index.reserveOrdinals(ordinal + 1)).isEqualTo(ordinal < maxOrdinalCount);
            long id = ids[random.nextInt(ids.length)];
            boolean isCurrent = random.nextInt(5) > 0;
            putRow(ordinal, id, step, isCurrent ? SHAPE : null, IndexBlock.NEVER);
            ordinalById.values().remove(ordinal);
            if (isCurrent) {
                ordinalById.compute(id, (_, _) -> ordinal < maxOrdinalCount ? ordinal : null);
                revisionById.put(id, (long) step);
            }
            if (step % 20 == 0) {
                ResidentRows rows = index.lookUpRows(ids, SIGNATURES, START_NANOS);
                FetchedRows candidates = rows.addOtherRows(FetchedRows.ofFailure(rows.listOtherIds()));
                for (int position = 0; position < ids.length; position++) {
                    boolean isResident = ordinalById.containsKey(ids[position]);
                    assertThat(rows.getOrdinal(position))
                            .isEqualTo(ordinalById.getOrDefault(ids[position], ResidentFormat.INLINE));
                    assertThat(candidates.getRevision(position))
                            .isEqualTo(isResident ? revisionById.get(ids[position]) : 0);
                    assertThat(candidates.failedIndexes().get(position)).isNotEqualTo(isResident);
                }
                assertThat(index.getRowCount()).isEqualTo(ordinalById.size());
            }
        }
    }

    /** With this many rows, dozens of lookups first find another ID that has the same tag. */
    @Test
    void idsWithEqualTagsAreDistinguished() {
        int rowCount = 390_000;
        index = createIndex(rowCount);
        index.reserveOrdinals(rowCount);
        IntStream.range(0, rowCount).forEach(ordinal -> putRow(ordinal, ordinal, 1, SHAPE, IndexBlock.NEVER));
        index.applyProofs(new long[] {START_NANOS});

        for (int firstId = 0; firstId < 2 * rowCount; firstId += 1_000) {
            long[] ids = LongStream.range(firstId, firstId + 1_000).toArray();
            ResidentRows rows = index.lookUpRows(ids, SIGNATURES, START_NANOS);

            assertThat(IntStream.range(0, ids.length).map(rows::getOrdinal).toArray())
                    .isEqualTo(LongStream.of(ids)
                            .mapToInt(id -> id < rowCount ? (int) id : ResidentFormat.INLINE)
                            .toArray());
        }
    }

    @Test
    void rowIsUsedOnlyWhileItsShardHasARecentProof() {
        long[] ids = IntStream.range(0, 2)
                .mapToLong(ResidentIndexTest::findIdOfShard)
                .toArray();
        index.reserveOrdinals(2);
        putRow(0, ids[0], 1, SHAPE, IndexBlock.NEVER);
        putRow(1, ids[1], 1, SHAPE, IndexBlock.NEVER);
        assertThat(listResidentIds(0, ids)).isEmpty();

        index.applyProofs(new long[] {toNanos(0), toNanos(5_000)});

        assertThat(listResidentIds(28_999, ids)).containsExactly(ids[0], ids[1]);
        assertThat(listResidentIds(29_000, ids)).containsExactly(ids[1]);
        assertThat(listResidentIds(34_000, ids)).isEmpty();
    }

    @Test
    void ownWriteWithholdsEveryRevisionUntilAProofCoversIt() {
        index.reserveOrdinals(3);
        putRow(0, 7, 1, SHAPE, IndexBlock.NEVER);
        index.applyProofs(new long[] {toNanos(0)});

        index.recordWrites(new long[] {7, 8}, toNanos(4_000));
        assertThat(listResidentIds(4_000, 7, 8)).isEmpty();

        // Other writers' earlier revisions are still on their way.
        putRow(1, 7, 2, SHAPE, IndexBlock.NEVER);
        putRow(2, 8, 3, SHAPE, IndexBlock.NEVER);
        index.applyProofs(new long[] {toNanos(3_999)});
        assertThat(listResidentIds(4_500, 7, 8)).isEmpty();

        index.recordWrites(new long[] {8}, toNanos(4_600));
        index.applyProofs(new long[] {toNanos(4_000)});
        assertThat(listResidentIds(5_000, 7, 8)).containsExactly(7L);
    }

    @Test
    void ownWriteIsWithheldAgainWhenAFailoverReturnsToAnEarlierState() {
        index.reserveOrdinals(2);
        putRow(0, 7, 1, SHAPE, IndexBlock.NEVER);
        putRow(1, 8, 1, SHAPE, IndexBlock.NEVER);
        index.recordWrites(new long[] {7}, toNanos(1_000));
        index.applyProofs(new long[] {toNanos(2_000)});
        assertThat(listResidentIds(2_500, 7, 8)).containsExactly(7L, 8L);

        index.applyProofs(new long[] {toNanos(999)});
        assertThat(listResidentIds(2_500, 7, 8)).containsExactly(8L);

        // The write is forgotten, so no row can be told from it.
        index.applyProofs(new long[] {toNanos(7_000)});
        index.applyProofs(new long[] {toNanos(999)});
        assertThat(listResidentIds(7_500, 7, 8)).isEmpty();
    }

    @Test
    void forgottenWriteIsCoveredByAnyUsableProof() {
        index.reserveOrdinals(1);
        putRow(0, 7, 1, SHAPE, IndexBlock.NEVER);
        index.recordWrites(new long[] {7}, toNanos(1_000));
        index.recordWrites(new long[] {8}, toNanos(30_001));

        index.applyProofs(new long[] {toNanos(999)});
        assertThat(listResidentIds(30_001, 7)).isEmpty();
        index.applyProofs(new long[] {toNanos(30_000)});
        assertThat(listResidentIds(30_001, 7)).containsExactly(7L);
    }

    @Test
    void rowIsNotUsedFromItsExpiryOn() {
        index.reserveOrdinals(2);
        putRow(0, 7, 1, SHAPE, toNanos(10_000));
        putRow(1, 8, 1, SHAPE, toNanos(-10_000));
        index.applyProofs(new long[] {toNanos(0)});

        assertThat(listResidentIds(0, 7, 8)).containsExactly(7L);
        assertThat(listResidentIds(9_800, 7, 8)).containsExactly(7L);
        assertThat(listResidentIds(10_000, 7, 8)).isEmpty();
    }

    @Test
    void rowThatLacksOrMayOmitAFeatureIsFetched() {
        index.reserveOrdinals(3);
        putRow(0, 7, 1, SHAPE, IndexBlock.NEVER);
        putRow(1, 8, 1, new RowShape(List.of(LAYOUT.omitFeatures(BitSet.valueOf(new long[] {1})))), IndexBlock.NEVER);
        putRow(2, 9, 1, new RowShape(List.of()), IndexBlock.NEVER);
        index.applyProofs(new long[] {toNanos(0)});
        long[] ids = {7, 8, 9};

        assertThat(index.lookUpRows(ids, SIGNATURES, START_NANOS).listOtherIds())
                .containsExactly(8, 9);
        ResidentRows unchecked = index.lookUpRows(ids, List.of(), START_NANOS);
        assertThat(unchecked.listOtherIds()).isEmpty();
        assertThat(unchecked.coversSignature(SIGNATURES.getFirst())).isFalse();
        assertThat(index.lookUpRows(new long[] {7}, List.of(), START_NANOS).coversSignature(SIGNATURES.getFirst()))
                .isTrue();
    }

    @Test
    void fetchedRowIsResidentOnlyInTheIndexedRevision() {
        index.reserveOrdinals(4);
        IntStream.range(0, 4).forEach(ordinal -> putRow(ordinal, ordinal, 1, SHAPE, IndexBlock.NEVER));
        index.applyProofs(new long[] {toNanos(0)});
        long[] ids = {0, 1, 2, 3};
        ResidentRows indexed = index.lookUpRows(ids, SIGNATURES, START_NANOS);
        // The same revision, a newer one, a deleted row and a failed fetch.
        Row[] rows = {Row.of(1, List.of()), Row.of(2, List.of()), null, null};

        FetchedRows candidates = indexed.replaceFailedRows(new FetchedRows(ids, rows, BitSet.valueOf(new long[] {8})));

        assertThat(indexed.retainRevisions(candidates).listOtherIds()).containsExactly(1, 2);
        assertThat(candidates.failedIndexes().isEmpty()).isTrue();
        assertThat(candidates.findRowsWithoutValues().stream()).containsExactly(3);
        assertThat(candidates.byteSizes()[3]).isCloseTo(1_400, withinPercentage(1));
    }

    private static ResidentIndex createIndex(int maxOrdinalCount) {
        return new ResidentIndex(maxOrdinalCount, START_NANOS);
    }

    private static long toNanos(long millis) {
        return START_NANOS + MILLISECONDS.toNanos(millis);
    }

    private static long findIdOfShard(int shard) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> new EntityKey(Scope.CANDIDATE, id).computeShard(2) == shard)
                .findFirst()
                .orElseThrow();
    }

    private void putRow(int ordinal, long id, long revision, RowShape shape, long expiryNanos) {
        index.applyBlock(new IndexBlock(
                new int[] {ordinal},
                new long[] {id},
                new long[] {revision},
                new RowShape[] {shape},
                new int[] {1_400},
                new long[] {expiryNanos}));
    }

    private List<Long> listResidentIds(long millis, long... ids) {
        ResidentRows rows = index.lookUpRows(ids, SIGNATURES, toNanos(millis));
        return IntStream.range(0, ids.length)
                .filter(position -> rows.getResidentCount() > 0 && rows.getOrdinal(position) != ResidentFormat.INLINE)
                .mapToObj(position -> ids[position])
                .toList();
    }
}
