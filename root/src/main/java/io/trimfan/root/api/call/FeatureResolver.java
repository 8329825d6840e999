package io.trimfan.root.api.call;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.feature.Feature;
import io.trimfan.root.scoring.ScoringService;
import org.jspecify.annotations.Nullable;

/** Finds the definition of a feature that a request supplies inline. */
public record FeatureResolver(ScoringService service) {
    /**
     * Returns the named feature, or null if its value must be ignored. While the registry is unreachable, an unknown
     * name may be a new feature. Ignoring it is safe: a model that reads it reports the feature as not supplied.
     */
    @Nullable
    public Feature resolveFeature(String name) {
        Feature feature = service.findFeature(name);
        if (feature == null && service.isCatalogCurrent()) {
            throw invalidArgument("feature '%.300s' is not in the catalog", name);
        }
        return feature;
    }
}
