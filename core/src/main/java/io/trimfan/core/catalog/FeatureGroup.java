package io.trimfan.core.catalog;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Returns the indexes for which {@link #omitFeatures} gives {@code stored}, or null if that is no form of this group. */
    public @Nullable BitSet findOmittedIndexes(FeatureGroup stored) {
        BitSet indexes = new BitSet();
        for (int index = 0; index < Math.min(features.size(), stored.features.size()); index++) {
            indexes.set(index, !features.get(index).equals(stored.features.get(index)));
        }
        return omitFeatures(indexes).equals(stored) ? indexes : null;
    }
}
