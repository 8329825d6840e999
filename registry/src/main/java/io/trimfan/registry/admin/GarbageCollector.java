package io.trimfan.registry.admin;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.BlobStore;
import io.trimfan.registry.storage.CatalogRecord;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Deletes the artifacts of old versions, and what interrupted uploads left behind. Manifests remain. */
public final class GarbageCollector {
    /** The versions whose artifacts were deleted, and the stored size of everything deleted. */
    public record Result(List<ModelVersion> collectedVersions, long freedBytes) {}

    private final RegistrySession session;

    public GarbageCollector(RegistryClient client) {
        session = client.getSession();
    }

    /** Keeps live versions, rollback targets, and each model's {@code keepCount} most recently published versions. */
    public Result collectGarbage(int keepCount) {
        List<ModelVersion> collectedVersions = new ArrayList<>();
        for (ModelVersion version : listCollectableVersions(keepCount)) {
            if (session.runTransaction(transaction -> releaseBlobs(transaction, version))) {
                collectedVersions.add(version);
            }
        }
        // Blobs are listed first: one that is committed later is either still marked or already referenced.
        BlobStore blobStore = new BlobStore(session);
        Set<String> blobIds = new HashSet<>(blobStore.listCompletedBlobs());
        blobIds.removeAll(session.runTransaction(GarbageCollector::readReferencedBlobIds));
        blobIds.forEach(blobStore::deleteBlob);
        return new Result(
                collectedVersions,
                blobIds.stream().mapToLong(BlobStore::getStoredSize).sum());
    }

    /** Returns the versions that {@link #collectGarbage} would collect now. */
    public List<ModelVersion> listCollectableVersions(int keepCount) {
        if (keepCount < 0) {
            throw TrimfanException.invalidArgument(
                    "the number of versions to keep is %d, expected 0 or more", keepCount);
        }
        return session.runTransaction(transaction -> transaction.listModels().stream()
                .flatMap(model -> transaction.listManifests(model).stream()
                        .sorted(Comparator.comparing(ModelManifest::publishedAt).reversed())
                        .skip(keepCount))
                .filter(manifest -> manifest.blobs() != null)
                .map(manifest -> new ModelVersion(manifest.model(), manifest.version()))
                .filter(version -> !isInUse(transaction, version))
                .toList());
    }

    private static boolean releaseBlobs(Transaction transaction, ModelVersion version) {
        if (isInUse(transaction, version)) {
            return false;
        }
        transaction.putManifest(
                transaction.getManifest(version.model(), version.version()).withBlobs(null));
        return true;
    }

    private static boolean isInUse(RecordReader reader, ModelVersion version) {
        Deployment deployment = reader.findDeployment(version.model());
        return deployment != null && deployment.listVersionsInUse().contains(version.version());
    }

    private static Set<String> readReferencedBlobIds(RecordReader reader) {
        Set<String> blobIds = new HashSet<>();
        CatalogRecord catalog = reader.findCatalogRecord();
        if (catalog != null) {
            blobIds.add(catalog.content().id());
        }
        for (ModelManifest manifest : ModelAdmin.readManifests(reader)) {
            if (manifest.blobs() != null) {
                blobIds.add(manifest.blobs().content().id());
                blobIds.add(manifest.blobs().signature().id());
            }
        }
        return blobIds;
    }
}
