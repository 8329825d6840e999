package io.trimfan.registry.admin;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.BlobStore;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Transaction;
import io.trimfan.registry.storage.VerificationRecord;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Published model versions. */
public final class ModelAdmin {
    private final RegistrySession session;

    public ModelAdmin(RegistryClient client) {
        session = client.getSession();
    }

    /** Publishes a version that has not been verified. */
    public ModelManifest publishVersion(ModelArtifact artifact, String user) {
        return publishVersion(artifact, 0, artifact.importOptions(), user);
    }

    /**
     * Stores an immutable version. It becomes visible only once it is complete. Publishing the same content again
     * changes nothing, except that it restores a garbage-collected version and records a first verification.
     *
     * @param decisions see {@link VerificationRecord}
     */
    public ModelManifest publishVersion(
            ModelArtifact artifact, int verifiedRowCount, ImportOptions decisions, String user) {
        VerificationRecord verification =
                new VerificationRecord(artifact.model(), artifact.version(), verifiedRowCount, decisions);
        ModelManifest proposed = new ModelManifest(
                artifact.model(),
                artifact.version(),
                BlobStore.computeSha256(artifact.content()),
                artifact.content().length,
                artifact.signature().getId(),
                artifact.signature().getFeatures().size(),
                user,
                Instant.now(),
                artifact.importOptions().equals(ImportOptions.DEFAULT) ? null : artifact.importOptions(),
                null);
        ModelManifest manifest = session.runTransaction(transaction -> {
            CatalogAdmin.checkFeaturesAvailable(transaction, artifact.signature());
            ModelManifest resolved = resolveManifest(transaction, proposed);
            if (resolved.blobs() != null) {
                recordVerification(transaction, verification);
            }
            return resolved;
        });
        return manifest.blobs() != null ? manifest : storeArtifact(manifest, artifact, verification);
    }

    public @Nullable ModelManifest findManifest(String model, String version) {
        return session.runTransaction(transaction -> Optional.ofNullable(transaction.findManifest(model, version)))
                .orElse(null);
    }

    /** Returns the options that were selected for a version, including those that equal the default. */
    public ImportOptions getDecisions(String model, String version) {
        return session.runTransaction(transaction -> transaction.getDecisions(model, version));
    }

    /** Returns the records of those {@code manifests} that have one. */
    public List<VerificationRecord> findVerifications(List<ModelManifest> manifests) {
        return session.runTransaction(transaction -> transaction.findVerifications(manifests));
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

    ModelManifest storeArtifact(
            ModelManifest proposed, ModelArtifact artifact, @Nullable VerificationRecord verification) {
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
                if (verification != null) {
                    recordVerification(transaction, verification);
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
        if (stored != null && !stored.resolveImportOptions().equals(proposed.resolveImportOptions())) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "version '%s' of model '%s' already exists with options that give other scores (%s);"
                            + " versions are immutable, so choose a new one",
                    stored.version(),
                    stored.model(),
                    stored.importOptions() == null ? "the defaults" : stored.importOptions());
        }
        return stored == null ? proposed : stored;
    }

    /** Records the state of a new version, or the first verification of an existing one. */
    private static void recordVerification(Transaction transaction, VerificationRecord verification) {
        ModelManifest stored = transaction.findManifest(verification.model(), verification.version());
        if (stored == null
                || (verification.verifiedRowCount() > 0
                        && transaction.findVerifications(List.of(stored)).stream()
                                .noneMatch(previous -> previous.verifiedRowCount() > 0))) {
            transaction.putVerification(verification);
        }
    }
}
