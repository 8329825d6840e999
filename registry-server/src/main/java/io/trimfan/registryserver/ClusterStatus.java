package io.trimfan.registryserver;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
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
 * @param hasContent whether the log has a partition or a model, which a start on unmounted volumes does not create
 * @param committed whether the member has seen a quorum serve {@code cluster}, so that no election can discard it
 */
record ClusterStatus(int id, ClusterRecord cluster, boolean hasContent, boolean committed) {
    private static final ClusterRecord NO_CLUSTER = new ClusterRecord("", 0);

    static ClusterStatus createEmpty(int id) {
        return new ClusterStatus(id, NO_CLUSTER, false, false);
    }

    /** The result is not {@link #committed}. */
    static ClusterStatus readStatus(int id, DataTree tree) {
        try {
            ClusterRecord cluster = readRecord(tree, RegistryPaths.CLUSTER, ClusterRecord.class);
            boolean hasContent =
                    !tree.getChildren(RegistryPaths.MODELS, null, null).isEmpty()
                            || !readRecord(tree, RegistryPaths.TOPOLOGY, Topology.class)
                                    .partitions()
                                    .isEmpty();
            return new ClusterStatus(id, cluster, hasContent, false);
        } catch (NoNodeException | TrimfanException _) {
            return createEmpty(id);
        }
    }

    ClusterStatus withCommitted(boolean isCommitted) {
        return new ClusterStatus(id, cluster, hasContent, isCommitted);
    }

    boolean hasCluster() {
        return !cluster.equals(NO_CLUSTER);
    }

    /** Whether the cluster has begun an epoch without this log, or a quorum has the content of one other cluster. */
    boolean isSupersededBy(List<ClusterStatus> others, int memberCount) {
        Multiset<String> otherClusterIds = HashMultiset.create();
        for (ClusterStatus other : others) {
            if (!hasCluster() || !other.committed) {
                continue;
            }
            if (other.cluster.clusterId().equals(cluster.clusterId())) {
                if (other.cluster.epoch() > cluster.epoch()) {
                    return true;
                }
            } else if (other.hasContent) {
                otherClusterIds.add(other.cluster.clusterId());
            }
        }
        return otherClusterIds.entrySet().stream().anyMatch(entry -> entry.getCount() > memberCount / 2);
    }

    private static <T> T readRecord(DataTree tree, String path, Class<T> type) throws NoNodeException {
        return RecordCodec.decodeRecord(tree.getData(path, new Stat(), null), type, path);
    }
}
