package io.trimfan.registry.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.ClusterRecord;
import io.trimfan.registry.storage.EpochReports;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Backup, restore and new epochs. */
public final class RecoveryAdmin {
    /** What a backup contains. */
    public record Summary(String clusterId, int partitionCount, int deploymentCount, int versionCount) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryAdmin.class);

    private final RegistryClient client;
    private final RegistrySession session;

    public RecoveryAdmin(RegistryClient client) {
        this.client = client;
        session = client.getSession();
    }

    /**
     * Makes the stored topology and deployments supersede any that nodes remember, if a node has reported its epoch or no
     * epoch has begun since ZooKeeper's {@code leaderEpoch}. Leaves then check their models' digests. The deployments may exceed
     * one transaction, so they follow one by one, and any caller finishes what another has begun. Returns the registry's epoch.
     */
    @CanIgnoreReturnValue
    public long startNewEpoch(long leaderEpoch) {
        List<Long> reportedEpochs = session.runTransaction(Transaction::listReportedEpochs);
        long reportedEpoch = reportedEpochs.stream().reduce(-1L, Math::max);
        ClusterRecord cluster = session.runTransaction(transaction -> {
            ClusterRecord stored = transaction.getCluster();
            if (transaction.getClusterLeaderEpoch() >= leaderEpoch && stored.epoch() > reportedEpoch) {
                return stored;
            }
            ClusterRecord advanced =
                    new ClusterRecord(stored.clusterId(), Math.max(stored.epoch(), reportedEpoch)).advanceEpoch();
            transaction.putCluster(advanced);
            transaction.putTopology(transaction.getTopology().withEpoch(advanced.epoch()));
            return advanced;
        });
        for (String model : session.runTransaction(Transaction::listDeployedModels)) {
            moveToEpoch(model, cluster.epoch());
        }
        for (long epoch : reportedEpochs) {
            session.runOperation(znodes -> EpochReports.deleteReport(znodes, cluster.clusterId(), epoch));
        }
        return cluster.epoch();
    }

    /** Commands call this, because an existing ensemble has no member that acts on {@link EpochReports}. */
    void supersedeReportedEpochs() {
        if (!session.runTransaction(Transaction::listReportedEpochs).isEmpty()) {
            startNewEpoch(/* leaderEpoch= */ 0);
        }
    }

    /** Writes a consistent copy of a live registry, without the nodes' registrations, to a new file. */
    public Summary createBackup(Path file) throws IOException {
        while (true) {
            RegistryBackupFile.Index index = readIndex();
            try {
                // The catalog only grows and artifacts are immutable, so they may be read after the index.
                RegistryBackupFile.writeFile(
                        file,
                        index,
                        new ModelAdmin(client).findVerifications(index.manifests()),
                        new CatalogAdmin(client).getCatalog(),
                        client::fetchArtifact);
                return summarizeIndex(index);
            } catch (TrimfanException e) {
                // Only garbage collection changes a manifest that has an artifact. The backup then starts again.
                if (e.getCode() == Code.UNAVAILABLE
                        || Set.copyOf(readIndex().manifests()).containsAll(index.manifests())) {
                    throw e;
                }
            }
        }
    }

    /**
     * Restores a backup, with its cluster ID, into a registry that has never had a deployment. It takes effect in its last
     * transaction, and until then an interrupted restore can be run again.
     */
    public Summary restoreBackup(Path file) throws IOException {
        try (RegistryBackupFile backup = RegistryBackupFile.open(file)) {
            RegistryBackupFile.Index index = backup.readIndex();
            new BackupRestorer(client, backup, index).restoreBackup();
            supersedeReportedEpochs();
            return summarizeIndex(index);
        }
    }

    private void moveToEpoch(String model, long epoch) {
        try {
            session.runTransaction(transaction -> {
                Deployment deployment = transaction.findDeployment(model);
                if (deployment != null && deployment.revision().epoch() < epoch) {
                    transaction.putDeployment(deployment.withEpoch(epoch));
                }
                return true;
            });
        } catch (TrimfanException e) {
            if (e.getCode() == Code.UNAVAILABLE) {
                throw e;
            }
            // One unreadable record must not stop every member.
            LOGGER.error("The deployment of model '{}' is not in epoch {}: {}", model, epoch, e.getMessage());
        }
    }

    private RegistryBackupFile.Index readIndex() {
        return session.runTransaction(transaction -> {
            BackupRestorer.checkNoRestore(transaction);
            return new RegistryBackupFile.Index(
                    transaction.getCluster(),
                    transaction.listRetiredFeatures(),
                    transaction.getTopology(),
                    transaction.listDeployments(),
                    ModelAdmin.readManifests(transaction));
        });
    }

    private static Summary summarizeIndex(RegistryBackupFile.Index index) {
        return new Summary(
                index.cluster().clusterId(),
                index.topology().partitions().size(),
                index.deployments().size(),
                index.manifests().size());
    }
}
