package io.trimfan.registry.storage;

import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.DeploymentVersion1;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.Topology;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/**
 * Reads, and buffered writes that they do not see. The commit is a compare-and-set on one version for the whole
 * registry, so transactions are serializable: garbage collection cannot race a rollback, nor retirement a deployment.
 */
public final class Transaction extends RecordReader {
    private static final int UNINITIALIZED = -1;

    private final List<Op> operations = new ArrayList<>();
    private final int startVersion;

    Transaction(Znodes znodes) {
        super(znodes);
        znodes.syncWithLeader();
        startVersion = readVersion();
    }

    /** Creates the tree of a new cluster, unless one exists. */
    public static void initializeCluster(Znodes znodes) {
        if (znodes.findStat(RegistryPaths.BASE) != null) {
            return;
        }
        List<String> directories = new ArrayList<>(List.of(
                RegistryPaths.BASE,
                RegistryPaths.DEPLOYMENTS,
                RegistryPaths.MODELS,
                RegistryPaths.BLOBS,
                RegistryPaths.ENDPOINTS,
                RegistryPaths.LEAVES,
                RegistryPaths.ROOTS));
        if (znodes.findStat("/") == null) {
            directories.addFirst("/"); // The connect string's chroot.
        }
        List<Op> creations = new ArrayList<>();
        directories.forEach(path -> creations.add(znodes.prepareCreate(path, new byte[0], CreateMode.PERSISTENT)));
        ClusterRecord cluster = ClusterRecord.createUnique();
        creations.add(prepareCreate(znodes, RegistryPaths.CLUSTER, cluster));
        creations.add(prepareCreate(znodes, RegistryPaths.TOPOLOGY, Topology.EMPTY.withEpoch(cluster.epoch())));
        znodes.applyOperations(creations);
    }

    public void putCluster(ClusterRecord cluster) {
        putRecord(RegistryPaths.CLUSTER, cluster);
    }

    public void putCatalog(CatalogRecord catalog) {
        putRecord(RegistryPaths.CATALOG, catalog);
    }

    public void putTopology(Topology topology) {
        putRecord(RegistryPaths.TOPOLOGY, topology);
    }

    public void putDeployment(Deployment deployment) {
        putRecord(RegistryPaths.toDeploymentPath(deployment.model()), DeploymentVersion1.of(deployment));
        putRecord(RegistryPaths.toDeploymentVersion2Path(deployment.model()), deployment);
    }

    public void putManifest(ModelManifest manifest) {
        String modelPath = RegistryPaths.toModelPath(manifest.model());
        if (znodes.findStat(modelPath) == null) {
            operations.add(znodes.prepareCreate(modelPath, new byte[0], CreateMode.PERSISTENT));
        }
        putRecord(RegistryPaths.toManifestPath(manifest.model(), manifest.version()), manifest);
    }

    /** The version's manifest must exist, or have been put earlier in this transaction. */
    public void putVerification(VerificationRecord verification) {
        putRecord(RegistryPaths.toVerificationPath(verification.model(), verification.version()), verification);
    }

    public void deleteEndpoint(LeafEndpoint leaf) {
        operations.add(Op.delete(RegistryPaths.toEndpointPath(leaf), Znodes.ANY_VERSION));
    }

    /** Deletes a blob whose last reference this transaction removes. */
    public void deleteBlob(String blobId) {
        operations.addAll(BlobStore.prepareDeletion(znodes, blobId));
    }

    public void discardWrites() {
        operations.clear();
    }

    /** Makes {@code upload} permanent. A record of this transaction must refer to the returned blob. */
    public Blob commitUpload(BlobStore.Upload upload) {
        operations.add(upload.prepareCommit(znodes));
        return upload.getBlob();
    }

    /** Whether no other transaction has committed since this one began, so that its reads are consistent. */
    boolean isCurrent() {
        return readVersion() == startVersion;
    }

    /** Returns false, or throws a retriable {@link ZnodeException}, if the transaction must run again. */
    boolean tryCommit() {
        if (operations.isEmpty()) {
            return isCurrent();
        }
        if (startVersion == UNINITIALIZED) {
            initializeCluster(znodes);
            return false;
        }
        operations.addFirst(Op.setData(RegistryPaths.BASE, new byte[0], startVersion));
        znodes.applyOperations(operations);
        return true;
    }

    private void putRecord(String path, Object record) {
        Object storedRecord = znodes.findRecord(path, record.getClass());
        if (storedRecord == null) {
            operations.add(prepareCreate(znodes, path, record));
        } else if (!storedRecord.equals(record)) {
            operations.add(Op.setData(path, RecordCodec.encodeRecord(record), Znodes.ANY_VERSION));
        }
    }

    private static Op prepareCreate(Znodes znodes, String path, Object record) {
        return znodes.prepareCreate(path, RecordCodec.encodeRecord(record), CreateMode.PERSISTENT);
    }

    private int readVersion() {
        Stat stat = znodes.findStat(RegistryPaths.BASE);
        return stat == null ? UNINITIALIZED : stat.getVersion();
    }
}
