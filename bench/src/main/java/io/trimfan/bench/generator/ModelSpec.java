package io.trimfan.bench.generator;

import io.trimfan.core.catalog.Signature;
import java.util.List;

/** A generated model version. The servers get {@link #toArtifact}; the checker reads the fields. */
public sealed interface ModelSpec permits LinearSpec, TreeSpec {
    /** Returns the features that the model reads, in canonical order. */
    List<GeneratedFeature> getFeatures();

    /** Returns the model file to publish. */
    byte[] toArtifact();

    default Signature getSignature() {
        return GeneratedFeature.toCatalog(getFeatures()).getUnionSignature();
    }
}
