package io.trimfan.registry.storage;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.ImportOptions;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A published version. It is never deleted, so a name and version can never identify other content.
 *
 * @param size the artifact's uncompressed size in bytes
 * @param importOptions omitted for the default. Release 0.1 refuses an unknown key, so its leaves cannot load a version
 *     whose scores depend on options that they would ignore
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
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ImportOptions importOptions,
        @Nullable Blobs blobs) {
    /** The model file, and its signature as JSON. */
    public record Blobs(Blob content, Blob signature) {}

    public ImportOptions resolveImportOptions() {
        return requireNonNullElse(importOptions, ImportOptions.DEFAULT);
    }

    /** Returns a hash of all that determines the scores. Nodes of different releases compare it, so its input must not change. */
    public String computeDigest() {
        return BlobStore.computeSha256(Json.toBytes(List.of(sha256, signatureId, resolveImportOptions())));
    }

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
                model,
                version,
                sha256,
                size,
                signatureId,
                featureCount,
                publishedBy,
                publishedAt,
                importOptions,
                newBlobs);
    }
}
