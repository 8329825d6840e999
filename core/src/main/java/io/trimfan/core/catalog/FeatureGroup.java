package io.trimfan.core.catalog;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The features that one pipeline writes together, in canonical order. The list never changes. */
public record FeatureGroup(Scope scope, String name, List<Feature> features) {
    public FeatureGroup {
        features = features.stream().sorted(Feature.CANONICAL_ORDER).toList();
    }

    /**
     * Returns the form in which a row stores this group without the non-nullable features at {@code indexes}. It defines them as
     * nullable, and a feature that a row defines differently from a model is absent.
     */
    public FeatureGroup omitFeatures(BitSet indexes) {
        List<Feature> stored = new ArrayList<>(features);
        indexes.stream().forEach(index -> stored.set(index, features.get(index).asNullable()));
        return new FeatureGroup(scope, name, stored);
    }

    /** Whether {@code stored} is this group, or its form without some of {@code omittableNames}. */
    public boolean matchesStoredGroup(FeatureGroup stored, Set<String> omittableNames) {
        UnaryOperator<Feature> relax =
                feature -> omittableNames.contains(feature.name()) ? feature.asNullable() : feature;
        return features.stream()
                .map(relax)
                .toList()
                .equals(stored.features.stream().map(relax).toList());
    }
}
