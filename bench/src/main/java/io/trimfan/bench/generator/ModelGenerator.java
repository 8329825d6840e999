package io.trimfan.bench.generator;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.ModelShape;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Generates a workload's model versions and retains them. Thread-safe. */
public final class ModelGenerator {
    public static final String INITIAL_VERSION = "1";

    private record VersionKey(int modelIndex, String version) {}

    private final Dataset dataset;
    private final Table<Integer, String, ModelSpec> versions = Tables.synchronizedTable(HashBasedTable.create());

    public ModelGenerator(Dataset dataset) {
        this.dataset = dataset;
        for (int modelIndex = 0; modelIndex < dataset.getWorkload().models().size(); modelIndex++) {
            addInitialVersion(modelIndex);
        }
    }

    /** Returns {@link #INITIAL_VERSION} or a version that was passed to {@link #deriveVersion}. */
    public ModelSpec getModel(int modelIndex, String version) {
        return requireNonNull(
                versions.get(modelIndex, version),
                () -> "model %d has no generated version '%s'".formatted(modelIndex, version));
    }

    /** Returns every version so far, by model index and version. */
    public Table<Integer, String, ModelSpec> copyVersions() {
        synchronized (versions) {
            return ImmutableTable.copyOf(versions);
        }
    }

    /**
     * Generates a canary's version. It adds and removes fewer features than requested if there are no more, and
     * always keeps one.
     *
     * @return the features that are new to the catalog, in canonical order
     */
    public List<GeneratedFeature> deriveVersion(VersionDerivation derivation) {
        Event.Canary canary = derivation.canary();
        VersionKey key = new VersionKey(canary.model(), derivation.version());
        RandomGenerator random = createRandom(key);
        List<GeneratedFeature> stable =
                getModel(canary.model(), derivation.stableVersion()).getFeatures();
        List<GeneratedFeature> unread = new ArrayList<>(selectReadable(key, dataset.getFeatures()));
        unread.removeAll(new HashSet<>(stable));
        List<GeneratedFeature> added = canary.newFeatures()
                ? createFeatures(derivation.getGroupName(), canary.addedFeatureCount())
                : drawFeatures(unread, canary.addedFeatureCount(), random);
        List<GeneratedFeature> features = new ArrayList<>(added);
        int keptCount = Math.max(stable.size() - canary.removedFeatureCount(), added.isEmpty() ? 1 : 0);
        features.addAll(drawFeatures(stable, keptCount, random));
        addVersion(key, features, random);
        return canary.newFeatures() ? GeneratedFeature.sortCanonically(added) : List.of();
    }

    private void addInitialVersion(int modelIndex) {
        VersionKey key = new VersionKey(modelIndex, INITIAL_VERSION);
        RandomGenerator random = createRandom(key);
        List<GeneratedFeature> features = new ArrayList<>();
        for (List<GeneratedFeature> family : dataset.getFamilies()) {
            int count = (int) (family.size() * getShape(key).readFraction() + random.nextDouble());
            features.addAll(drawFeatures(selectReadable(key, family), count, random));
        }
        if (features.isEmpty()) {
            features.addAll(drawFeatures(selectReadable(key, dataset.getFeatures()), 1, random));
        }
        if (features.isEmpty()) {
            throw invalidArgument("model %d has type 'trees', which requires a feature that is not a list", modelIndex);
        }
        addVersion(key, features, random);
    }

    private void addVersion(VersionKey key, List<GeneratedFeature> features, RandomGenerator random) {
        List<GeneratedFeature> sorted = GeneratedFeature.sortCanonically(features);
        ModelSpec model = switch (getShape(key).type()) {
            case LINEAR -> LinearSpec.generateModel(sorted, random);
            case TREES -> TreeSpec.generateModel(getShape(key), sorted, random);
        };
        versions.put(key.modelIndex(), key.version(), model);
    }

    private List<GeneratedFeature> selectReadable(VersionKey key, List<GeneratedFeature> features) {
        boolean readsLists = getShape(key).type() == ModelShape.Type.LINEAR;
        return features.stream()
                .filter(feature -> readsLists || !feature.getDefinition().list())
                .toList();
    }

    private ModelShape getShape(VersionKey key) {
        return dataset.getWorkload().models().get(key.modelIndex());
    }

    private RandomGenerator createRandom(VersionKey key) {
        return Seeds.createRandom(dataset.getWorkload().seed(), "version " + key.version(), key.modelIndex());
    }

    private static List<GeneratedFeature> drawFeatures(
            List<GeneratedFeature> features, int count, RandomGenerator random) {
        List<GeneratedFeature> shuffled = new ArrayList<>(features);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }

    /** Returns {@code count} candidate features of a new group. */
    public static List<GeneratedFeature> createFeatures(String group, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> Feature.of(group + "_" + index, Scope.CANDIDATE, ValueType.FLOAT32))
                .map(definition -> new GeneratedFeature(definition.withGroup(group), 0, 0))
                .toList();
    }
}
