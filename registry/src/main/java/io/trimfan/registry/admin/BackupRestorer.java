package io.trimfan.registry.admin;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.CatalogRecord;
import io.trimfan.registry.storage.ClusterRecord;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.RestoreRecord;
import io.trimfan.registry.storage.Transaction;
import io.trimfan.registry.storage.VerificationRecord;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One run of a restore. The deployments may exceed one transaction, so they are written one by one under a {@link
 * RestoreRecord}. Nodes read none of them until the last transaction writes the cluster ID and the topology.
 */
final class BackupRestorer {
    private final RegistryClient client;
    private final RegistrySession session;
    private final RegistryBackupFile backup;
    private final RegistryBackupFile.Index index;
    private final RestoreRecord marker = new RestoreRecord(UUID.randomUUID().toString());

    BackupRestorer(RegistryClient client, RegistryBackupFile backup, RegistryBackupFile.Index index) {
        this.client = client;
        this.backup = backup;
        this.index = index;
        session = client.getSession();
    }

    /** Refuses a change to deployments, or a backup, that would build on those of an unfinished restore. */
    static void checkNoRestore(Transaction transaction) {
        if (transaction.findRestore() != null) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "a restore of the registry is unfinished; wait for 'admin restore', or run it again");
        }
    }

    void restoreBackup() throws IOException {
        runStep(BackupRestorer::checkNoDeployments);
        new CatalogAdmin(client).applyCatalog(backup.readCatalog());
        for (ModelManifest manifest : index.manifests()) {
            restoreVersion(manifest);
        }
        for (VerificationRecord verification : backup.readVerifications()) {
            runStep(transaction -> transaction.putVerification(verification));
        }

        ClusterRecord cluster = index.cluster().advanceEpoch();
        stageDeployments(cluster.epoch());
        restoreCollectedVersions();
        runMarkedStep(transaction -> {
            CatalogRecord catalog = transaction.findCatalogRecord();
            if (catalog != null) {
                transaction.putCatalog(new CatalogRecord(catalog.content(), index.retiredFeatures()));
            }
            transaction.putCluster(cluster);
            transaction.putTopology(index.topology().withEpoch(cluster.epoch()));
            transaction.deleteRestore();
        });
    }

    private void restoreVersion(ModelManifest manifest) throws IOException {
        ModelManifest stored = session.runTransaction(
                transaction -> ModelAdmin.resolveManifest(transaction, manifest.withBlobs(null)));
        if (manifest.blobs() == null) {
            runStep(transaction -> transaction.putManifest(ModelAdmin.resolveManifest(transaction, manifest)));
        } else if (stored.blobs() == null) {
            new ModelAdmin(client).storeArtifact(stored, backup.readArtifact(manifest), null);
        }
    }

    private void stageDeployments(long epoch) {
        runStep(transaction -> {
            checkNoDeployments(transaction);
            transaction.putRestore(marker);
        });
        for (String model : session.runTransaction(Transaction::listDeployedModels)) {
            runMarkedStep(transaction -> transaction.deleteDeployment(model));
        }
        for (Deployment deployment : index.deployments()) {
            runMarkedStep(transaction -> transaction.putDeployment(deployment.withEpoch(epoch)));
        }
    }

    /** Garbage collection may have taken a version before its deployment was stored. It cannot take it again. */
    private void restoreCollectedVersions() throws IOException {
        for (ModelManifest manifest : index.manifests()) {
            if (index.deployments().stream()
                    .anyMatch(deployment -> deployment.model().equals(manifest.model())
                            && deployment.listVersionsInUse().contains(manifest.version()))) {
                restoreVersion(manifest);
            }
        }
    }

    private static void checkNoDeployments(Transaction transaction) {
        List<String> models = transaction.listDeployedModels();
        if (!models.isEmpty() && transaction.findRestore() == null) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "a restore requires a new registry, but this one has deployments of %s",
                    models);
        }
    }

    private void runMarkedStep(Consumer<Transaction> step) {
        runStep(transaction -> {
            if (!marker.equals(transaction.findRestore())) {
                throw new TrimfanException(Code.FAILED_PRECONDITION, "another 'admin restore' has replaced this one");
            }
            step.accept(transaction);
        });
    }

    private void runStep(Consumer<Transaction> step) {
        session.runTransaction(transaction -> {
            step.accept(transaction);
            return true;
        });
    }
}
