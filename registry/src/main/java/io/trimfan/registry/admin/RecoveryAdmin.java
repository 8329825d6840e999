package io.trimfan.registry.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.CatalogRecord;
import io.trimfan.registry.storage.ClusterRecord;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Transaction;
import io.trimfan.registry.storage.VerificationRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Backup, restore and new epochs. */
public final class RecoveryAdmin {
    /** What a backup contains. */
    public record Summary(String clusterId, int partitionCount, int deploymentCount, int versionCount) {}

    private final RegistryClient client;
    private final RegistrySession session;

    public RecoveryAdmin(RegistryClient client) {
        this.client = client;
        session = client.getSession();
    }

    /** Makes the stored topology and deployments supersede any that nodes remember. Returns the new epoch. */
    public long startNewEpoch() {
        return session.runTransaction(transaction -> putInNewEpoch(
                transaction, transaction.getCluster(), transaction.getTopology(), transaction.listDeployments()));
    }

    /** Writes a consistent copy of a live registry, without the nodes' registrations, to a new file. */
    public Summary createBackup(Path file) throws IOException {
        BackupFile.Index index = session.runTransaction(transaction -> new BackupFile.Index(
                transaction.getCluster(),
                transaction.listRetiredFeatures(),
                transaction.getTopology(),
                transaction.listDeployments(),
                ModelAdmin.readManifests(transaction)));
        // The catalog only grows and artifacts are immutable, so they may be read after the index.
        BackupFile.writeFile(
                file,
                index,
                new ModelAdmin(client).findVerifications(index.manifests()),
                new CatalogAdmin(client).getCatalog(),
                client::fetchArtifact);
        return summarizeIndex(index);
    }

    /**
     * Restores a backup, with its cluster ID, into a registry that has never had a deployment. The deployments appear
     * last and atomically, so an interrupted restore can be run again.
     */
    public Summary restoreBackup(Path file) throws IOException {
        try (BackupFile backup = BackupFile.open(file)) {
            BackupFile.Index index = backup.readIndex();
            session.runTransaction(transaction -> checkNoDeployments(transaction));
            new CatalogAdmin(client).applyCatalog(backup.readCatalog());
            for (ModelManifest manifest : index.manifests()) {
                if (manifest.blobs() != null) {
                    new ModelAdmin(client).storeArtifact(manifest.withBlobs(null), backup.readArtifact(manifest), null);
                } else {
                    session.runTransaction(transaction -> {
                        transaction.putManifest(ModelAdmin.resolveManifest(transaction, manifest));
                        return true;
                    });
                }
            }
            for (VerificationRecord verification : backup.readVerifications()) {
                session.runTransaction(transaction -> {
                    transaction.putVerification(verification);
                    return true;
                });
            }
            session.runTransaction(transaction -> {
                checkNoDeployments(transaction);
                CatalogRecord catalog = transaction.findCatalogRecord();
                if (catalog != null) {
                    transaction.putCatalog(new CatalogRecord(catalog.content(), index.retiredFeatures()));
                }
                return putInNewEpoch(transaction, index.cluster(), index.topology(), index.deployments());
            });
            return summarizeIndex(index);
        }
    }

    private static long putInNewEpoch(
            Transaction transaction, ClusterRecord cluster, Topology topology, List<Deployment> deployments) {
        ClusterRecord advanced = cluster.advanceEpoch();
        transaction.putCluster(advanced);
        transaction.putTopology(topology.withEpoch(advanced.epoch()));
        deployments.forEach(deployment -> transaction.putDeployment(deployment.withEpoch(advanced.epoch())));
        return advanced.epoch();
    }

    @CanIgnoreReturnValue
    private static RecordReader checkNoDeployments(RecordReader reader) {
        List<String> models =
                reader.listDeployments().stream().map(Deployment::model).toList();
        if (!models.isEmpty()) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "a restore requires a new registry, but this one has deployments of %s",
                    models);
        }
        return reader;
    }

    private static Summary summarizeIndex(BackupFile.Index index) {
        return new Summary(
                index.cluster().clusterId(),
                index.topology().partitions().size(),
                index.deployments().size(),
                index.manifests().size());
    }
}
