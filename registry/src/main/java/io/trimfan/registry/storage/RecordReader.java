package io.trimfan.registry.storage;

import static java.util.Objects.requireNonNullElse;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.pool.Assignments;
import io.trimfan.core.pool.LeafReport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Typed reads of the registry's records. {@code find} returns null where {@code get} throws. */
public sealed class RecordReader permits Transaction {
    final Znodes znodes;

    public RecordReader(Znodes znodes) {
        this.znodes = znodes;
    }

    public ClusterRecord getCluster() {
        ClusterRecord cluster = znodes.findRecord(RegistryPaths.CLUSTER, ClusterRecord.class);
        if (cluster == null) {
            throw new TrimfanException(Code.NOT_FOUND, "the registry holds no cluster yet; 'partition add' creates it");
        }
        return cluster;
    }

    public @Nullable CatalogRecord findCatalogRecord() {
        return znodes.findRecord(RegistryPaths.CATALOG, CatalogRecord.class);
    }

    public Catalog getCatalog() {
        CatalogRecord record = findCatalogRecord();
        return record == null
                ? Catalog.EMPTY
                : Catalog.parse(BlobStore.readBlob(znodes, record.content()))
                        .withRetiredNames(record.retiredFeatures());
    }

    public List<String> listRetiredFeatures() {
        CatalogRecord record = findCatalogRecord();
        return record == null ? List.of() : record.retiredFeatures();
    }

    public @Nullable StoreRecord findStoreRecord() {
        return znodes.findRecord(RegistryPaths.STORE, StoreRecord.class);
    }

    public Topology getTopology() {
        return requireNonNullElse(znodes.findRecord(RegistryPaths.TOPOLOGY, Topology.class), Topology.EMPTY);
    }

    /** See {@link RegistryPaths#toDeferralPath}. */
    public Set<String> listDeferredPartitions() {
        return Set.copyOf(znodes.listChildren(RegistryPaths.TOPOLOGY));
    }

    /** A command of an earlier release writes only the record of version 1, which then has the later revision. */
    public @Nullable Deployment findDeployment(String model) {
        Deployment version1 = znodes.findRecord(RegistryPaths.toDeploymentPath(model), Deployment.class);
        Deployment version2 = znodes.findRecord(RegistryPaths.toDeploymentVersion2Path(model), Deployment.class);
        if (version1 == null || version2 == null) {
            return version1;
        }
        return version1.revision().isAfter(version2.revision())
                ? version1.withThresholds(version2.thresholds())
                : version2;
    }

    public Deployment getDeployment(String model) {
        Deployment deployment = findDeployment(model);
        if (deployment == null) {
            throw new TrimfanException(Code.NOT_FOUND, "model '%s' has never been deployed; see 'model deploy'", model);
        }
        return deployment;
    }

    public List<Deployment> listDeployments() {
        return znodes.listChildren(RegistryPaths.DEPLOYMENTS).stream()
                .map(this::getDeployment)
                .toList();
    }

    public List<String> listModels() {
        return znodes.listChildren(RegistryPaths.MODELS);
    }

    public @Nullable ModelManifest findManifest(String model, String version) {
        return znodes.findRecord(RegistryPaths.toManifestPath(model, version), ModelManifest.class);
    }

    public ModelManifest getManifest(String model, String version) {
        ModelManifest manifest = findManifest(model, version);
        if (manifest == null) {
            throw new TrimfanException(
                    Code.NOT_FOUND, "version '%s' of model '%s' is not published; see 'model list'", version, model);
        }
        return manifest;
    }

    /** Returns the digests of the versions that {@code deployment} uses, by version. Sets no watch, since versions are immutable. */
    public Map<String, String> readDigests(Deployment deployment) {
        List<String> paths = deployment.listVersionsInUse().stream()
                .map(version -> RegistryPaths.toManifestPath(deployment.model(), version))
                .toList();
        Map<String, String> digests = new HashMap<>();
        znodes.findReadableData(paths).forEach((path, data) -> {
            try {
                ModelManifest manifest = RecordCodec.decodeRecord(data, ModelManifest.class, path);
                digests.put(manifest.version(), manifest.computeDigest());
            } catch (TrimfanException _) {
                // A manifest of a later release must not block the deployment. A leaf that loads it reports the error.
            }
        });
        return Map.copyOf(digests);
    }

    public List<ModelManifest> listManifests(String model) {
        return readChildren(RegistryPaths.toModelPath(model), ModelManifest.class);
    }

    public Signature getSignature(String model, String version) {
        return readSignature(getManifest(model, version).requireBlobs());
    }

    public ModelArtifact getArtifact(String model, String version) {
        ModelManifest manifest = getManifest(model, version);
        ModelManifest.Blobs blobs = manifest.requireBlobs();
        return new ModelArtifact(
                model,
                version,
                BlobStore.readBlob(znodes, blobs.content()),
                readSignature(blobs),
                manifest.resolveImportOptions());
    }

    /** Returns the options that the user or verification selected for a version. */
    public ImportOptions getDecisions(String model, String version) {
        ModelManifest manifest = getManifest(model, version);
        return findVerifications(List.of(manifest)).stream()
                .map(VerificationRecord::decisions)
                .findFirst()
                .orElse(manifest.resolveImportOptions());
    }

    /** Returns the records of those {@code manifests} that have one. */
    public List<VerificationRecord> findVerifications(List<ModelManifest> manifests) {
        return znodes.findRecords(
                manifests.stream()
                        .map(manifest -> RegistryPaths.toVerificationPath(manifest.model(), manifest.version()))
                        .toList(),
                VerificationRecord.class);
    }

    /** Returns one endpoint for each leaf ID. */
    public List<LeafEndpoint> listEndpoints() {
        Map<String, LeafEndpoint> endpointById = new LinkedHashMap<>();
        Registrations.listEndpoints(znodes).forEach(leaf -> endpointById.putIfAbsent(leaf.leafId(), leaf));
        return List.copyOf(endpointById.values());
    }

    /** Returns the records of those {@code leaves} that have a session. */
    public List<LeafRecord> findLeafRecords(List<LeafEndpoint> leaves) {
        return Registrations.findLeafRecords(znodes, leaves);
    }

    /** Returns the reports of the leaves that have a session. A leaf of an earlier release has none. */
    public List<LeafReport> listLeafReports() {
        return Registrations.listLeafReports(znodes);
    }

    public Assignments getAssignments() {
        return Registrations.readAssignments(znodes);
    }

    public List<RootRecord> listRoots() {
        return Registrations.listRoots(znodes);
    }

    public List<PublisherRecord> listPublishers() {
        return Registrations.listPublishers(znodes);
    }

    private Signature readSignature(ModelManifest.Blobs blobs) {
        return Json.parse(BlobStore.readBlob(znodes, blobs.signature()), Signature.class, "stored signature");
    }

    private <T> List<T> readChildren(String path, Class<T> type) {
        return znodes.findRecords(
                znodes.listChildren(path).stream()
                        .map(child -> path + "/" + child)
                        .toList(),
                type);
    }
}
