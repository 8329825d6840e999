package io.trimfan.core.testing;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.value.FeatureValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A seeded snapshot, with the values that it was built from as the expected model inputs. */
public final class RandomRequest {
    /** The probability of each irregularity. {@code absence} applies to fetches, entities, groups and inline values. */
    public record Mix(double nullFraction, double absence, double override, double coldStart) {}

    private final SplittableRandom random;
    private final RandomValues values;
    private final Mix mix;
    private final Catalog catalog;
    private final List<Map<String, FeatureValue>> inputs = new ArrayList<>();
    private final FeatureSnapshot snapshot;

    public RandomRequest(Catalog features, int candidateCount, Mix mix, long seed) {
        this.mix = mix;
        random = new SplittableRandom(seed);
        values = new RandomValues(random.nextLong(), mix.nullFraction());
        catalog = features.withColdStartRows(features.getGroups().stream()
                .filter(group -> group.scope().isStored() && drawEvent(mix.coldStart()))
                .map(group -> new ColdStartRow(group, values.generateValues(group.features())))
                .toList());
        List<Map<String, FeatureValue>> userInputs = new ArrayList<>();
        FetchedRows user = generateRows(Scope.USER, 1, userInputs);
        FetchedRows candidates = generateRows(Scope.CANDIDATE, candidateCount, inputs);
        inputs.forEach(input -> input.putAll(userInputs.getFirst()));
        snapshot = new FeatureSnapshot(user, candidates, generateInline(), ColdStartRows.of(catalog));
    }

    public FeatureSnapshot getSnapshot() {
        return snapshot;
    }

    /** Returns each candidate's values, without the absent ones. */
    public List<Map<String, FeatureValue>> getInputs() {
        return inputs;
    }

    public List<Map<String, FeatureValue>> getScorableInputs(Signature signature) {
        return inputs.stream()
                .filter(input ->
                        signature.getFeatures().stream().allMatch(feature -> input.containsKey(feature.name())))
                .toList();
    }

    private FetchedRows generateRows(Scope scope, int count, List<Map<String, FeatureValue>> entityInputs) {
        List<GroupLayout> layouts =
                catalog.getGroups(scope).stream().map(GroupLayout::of).toList();
        long[] ids = random.longs(count).toArray();
        Row[] rows = new Row[count];
        BitSet failedIndexes = new BitSet();
        for (int index = 0; index < count; index++) {
            Map<String, FeatureValue> input = new HashMap<>();
            if (index > 0 && drawEvent(0.1)) {
                int original = random.nextInt(index);
                ids[index] = ids[original];
                rows[index] = rows[original];
                failedIndexes.set(index, failedIndexes.get(original));
                input.putAll(entityInputs.get(original));
            } else if (drawEvent(mix.absence())) {
                failedIndexes.set(index);
            } else {
                catalog.getColdStartRows().stream()
                        .filter(row -> row.group().scope() == scope)
                        .forEach(row -> input.putAll(row.values()));
                rows[index] = drawEvent(mix.absence()) ? null : generateRow(layouts, input);
            }
            entityInputs.add(input);
        }
        return new FetchedRows(ids, rows, failedIndexes);
    }

    private Row generateRow(List<GroupLayout> layouts, Map<String, FeatureValue> input) {
        List<PackedGroup> groups = new ArrayList<>();
        for (GroupLayout layout : layouts) {
            if (!drawEvent(mix.absence())) {
                input.putAll(values.generateValues(layout.getFeatures()));
                groups.add(random.nextInt(groups.size() + 1), PackedGroup.of(layout, input));
            }
        }
        return Row.of(random.nextLong(1, Long.MAX_VALUE), groups);
    }

    private InlineFeatures generateInline() {
        InlineFeatures.Builder builder = new InlineFeatures.Builder(inputs.size());
        for (FeatureGroup group : catalog.getGroups()) {
            double probability = group.scope().isStored()
                    ? mix.override()
                    : 1 - mix.absence() / group.features().size();
            for (Feature feature : group.features()) {
                if (drawEvent(probability)) {
                    List<FeatureValue> column = Stream.generate(() -> values.generateValue(feature))
                            .limit(builder.getRowCount(feature))
                            .toList();
                    builder.addValues(feature, column);
                    for (int index = 0; index < inputs.size(); index++) {
                        inputs.get(index).put(feature.name(), column.get(index % column.size()));
                    }
                }
            }
        }
        return builder.build();
    }

    private boolean drawEvent(double probability) {
        return random.nextDouble() < probability;
    }
}
