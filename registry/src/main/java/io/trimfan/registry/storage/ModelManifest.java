package io.trimfan.registry.storage;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.SignatureId;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A published version. It is never deleted, so a name and version can never identify other content.
 *
 * @param size the artifact's uncompressed size in bytes
 * @param blobs null after garbage collection
 */
public record ModelManifest(
        String model,
        String version,
        String sha256,
        int size,
        SignatureId signatureId,
        int featureCount,
        String publishedBy,
        Instant publishedAt,
        @Nullable Blobs blobs) {
    /** The model file, and its signature as JSON. */
    public record Blobs(Blob content, Blob signature) {}

    public Blobs requireBlobs() {
        if (blobs == null) {
            throw new TrimfanException(
                    Code.NOT_FOUND,
                    "version '%s' of model '%s' was garbage-collected; publish the same file again to restore it",
                    version,
                    model);
        }
        return blobs;
    }

    public ModelManifest withBlobs(@Nullable Blobs newBlobs) {
        return new ModelManifest(
                model, version, sha256, size, signatureId, featureCount, publishedBy, publishedAt, newBlobs);
    }
}
