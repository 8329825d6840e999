package io.trimfan.reuse;

import static io.trimfan.reuse.ReuseLink.selectAll;
import static io.trimfan.reuse.SampleRows.SIGNATURE;
import static io.trimfan.reuse.SampleRows.createRange;
import static io.trimfan.reuse.SampleRows.createSnapshot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.reuse.leaf.ReuseDecoder;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.warmup.ReuseWarmUp;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Every assembled payload is also compared with the plain one, by {@link ReuseLink}. */
class TrimmedRowCacheTest {
    private static final BitSet NO_ROWS = new BitSet();

    @AutoClose
    private final TrimmedRowCache cache = new TrimmedRowCache(64 << 10, 1);

    private final ReuseLink link = new ReuseLink(cache);

    @Test
    void rowIsFoundOnlyUnderItsSignatureAndRevision() {
        link.sendRows(createSnapshot(1, 7, 8), SIGNATURE, selectAll(2));

        assertThat(findMissingRows(createSnapshot(1, 8, 9, 7), SIGNATURE)).containsExactly(1);
        assertThat(findMissingRows(createSnapshot(2, 7), SIGNATURE)).containsExactly(0);
        assertThat(findMissingRows(createSnapshot(1, 7), Signature.of(List.of(SampleRows.COUNT))))
                .containsExactly(0);
    }

    @Test
    void collisionOfHashesCostsAResendAndNeverGivesTheOtherRow() {
        FeatureSnapshot first = createSnapshot(1, 7);
        FeatureSnapshot colliding = createSnapshot(1 + ReuseFormat.KEY_MULTIPLIER, 6);
        assertThat(ReuseFormat.hashKey(7, 1)).isEqualTo(ReuseFormat.hashKey(6, 1 + ReuseFormat.KEY_MULTIPLIER));
        link.sendRows(first, SIGNATURE, selectAll(1));

        assertThat(findMissingRows(colliding, SIGNATURE)).containsExactly(0);

        link.sendRows(colliding, SIGNATURE, selectAll(1));
        assertThat(findMissingRows(colliding, SIGNATURE)).isEmpty();
        assertThat(findMissingRows(first, SIGNATURE)).containsExactly(0);
    }

    @Test
    void rowsInUseOutlastAStreamOfOthers() {
        FeatureSnapshot popular = createRange(0, 10);
        link.sendRows(popular, SIGNATURE, selectAll(10));
        for (int id = 10; id < 10_000; id += 50) {
            link.sendRows(createRange(id, id + 50), SIGNATURE, selectAll(50));
            assertThat(findMissingRows(popular, SIGNATURE)).isEmpty();
        }

        assertThat(findMissingRows(createRange(10, 60), SIGNATURE)).hasSize(50);
        assertThat(cache.getCommittedSize()).isLessThan(64 << 10);
    }

    @Test
    void payloadLargerThanTheCacheIsAssembled() {
        assertThat(link.sendRows(createRange(0, 5_000), SIGNATURE, selectAll(5_000)).missingRows().stream())
                .isEmpty();
    }

    @Test
    void rowLargerThanAQuarterOfTheCacheIsScoredButNotStored() {
        FeatureSnapshot snapshot = createSnapshot(new long[] {1}, new Row[] {createLongRow(4_000)});

        assertThat(link.sendRows(snapshot, SIGNATURE, selectAll(1)).report().storedAllRows())
                .isFalse();
        assertThat(findMissingRows(snapshot, SIGNATURE)).containsExactly(0);
    }

    @Test
    void smallPayloadCannotStandForOneAboveTheSizeLimit() {
        try (TrimmedRowCache largeCache = new TrimmedRowCache(4 << 20, 1)) {
            ReuseLink largeLink = new ReuseLink(largeCache);
            Row row = createLongRow(60_000);
            largeLink.sendRows(createSnapshot(new long[1], new Row[] {row}), SIGNATURE, selectAll(1));
            FeatureSnapshot repeated = createSnapshot(
                    new long[1_000], Collections.nCopies(1_000, row).toArray(Row[]::new));
            MemorySegment payload = MemorySegment.ofArray(
                    ReuseLink.writePayload(largeLink.preparePayload(repeated, SIGNATURE), NO_ROWS, 0));

            assertThatThrownBy(() -> largeLink.decoder.decodePayload(SIGNATURE, payload, 1_000, ReuseLink::loadTiles))
                    .isInstanceOf(TrimfanException.class)
                    .hasMessageContaining("above the limit");
        }
    }

    @Test
    void threadsThatEvictEachOthersRowsAssembleTheRightPayloads() {
        long assembledCount = IntStream.range(0, 4)
                .parallel()
                .mapToLong(seed -> {
                    ReuseLink threadLink = new ReuseLink(cache);
                    SplittableRandom random = new SplittableRandom(seed);
                    return Stream.generate(() -> createSnapshot(
                                    random.nextInt(1, 3),
                                    random.longs(20, 0, 400).toArray()))
                            .limit(1_000)
                            .filter(snapshot -> threadLink
                                    .sendUnknownRows(snapshot, SIGNATURE)
                                    .applyAnswer()
                                    .missingRows()
                                    .isEmpty())
                            .count();
                })
                .sum();

        assertThat(assembledCount).isGreaterThan(1_000);
    }

    @Test
    void rowsStayInPlaceWhileTheyAreScored() {
        FeatureSnapshot scored = createRange(0, 50);
        link.sendRows(scored, SIGNATURE, selectAll(50));
        MemorySegment payload =
                MemorySegment.ofArray(ReuseLink.writePayload(link.preparePayload(scored, SIGNATURE), NO_ROWS, 0));
        ReuseLink otherLink = new ReuseLink(cache);
        FeatureSnapshot others = createRange(50, 5_000);

        ReuseDecoder.Result result = link.decoder.decodePayload(SIGNATURE, payload, 50, batch -> {
            byte[] expected = TileReader.rebuildPayload(batch, Long.SIZE);
            assertThat(otherLink
                            .sendRows(others, SIGNATURE, selectAll(4_950))
                            .report()
                            .storedAllRows())
                    .isFalse();
            assertThat(TileReader.rebuildPayload(batch, Long.SIZE)).isEqualTo(expected);
            return new float[0];
        });

        assertThat(result).isInstanceOf(ReuseDecoder.Scored.class);
        otherLink.sendRows(others, SIGNATURE, selectAll(4_950));
        assertThat(findMissingRows(scored, SIGNATURE)).hasSize(50);
    }

    @Test
    void insertionsContinueWhileEveryFramePinsTheSameRow() {
        FeatureSnapshot popular = createRange(0, 1);
        link.sendRows(popular, SIGNATURE, selectAll(1));
        MemorySegment payload =
                MemorySegment.ofArray(ReuseLink.writePayload(link.preparePayload(popular, SIGNATURE), NO_ROWS, 0));
        ReuseLink otherLink = new ReuseLink(cache);

        for (int id = 1; id < 3_000; id += 3) {
            FeatureSnapshot others = createRange(id, id + 3);
            ReuseDecoder.Result result = link.decoder.decodePayload(SIGNATURE, payload, 1, batch -> {
                byte[] expected = TileReader.rebuildPayload(batch, Long.SIZE);
                assertThat(otherLink
                                .sendRows(others, SIGNATURE, selectAll(3))
                                .report()
                                .storedAllRows())
                        .isTrue();
                assertThat(TileReader.rebuildPayload(batch, Long.SIZE)).isEqualTo(expected);
                return new float[0];
            });
            assertThat(result).isInstanceOf(ReuseDecoder.Scored.class);
        }
    }

    @Test
    void pinnedRowsSurviveInsertionsAtEveryPositionOfTheRing() {
        SplittableRandom random = new SplittableRandom(1);
        ReuseLink otherLink = new ReuseLink(cache);
        int scoredCount = 0;
        for (int frame = 0; frame < 400; frame++) {
            FeatureSnapshot scored = createSnapshot(1, random.longs(5, 0, 40).toArray());
            FeatureSnapshot others =
                    createSnapshot(1, random.longs(random.nextInt(1, 700)).toArray());
            link.sendRows(scored, SIGNATURE, selectAll(5));
            MemorySegment payload =
                    MemorySegment.ofArray(ReuseLink.writePayload(link.preparePayload(scored, SIGNATURE), NO_ROWS, 0));

            ReuseDecoder.Result result = link.decoder.decodePayload(SIGNATURE, payload, 5, batch -> {
                byte[] expected = TileReader.rebuildPayload(batch, Long.SIZE);
                otherLink.sendRows(others, SIGNATURE, selectAll(700));
                assertThat(TileReader.rebuildPayload(batch, Long.SIZE)).isEqualTo(expected);
                return new float[0];
            });
            scoredCount += result instanceof ReuseDecoder.Scored ? 1 : 0;
        }

        assertThat(scoredCount).isGreaterThan(300);
    }

    @Test
    void rowsAreFoundAfterTheIndexHasGrown() {
        try (TrimmedRowCache largeCache = new TrimmedRowCache(64 << 20, 1)) {
            ReuseLink largeLink = new ReuseLink(largeCache);
            FeatureSnapshot snapshot = createRange(0, 20_000);
            largeCache.commitMemory(Long.MAX_VALUE);
            largeLink.sendRows(snapshot, SIGNATURE, selectAll(20_000));

            assertThat(largeLink.sendRows(snapshot, SIGNATURE, NO_ROWS).missingRows().stream())
                    .isEmpty();
        }
    }

    @Test
    void repairsSucceedDespiteEvictionsAndSignatureChanges() {
        List<Signature> signatures =
                List.of(SIGNATURE, Signature.of(List.of(SampleRows.COUNT)), Signature.of(List.of(SampleRows.TAGS)));
        SplittableRandom random = new SplittableRandom(1);
        for (int request = 0; request < 900; request++) {
            Signature signature = signatures.get(request / 100 % 3);
            long[] ids = random.doubles(random.nextInt(1, 40))
                    .mapToLong(exponent -> (long) Math.pow(50_000, exponent))
                    .toArray();
            FeatureSnapshot snapshot = createSnapshot(random.nextInt(1, 3), ids);
            BitSet missingRows = link.sendRows(snapshot, signature, NO_ROWS).missingRows();

            assertThat(link.sendRows(snapshot, signature, missingRows).missingRows().stream())
                    .isEmpty();
        }
    }

    @Test
    void memoryIsCommittedOnlyAsRowsArrive() {
        try (TrimmedRowCache largeCache = new TrimmedRowCache(256 << 20, 1)) {
            new ReuseLink(largeCache).sendRows(createRange(0, 50), SIGNATURE, selectAll(50));

            assertThat(largeCache.getCommittedSize()).isBetween(1L, 64L << 20);
        }
    }

    @Test
    void coldStartRowsAreAlwaysInlineAndNeverCached() {
        ColdStartRow row = new ColdStartRow(
                SampleRows.LAYOUT.getGroup(), new RandomValues(1, 0).generateValues(SIGNATURE.getFeatures()));
        FeatureSnapshot snapshot = new FeatureSnapshot(
                FetchedRows.of(0, null),
                FetchedRows.of(new long[] {1, 2}, new Row[] {null, Row.of(5, List.of())}),
                InlineFeatures.NONE,
                ColdStartRows.of(Catalog.of(SIGNATURE.getFeatures()).withColdStartRows(List.of(row))));
        long startSize = cache.getCommittedSize();

        assertThat(link.preparePayload(snapshot, SIGNATURE).getKeys().getUncacheableRows())
                .isEqualTo(selectAll(2));
        assertThat(findMissingRows(snapshot, SIGNATURE)).isEmpty();
        assertThat(cache.getCommittedSize()).isEqualTo(startSize);
    }

    @Test
    void overrideMakesOnlyItsReadersIneligible() {
        FeatureSnapshot stored = createSnapshot(1, 7);
        InlineFeatures inline = new InlineFeatures.Builder(1)
                .addValues(SampleRows.COUNT, List.of(FeatureValue.ofLongs(SampleRows.COUNT, 3)))
                .build();
        FeatureSnapshot snapshot = new FeatureSnapshot(stored.user(), stored.candidates(), inline, ColdStartRows.NONE);

        assertThat(link.preparePayload(snapshot, Signature.of(List.of(SampleRows.TAGS))))
                .isNotNull();
        assertThat(link.preparePayload(snapshot, SIGNATURE)).isNull();
    }

    @Test
    void closedCacheRefusesPayloads() {
        TrimmedRowCache closed = new TrimmedRowCache(TrimmedRowCache.MIN_CAPACITY, 1);
        closed.close();

        assertThatThrownBy(() -> new ReuseLink(closed).sendRows(createRange(0, 1), SIGNATURE, NO_ROWS))
                .hasMessage("the row cache is closed");
    }

    @Test
    void warmUpRequestsAreHitsMissesAndACollision() {
        List<Class<?>> outcomes = ReuseWarmUp.createRequests(SIGNATURE).stream()
                .<Class<?>>map(request -> link.decoder
                        .decodePayload(SIGNATURE, request.payload(), request.rowCount(), ReuseLink::loadTiles)
                        .getClass())
                .toList();

        assertThat(outcomes)
                .startsWith(ReuseDecoder.Scored.class, ReuseDecoder.MissingRows.class, ReuseDecoder.Scored.class)
                .endsWith(ReuseDecoder.MissingRows.class);
    }

    private List<Integer> findMissingRows(FeatureSnapshot snapshot, Signature signature) {
        return link.sendRows(snapshot, signature, NO_ROWS).missingRows().stream()
                .boxed()
                .toList();
    }

    private static Row createLongRow(int listLength) {
        Map<String, FeatureValue> values = new RandomValues(1, 0).generateValues(SIGNATURE.getFeatures());
        values.put("tags", FeatureValue.ofEncoded(SampleRows.TAGS, listLength, index -> index));
        return Row.of(1, List.of(PackedGroup.of(SampleRows.LAYOUT, values)));
    }
}
