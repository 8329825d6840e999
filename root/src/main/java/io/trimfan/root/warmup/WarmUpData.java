package io.trimfan.root.warmup;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.RowShape;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.stream.IndexListener;
import io.trimfan.transport.StreamPosition;
import io.trimfan.transport.TablePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A small catalog with every kind of feature, and random rows, signatures and queries over it. */
final class WarmUpData {
    /** That of a leaf which lacks the index's second batch. */
    static final TablePosition LAGGING_POSITION = new TablePosition(createPosition(1), 0, 1);

    private static final int ROW_COUNT = 256;
    private static final int ENTITY_COUNT = 20_000;
    private static final int ABSENT_ID_INTERVAL = 500;
    private static final int INLINE_ID_INTERVAL = 100;

    private static final int SECOND_BATCH_ID_INTERVAL = 7;

    private final SplittableRandom random = new SplittableRandom(1);
    private final RandomValues values = new RandomValues(1, 0.9);
    private final Catalog catalog = createCatalog();
    private final List<Row> userRows = generateRows(Scope.USER);
    private final List<Row> candidateRows = generateRows(Scope.CANDIDATE);

    Catalog getCatalog() {
        return catalog;
    }

    @Nullable
    Row[] findRows(Scope scope, long[] ids) {
        List<Row> source = scope == Scope.USER ? userRows : candidateRows;
        @Nullable Row[] rows = new Row[ids.length];
        for (int index = 0; index < ids.length; index++) {
            rows[index] = ids[index] % ABSENT_ID_INTERVAL == 0 ? null : source.get((int) (ids[index] % ROW_COUNT));
        }
        return rows;
    }

    /** Makes nearly all candidates resident, so that frames also have inline rows. Call it on the thread of {@code index}. */
    void fillIndex(IndexListener index) {
        long[] ids = LongStream.range(0, ENTITY_COUNT)
                .filter(id -> id % INLINE_ID_INTERVAL != 0)
                .toArray();
        index.onOrdinalCount(ENTITY_COUNT);
        index.onEntries(createBlock(ids), 1);
        index.onEntries(
                createBlock(Arrays.stream(ids)
                        .filter(id -> id % SECOND_BATCH_ID_INTERVAL == 0)
                        .toArray()),
                2);
        // The synthetic rows never change, so the proof may outlast the warm-up.
        index.onBatchEnd(new long[] {System.nanoTime() + Duration.ofHours(1).toNanos()}, createPosition(2));
    }

    private IndexBlock createBlock(long[] ids) {
        RowShape[] shapes = new RowShape[ids.length];
        Arrays.fill(shapes, new RowShape(candidateRows.getFirst().getLayouts()));
        return new IndexBlock(
                Arrays.stream(ids).mapToInt(Math::toIntExact).toArray(),
                ids,
                Arrays.stream(ids).map(id -> id % ROW_COUNT + 1).toArray(),
                shapes,
                new int[ids.length],
                Arrays.stream(ids).map(_ -> IndexBlock.NEVER).toArray());
    }

    private static StreamPosition createPosition(int lastBatch) {
        return new StreamPosition(Map.of(1L, lastBatch));
    }

    Signature generateSignature() {
        return Signature.of(catalog.getFeatures().stream()
                .filter(_ -> random.nextInt(3) == 0)
                .toList());
    }

    ScoreQuery generateQuery() {
        return generateQuery(Duration.ofSeconds(10));
    }

    ScoreQuery generateQuery(Duration timeout) {
        int candidateCount = random.nextInt(1, random.nextInt(4) == 0 ? 1000 : 100);
        long[] candidateIds = random.doubles(candidateCount)
                .mapToLong(exponent -> (long) Math.pow(ENTITY_COUNT, exponent))
                .toArray();
        InlineFeatures.Builder inline = new InlineFeatures.Builder(candidateCount);
        for (Feature feature : catalog.getFeatures()) {
            if (!feature.scope().isStored()) {
                inline.addValues(
                        feature,
                        Stream.generate(() -> values.generateValue(feature))
                                .limit(inline.getRowCount(feature))
                                .toList());
            }
        }
        return new ScoreQuery(
                random.nextInt(ENTITY_COUNT),
                candidateIds,
                inline.build(),
                timeout,
                List.of(),
                List.of(),
                // A quarter of the requests are ranked.
                candidateCount % 4 == 0 ? List.of(RootWarmUp.NAME) : List.of(),
                candidateCount % 8 == 1);
    }

    private List<Row> generateRows(Scope scope) {
        GroupLayout layout = GroupLayout.of(catalog.getGroups(scope).getFirst());
        return IntStream.rangeClosed(1, ROW_COUNT)
                .mapToObj(revision ->
                        Row.of(revision, List.of(PackedGroup.of(layout, values.generateValues(layout.getFeatures())))))
                .toList();
    }

    private static Catalog createCatalog() {
        List<Feature> features = new ArrayList<>();
        for (Scope scope : Scope.values()) {
            for (ValueType type : ValueType.values()) {
                for (int index = 0; index < (scope.isStored() ? 36 : 1); index++) {
                    Feature feature = Feature.of("f" + features.size(), scope, type);
                    if ((index == 2 || index == 3) && !feature.isString()) {
                        feature = type == ValueType.INT64 ? feature.asList() : feature.withDimension(40);
                    }
                    features.add(index % 2 == 0 ? feature : feature.asNullable());
                }
            }
        }
        return Catalog.of(features);
    }
}
