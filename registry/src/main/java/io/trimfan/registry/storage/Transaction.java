package io.trimfan.registry.storage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.DeploymentVersion1;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.Topology;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.RequestRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads, and buffered writes that they do not see. The commit is a compare-and-set on one version for the whole
 * registry, so transactions are serializable: garbage collection cannot race a rollback, nor retirement a deployment.
 */
public final class Transaction extends RecordReader {
    private static final int UNINITIALIZED = -1;

    /** ZooKeeper closes the connection at a request of 1 MiB, with its header and chroot. */
    private static final int MAX_REQUEST_SIZE = 1_044_000;

    /** For both records of a deployment. */
    private static final int MAX_DEPLOYMENT_SIZE = 1_020_000;

    private static final int RETAINED_ID_COUNT = 1024;

    private final long id = ThreadLocalRandom.current().nextLong();
    private final List<Op> operations = new ArrayList<>();
    private final int startVersion;

    Transaction(Znodes znodes) {
        super(znodes);
        znodes.syncWithLeader();
        startVersion = readVersion();
    }

    /** Creates the tree of a new cluster, or the directory that the tree of an earlier release lacks. */
    public static void initializeCluster(Znodes znodes) {
        if (znodes.findStat(RegistryPaths.PUBLISHERS) != null) {
            return;
        }
        if (znodes.findStat(RegistryPaths.BASE) != null) {
            var _ = znodes.tryOperations(
                    List.of(znodes.prepareCreate(RegistryPaths.PUBLISHERS, new byte[0], CreateMode.PERSISTENT)));
            return;
        }
        List<String> directories = new ArrayList<>(List.of(
                RegistryPaths.BASE,
                RegistryPaths.DEPLOYMENTS,
                RegistryPaths.MODELS,
                RegistryPaths.BLOBS,
                RegistryPaths.ENDPOINTS,
                RegistryPaths.LEAVES,
                RegistryPaths.ROOTS,
                RegistryPaths.PUBLISHERS));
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

    public void putStoreRecord(StoreRecord store) {
        putRecord(RegistryPaths.STORE, store);
    }

    public void putTopology(Topology topology) {
        putRecord(RegistryPaths.TOPOLOGY, topology);
    }

    /** Drops the oldest changes of a history that is too large for one request, which would block even a rollback. */
    public void putDeployment(Deployment deployment) {
        Deployment stored = deployment;
        while (stored.history().size() > 1 && computeStoredSize(stored) > MAX_DEPLOYMENT_SIZE) {
            stored = stored.withHistory(
                    stored.history().subList(1, stored.history().size()));
        }
        putRecord(RegistryPaths.toDeploymentPath(stored.model()), DeploymentVersion1.of(stored));
        putRecord(RegistryPaths.toDeploymentVersion2Path(stored.model()), stored);
    }

    /**
     * Rewrites the model's empty znode, so that its modification zxid is that of this transaction. A command of an earlier
     * release leaves an older zxid, which only makes the canary seem to have started earlier.
     */
    public void markCanaryStart(String model) {
        operations.add(Op.setData(RegistryPaths.toModelPath(model), new byte[0], Znodes.ANY_VERSION));
    }

    /** Only for a deployment that no node has seen, since a model's revision must never decrease. */
    public void deleteDeployment(String model) {
        Stream.of(RegistryPaths.toDeploymentVersion2Path(model), RegistryPaths.toDeploymentPath(model))
                .filter(path -> znodes.findStat(path) != null)
                .forEach(path -> operations.add(Op.delete(path, Znodes.ANY_VERSION)));
    }

    /** Returns the models that have a deployment record, which remains after undeployment. */
    public List<String> listDeployedModels() {
        return znodes.listChildren(RegistryPaths.DEPLOYMENTS);
    }

    /** Returns ZooKeeper's number for the leader that last wrote the cluster record, or 0 without that record. */
    public long getClusterLeaderEpoch() {
        Stat stat = znodes.findStat(RegistryPaths.CLUSTER);
        return stat == null ? 0 : stat.getMzxid() >>> Integer.SIZE;
    }

    /** See {@link EpochReports}. */
    public List<Long> listReportedEpochs() {
        ClusterRecord cluster = znodes.findRecord(RegistryPaths.CLUSTER, ClusterRecord.class);
        return cluster == null ? List.of() : EpochReports.listEpochs(znodes, cluster.clusterId());
    }

    public @Nullable RestoreRecord findRestore() {
        return znodes.findRecord(RegistryPaths.RESTORE, RestoreRecord.class);
    }

    public void putRestore(RestoreRecord restore) {
        putRecord(RegistryPaths.RESTORE, restore);
    }

    public void deleteRestore() {
        operations.add(Op.delete(RegistryPaths.RESTORE, Znodes.ANY_VERSION));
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

    /** The transaction runs again if {@code leaf} is online at the commit. */
    public void deleteEndpoint(LeafEndpoint leaf) {
        operations.addAll(Registrations.prepareOfflineDeletion(znodes, leaf));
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
        initializeCluster(znodes);
        if (startVersion == UNINITIALIZED) {
            return false;
        }
        ByteArrayDataOutput ids = ByteStreams.newDataOutput();
        LongStream.concat(LongStream.of(id), readCommittedIds())
                .limit(RETAINED_ID_COUNT)
                .forEach(ids::writeLong);
        operations.addFirst(Op.setData(RegistryPaths.BASE, ids.toByteArray(), startVersion));
        checkRequestSize();
        znodes.applyOperations(operations);
        return true;
    }

    long getId() {
        return id;
    }

    /** Returns the IDs of the latest commits, latest first. A command of an earlier release clears them. */
    LongStream readCommittedIds() {
        LongBuffer ids = ByteBuffer.wrap(requireNonNullElse(znodes.findData(RegistryPaths.BASE), new byte[0]))
                .asLongBuffer();
        return IntStream.range(0, ids.limit()).mapToLong(ids::get);
    }

    private void checkRequestSize() {
        int size =
                RequestRecord.fromRecord(new MultiOperationRecord(operations)).limit();
        if (size > MAX_REQUEST_SIZE) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "the change has %d bytes, and the registry accepts %d at once; change fewer models or leaves per command",
                    size,
                    MAX_REQUEST_SIZE);
        }
    }

    private static int computeStoredSize(Deployment deployment) {
        return RecordCodec.encodeRecord(DeploymentVersion1.of(deployment)).length
                + RecordCodec.encodeRecord(deployment).length;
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
