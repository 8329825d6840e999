package io.trimfan.registryserver;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.Topology;
import io.trimfan.registry.storage.ClusterRecord;
import io.trimfan.registry.storage.RecordCodec;
import io.trimfan.registry.storage.RegistryPaths;
import java.util.List;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;

/**
 * The cluster and the registry epoch of one member's log. ZooKeeper's own epochs start again on empty disks, so they do
 * not order a lost disk and its successors.
 *
 * @param hasContent whether the log has a partition, a catalog or a model, other than those of an unfinished restore
 * @param committed whether the member has seen a quorum serve {@code cluster}, so that no election can discard it
 */
record MemberLogStatus(int id, ClusterRecord cluster, boolean hasContent, boolean hasPartition, boolean committed) {
    private static final ClusterRecord NO_CLUSTER = new ClusterRecord("", 0);

    static MemberLogStatus createEmpty(int id) {
        return new MemberLogStatus(id, NO_CLUSTER, false, false, false);
    }

    /** The result is not {@link #committed}. */
    static MemberLogStatus readStatus(int id, DataTree tree) {
        try {
            ClusterRecord cluster = readRecord(tree, RegistryPaths.CLUSTER, ClusterRecord.class);
            boolean hasPartition = !readRecord(tree, RegistryPaths.TOPOLOGY, Topology.class)
                    .partitions()
                    .isEmpty();
            boolean hasRecords = tree.getNode(RegistryPaths.CATALOG) != null
                    || !tree.getChildren(RegistryPaths.MODELS, null, null).isEmpty();
            boolean hasContent = hasPartition || (hasRecords && tree.getNode(RegistryPaths.RESTORE) == null);
            return new MemberLogStatus(id, cluster, hasContent, hasPartition, false);
        } catch (NoNodeException | TrimfanException _) {
            return createEmpty(id);
        }
    }

    MemberLogStatus withCommitted(boolean isCommitted) {
        return new MemberLogStatus(id, cluster, hasContent, hasPartition, isCommitted);
    }

    boolean hasCluster() {
        return !cluster.equals(NO_CLUSTER);
    }

    /** Whether {@code other} has another cluster, which could overwrite this log's content. Only an operator can choose. */
    boolean conflictsWith(MemberLogStatus other) {
        return hasContent && other.hasCluster() && !hasSameCluster(other);
    }

    /**
     * Whether this log can be given up: its cluster is unused beside one with content, or a quorum has a later epoch of it.
     * One member's later epoch proves nothing, since it may have begun while the other disks were not mounted.
     */
    boolean isSupersededBy(List<MemberLogStatus> others, int memberCount) {
        long laterCount = others.stream().filter(this::isSucceededBy).count();
        return laterCount > memberCount / 2
                || (!hasContent && others.stream().anyMatch(other -> other.conflictsWith(this)));
    }

    /** Whether a quorum with the member of {@code serving} is in another epoch, whose zxids may mean other changes than this log's. */
    boolean mayDivergeFrom(MemberLogStatus serving) {
        return serving.committed && hasSameCluster(serving) && serving.cluster.epoch() != cluster.epoch();
    }

    /** An earlier epoch needs a majority of {@code serving}, because a leader that was paused still reports that it serves. */
    boolean isReplacedBy(List<MemberLogStatus> serving, int memberCount) {
        List<MemberLogStatus> diverging =
                serving.stream().filter(this::mayDivergeFrom).toList();
        return diverging.size() > memberCount / 2 || diverging.stream().anyMatch(this::isSucceededBy);
    }

    /** A restore fills a new cluster with all but the partitions, and then gives it the backup's ID and a later epoch. */
    private boolean isSucceededBy(MemberLogStatus other) {
        return other.committed
                && other.cluster.epoch() > cluster.epoch()
                && (hasSameCluster(other) || (!hasPartition && other.conflictsWith(this)));
    }

    private boolean hasSameCluster(MemberLogStatus other) {
        return other.cluster.clusterId().equals(cluster.clusterId());
    }

    private static <T> T readRecord(DataTree tree, String path, Class<T> type) throws NoNodeException {
        return RecordCodec.decodeRecord(tree.getData(path, new Stat(), null), type, path);
    }
}
