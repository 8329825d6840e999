package io.trimfan.leaf;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.ModelManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the pool's controller the {@link FrameCost} of a published version. */
record CostEstimator(RegistryClient registry, LeafMemory memory) {
    private static final Logger logger = LoggerFactory.getLogger(CostEstimator.class);

    /** No leaf gets a partition before every model has an estimate, and a larger file takes seconds to import. */
    private static final int MAX_IMPORT_BYTES = 8 << 20;

    /** Blocks, and throws if the registry is unavailable. */
    double estimateMicros(ModelVersion name) {
        double micros = computeMicros(name, registry.fetchManifest(name.model(), name.version()));
        logger.info("A frame of {} is estimated to take {} us", name, Math.round(micros));
        return micros;
    }

    private double computeMicros(ModelVersion name, ModelManifest manifest) {
        try {
            if (manifest.size() <= MAX_IMPORT_BYTES) {
                ModelArtifact artifact = registry.fetchArtifact(name.model(), name.version());
                memory.checkImport(artifact);
                return FrameCost.estimateMicros(ModelImporter.importModel(
                        artifact.content(), Catalog.of(artifact.signature().getFeatures()), artifact.importOptions()));
            }
        } catch (TrimfanException e) {
            if (e.getCode() == TrimfanException.Code.UNAVAILABLE) {
                throw e;
            }
            // One broken version must not keep the other models from getting leaves.
            logger.warn("Estimating the cost of {} from its size: {}", name, e.getMessage());
        }
        return FrameCost.estimateMicros(manifest.featureCount(), manifest.size());
    }
}
