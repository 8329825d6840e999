package io.trimfan.core.catalog;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.List;

/** The features that one pipeline writes together, in canonical order. The list never changes. */
public record FeatureGroup(Scope scope, String name, List<Feature> features) {
    public FeatureGroup {
        features = features.stream().sorted(Feature.CANONICAL_ORDER).toList();
    }
}
