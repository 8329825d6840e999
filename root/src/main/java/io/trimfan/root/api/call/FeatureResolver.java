package io.trimfan.root.api.call;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.feature.Feature;
import io.trimfan.root.scoring.ScoringService;

/** Finds the definition of a feature that a request supplies inline. */
public record FeatureResolver(ScoringService service) {
    /** Throws for an unknown name, since ignoring its value would score the stored one. */
    public Feature resolveFeature(String name) {
        Feature feature = service.findFeature(name);
        if (feature != null) {
            return feature;
        }
        if (service.isCatalogCurrent()) {
            throw invalidArgument("feature '%.300s' is not in the catalog", name);
        }
        throw new TrimfanException(
                Code.UNAVAILABLE,
                "feature '%.300s' is not in this root's catalog, which may be outdated because the registry is unreachable",
                name);
    }
}
