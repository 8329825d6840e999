package io.trimfan.registry.admin;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.BlobStore;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistrySession;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;

/** Published model versions. */
public final class ModelAdmin {
    private final RegistrySession session;

    public ModelAdmin(RegistryClient client) {
        session = client.getSession();
    }

    /**
     * Stores an immutable version. It becomes visible only once it is complete. Publishing the same content again
     * changes nothing, except that it restores a garbage-collected version.
     */
    public ModelManifest publishVersion(ModelArtifact artifact, String user) {
        ModelManifest proposed = new ModelManifest(
                artifact.model(),
                artifact.version(),
                BlobStore.computeSha256(artifact.content()),
                artifact.content().length,
                artifact.signature().getId(),
                artifact.signature().getFeatures().size(),
                user,
                Instant.now(),
                null);
        ModelManifest manifest = session.runTransaction(transaction -> {
            CatalogAdmin.checkFeaturesAvailable(transaction, artifact.signature());
            return resolveManifest(transaction, proposed);
        });
        return manifest.blobs() != null ? manifest : storeArtifact(manifest, artifact);
    }

    /** Returns every version, ordered by model and time of publication. */
    public List<ModelManifest> listVersions() {
        return session.runTransaction(ModelAdmin::readManifests);
    }

    public Signature getSignature(String model, String version) {
        return session.runTransaction(transaction -> transaction.getSignature(model, version));
    }

    static List<ModelManifest> readManifests(RecordReader reader) {
        return reader.listModels().stream()
                .flatMap(model -> reader.listManifests(model).stream())
                .sorted(Comparator.comparing(ModelManifest::model).thenComparing(ModelManifest::publishedAt))
                .toList();
    }

    ModelManifest storeArtifact(ModelManifest proposed, ModelArtifact artifact) {
        BlobStore blobStore = new BlobStore(session);
        try (BlobStore.Upload content = blobStore.uploadBlob(artifact.content());
                BlobStore.Upload signature = blobStore.uploadBlob(Json.toBytes(artifact.signature()))) {
            return session.runTransaction(transaction -> {
                ModelManifest manifest = resolveManifest(transaction, proposed);
                if (manifest.blobs() == null) {
                    manifest = manifest.withBlobs(new ModelManifest.Blobs(
                            transaction.commitUpload(content), transaction.commitUpload(signature)));
                    transaction.putManifest(manifest);
                }
                return manifest;
            });
        }
    }

    /** Returns the stored manifest of the same version, or {@code proposed} if there is none. */
    static ModelManifest resolveManifest(RecordReader reader, ModelManifest proposed) {
        ModelManifest stored = reader.findManifest(proposed.model(), proposed.version());
        if (stored != null && !stored.sha256().equals(proposed.sha256())) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "version '%s' of model '%s' already exists with other content (published by %s at %s);"
                            + " versions are immutable, so choose a new one",
                    stored.version(),
                    stored.model(),
                    stored.publishedBy(),
                    stored.publishedAt());
        }
        return stored == null ? proposed : stored;
    }
}
