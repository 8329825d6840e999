package io.trimfan.microbench.format;

import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.RowPacker;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Snapshots whose rows are drawn uniformly from far more memory than the CPU caches hold. */
final class RequestPool {
    static final int SNAPSHOT_COUNT = 1_024;

    private static final int USER_COUNT = 1_024;
    private static final int CANDIDATE_COUNT = 400_000;
    private static final int DISTINCT_CONTENT_COUNT = 16_384;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Dataset dataset;
    private final List<Signature> signatures;
    private final List<FeatureSnapshot> snapshots;
    private int nextIndex;

    RequestPool(DataShape shape, int candidateCount) {
        dataset = shape.createDataset();
        signatures = createSignatures(dataset);
        Row[] users = generateRows(Scope.USER, USER_COUNT);
        Row[] candidates = generateRows(Scope.CANDIDATE, CANDIDATE_COUNT);
        InlineFeatures inline = generateInline(candidateCount);
        snapshots = Stream.generate(() -> new FeatureSnapshot(
                        drawRows(users, 1), drawRows(candidates, candidateCount), inline, ColdStartRows.NONE))
                .limit(SNAPSHOT_COUNT)
                .toList();
    }

    static List<Signature> createSignatures(Dataset dataset) {
        ModelGenerator models = new ModelGenerator(dataset);
        return IntStream.range(0, dataset.getWorkload().models().size())
                .mapToObj(index ->
                        models.getModel(index, ModelGenerator.INITIAL_VERSION).getFeatures())
                .map(features -> GeneratedFeature.toCatalog(features).getUnionSignature())
                .toList();
    }

    Catalog createCatalog() {
        return GeneratedFeature.toCatalog(dataset.getFeatures());
    }

    List<Signature> getSignatures() {
        return signatures;
    }

    FeatureSnapshot getNextSnapshot() {
        nextIndex = (nextIndex + 1) % SNAPSHOT_COUNT;
        return snapshots.get(nextIndex);
    }

    private Row[] generateRows(Scope scope, int count) {
        RowPacker packer = new RowPacker(dataset.getFeatures(scope));
        List<PackedGroup> contents = random.longs(Math.min(count, DISTINCT_CONTENT_COUNT))
                .mapToObj(packer::packRow)
                .toList();
        return IntStream.range(0, count)
                .mapToObj(index ->
                        Row.of(random.nextLong(1, Long.MAX_VALUE), List.of(contents.get(index % contents.size()))))
                .toArray(Row[]::new);
    }

    private FetchedRows drawRows(Row[] rows, int count) {
        long[] ids = random.longs(count, 0, rows.length).toArray();
        return FetchedRows.of(
                ids, Arrays.stream(ids).mapToObj(id -> rows[(int) id]).toArray(Row[]::new));
    }

    private InlineFeatures generateInline(int candidateCount) {
        InlineFeatures.Builder builder = new InlineFeatures.Builder(candidateCount);
        RandomValues values = new RandomValues(1, 0);
        for (Feature feature : GeneratedFeature.toCatalog(dataset.getFeatures()).getFeatures()) {
            if (!feature.scope().isStored()) {
                builder.addValues(
                        feature,
                        Stream.generate(() -> values.generateValue(feature))
                                .limit(builder.getRowCount(feature))
                                .toList());
            }
        }
        return builder.build();
    }
}
