package io.trimfan.bench.generator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.trimfan.bench.workload.FeatureFamily;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** A workload's features and their values. User and candidate IDs count from 0. Immutable. */
public final class Dataset {
    private final Workload workload;
    private final List<List<GeneratedFeature>> families;
    private final List<GeneratedFeature> features;
    private final Map<Scope, Long> seedByScope;

    public Dataset(Workload workload) {
        this.workload = workload;
        families = IntStream.range(0, workload.features().size())
                .mapToObj(index -> createFamily(index, workload.features().get(index)))
                .toList();
        features = GeneratedFeature.sortCanonically(
                families.stream().flatMap(List::stream).toList());
        seedByScope = new EnumMap<>(
                Maps.toMap(EnumSet.allOf(Scope.class), scope -> Seeds.deriveSeed(workload.seed(), scope + " values")));
    }

    private static List<GeneratedFeature> createFamily(int familyIndex, FeatureFamily family) {
        List<GeneratedFeature> members = new ArrayList<>();
        for (int index = 0; index < family.count(); index++) {
            Feature definition = new Feature(
                    String.format(Locale.ROOT, "%s_%02d_%04d", family.scope(), familyIndex, index),
                    family.scope(),
                    family.type(),
                    family.dimension(),
                    family.meanListLength() != null,
                    family.nullFraction() != null,
                    Feature.DEFAULT_GROUP);
            members.add(new GeneratedFeature(
                    definition,
                    requireNonNullElse(family.nullFraction(), 0.0),
                    requireNonNullElse(family.meanListLength(), 0.0)));
        }
        return members;
    }

    public Workload getWorkload() {
        return workload;
    }

    /** Returns the workload file's features in canonical order, without those that canaries add. */
    public List<GeneratedFeature> getFeatures() {
        return features;
    }

    public List<GeneratedFeature> getFeatures(Scope scope) {
        return features.stream()
                .filter(feature -> feature.getDefinition().scope() == scope)
                .toList();
    }

    List<List<GeneratedFeature>> getFamilies() {
        return families;
    }

    /**
     * Returns the seed of all values of one row.
     *
     * @param id the entity's ID, or the request's number for the context and pair scopes
     * @param variant an entity's generation, which is 0 until it is updated, or a pair's index in its request
     */
    public long getRowSeed(Scope scope, long id, int variant) {
        return Seeds.deriveSeed(getIdSeed(scope, id), variant);
    }

    /** Returns {@link #getRowSeed} of the first {@code variantCount} variants. */
    public long[] getRowSeeds(Scope scope, long id, int variantCount) {
        long idSeed = getIdSeed(scope, id);
        long[] rowSeeds = new long[variantCount];
        for (int variant = 0; variant < variantCount; variant++) {
            rowSeeds[variant] = Seeds.deriveSeed(idSeed, variant);
        }
        return rowSeeds;
    }

    private long getIdSeed(Scope scope, long id) {
        return Seeds.deriveSeed(requireNonNull(seedByScope.get(scope)), id);
    }
}
