package io.trimfan.microbench.resident;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.Seeds;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.warmup.SampleRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A workload's values. Candidate {@code i} has ordinal {@code i}, its own key, and the values of one of a few thousand rows. */
final class SampleData {
    static final int CONTENT_COUNT = 1 << 13;
    static final int ROW_COUNT = Integer.getInteger("rows", 900);

    private static final int BLOCK_ROW_COUNT = 1 << 11;

    private final Dataset dataset;

    SampleData(Dataset dataset) {
        this.dataset = dataset;
    }

    static long getId(int ordinal) {
        return Seeds.deriveSeed(1, ordinal);
    }

    static long getRevision(int ordinal) {
        return Seeds.deriveSeed(2, ordinal);
    }

    /** Fills a new table, and returns the nanoseconds of its calls. */
    long loadTable(RowTable table, List<GeneratedFeature> features) {
        List<SampleRow> contents = IntStream.range(0, CONTENT_COUNT)
                .mapToObj(index -> new SampleRow(index, 0, 0, generateValues(features, 0, 0, index)))
                .toList();
        List<RowBlock> blocks = Lists.partition(contents, BLOCK_ROW_COUNT).stream()
                .map(rows -> SampleRow.buildBlock(table.getFeatures(), rows))
                .toList();
        int blockCount = Math.ceilDiv(dataset.getWorkload().candidateCount(), BLOCK_ROW_COUNT);
        long startNanos = System.nanoTime();
        table.reserveOrdinals(blockCount * BLOCK_ROW_COUNT);
        for (int index = 0; index < blockCount; index++) {
            RowBlock block = blocks.get(index % blocks.size());
            for (int row = 0; row < BLOCK_ROW_COUNT; row++) {
                int ordinal = index * BLOCK_ROW_COUNT + row;
                block.ordinals()[row] = ordinal;
                block.ids()[row] = getId(ordinal);
                block.revisions()[row] = getRevision(ordinal);
            }
            table.writeRows(block);
        }
        return System.nanoTime() - startNanos;
    }

    /** Returns a request's rows, with the candidate and pair values of {@code features}. */
    List<SampleRow> generateRows(List<GeneratedFeature> features, int[] ordinals) {
        List<GeneratedFeature> perCandidate = features.stream()
                .filter(feature -> feature.getDefinition().scope().isPerCandidate())
                .toList();
        return IntStream.range(0, ordinals.length)
                .mapToObj(row -> new SampleRow(
                        ordinals[row],
                        getId(ordinals[row]),
                        getRevision(ordinals[row]),
                        generateValues(perCandidate, 0, row, ordinals[row] % CONTENT_COUNT)))
                .toList();
    }

    Map<String, FeatureValue> generateUserValues(List<GeneratedFeature> features, int user) {
        return generateValues(
                features.stream()
                        .filter(feature -> !feature.getDefinition().scope().isPerCandidate())
                        .toList(),
                user,
                0,
                0);
    }

    private Map<String, FeatureValue> generateValues(List<GeneratedFeature> features, int user, int row, int content) {
        Map<Scope, Long> seeds = Map.of(
                Scope.USER, dataset.getRowSeed(Scope.USER, user, 0),
                Scope.CONTEXT, dataset.getRowSeed(Scope.CONTEXT, user, 0),
                Scope.CANDIDATE, dataset.getRowSeed(Scope.CANDIDATE, content, 0),
                Scope.PAIR, dataset.getRowSeed(Scope.PAIR, user, row));
        Map<String, FeatureValue> values = HashMap.newHashMap(features.size());
        for (GeneratedFeature feature : features) {
            Feature definition = feature.getDefinition();
            values.put(definition.name(), generateValue(feature, requireNonNull(seeds.get(definition.scope()))));
        }
        return values;
    }

    private static FeatureValue generateValue(GeneratedFeature feature, long seed) {
        if (feature.isNull(seed)) {
            return FeatureValue.NULL;
        }
        Feature definition = feature.getDefinition();
        IntStream indexes = IntStream.range(0, feature.getLength(seed));
        return definition.type().isFloatingPoint()
                ? FeatureValue.ofDoubles(
                        definition,
                        indexes.mapToDouble(index -> feature.getDouble(seed, index))
                                .toArray())
                : FeatureValue.ofLongs(
                        definition,
                        indexes.mapToLong(index -> feature.getLong(seed, index)).toArray());
    }
}
