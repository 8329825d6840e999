package io.trimfan.registry.admin;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.pool.Assignments;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Transaction;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.CreateMode;

/** Partitions, and the nodes that have registered. */
public final class TopologyAdmin {
    private final RegistrySession session;

    public TopologyAdmin(RegistryClient client) {
        session = client.getSession();
    }

    public Topology getTopology() {
        return session.runTransaction(Transaction::getTopology);
    }

    public Topology addPartitions(Collection<String> partitions) {
        return updateTopology(topology -> topology.addPartitions(partitions));
    }

    public Topology removePartitions(Collection<String> partitions) {
        return updateTopology(topology -> topology.removePartitions(partitions));
    }

    /**
     * Keeps roots from asking those of {@code partitions} that have no model yet, until a leaf serves them or this session ends. So a
     * deployment to new partitions leaves responses complete, and no partition stays unasked after its command.
     */
    public void deferPartitions(Collection<String> partitions) {
        session.runOperation(znodes -> {
            Topology topology = new RecordReader(znodes).getTopology();
            for (String partition : topology.partitions()) {
                // Without any model, no response is complete in either case.
                if (partitions.contains(partition)
                        && topology.findModel(partition) == null
                        && !topology.modelByPartition().isEmpty()) {
                    var _ = znodes.tryOperations(List.of(znodes.prepareCreate(
                            RegistryPaths.toDeferralPath(partition), new byte[0], CreateMode.EPHEMERAL)));
                }
            }
            return true;
        });
    }

    public List<LeafReport> listLeafReports() {
        return session.runTransaction(Transaction::listLeafReports);
    }

    public Assignments getAssignments() {
        return session.runTransaction(Transaction::getAssignments);
    }

    public List<RegisteredLeaf> listLeaves() {
        return session.runTransaction(transaction -> RegisteredLeaf.readLeaves(transaction, _ -> true));
    }

    public List<PublisherRecord> listPublishers() {
        return session.runTransaction(Transaction::listPublishers);
    }

    public List<RootRecord> listRoots() {
        return session.runTransaction(Transaction::listRoots);
    }

    /** Removes offline leaves, and returns the IDs of those that were registered. One that returns registers again. */
    public List<String> deregisterLeaves(Collection<String> leafIds) {
        return session.runTransaction(transaction -> {
            List<RegisteredLeaf> leaves =
                    RegisteredLeaf.readLeaves(transaction, leaf -> leafIds.contains(leaf.leafId()));
            for (RegisteredLeaf leaf : leaves) {
                if (leaf.isOnline()) {
                    throw new TrimfanException(
                            Code.FAILED_PRECONDITION, "leaf '%s' is online; stop it first", leaf.getLeafId());
                }
                transaction.deleteEndpoint(leaf.endpoint());
            }
            return leaves.stream().map(RegisteredLeaf::getLeafId).toList();
        });
    }

    private Topology updateTopology(UnaryOperator<Topology> transition) {
        return session.runTransaction(transaction -> {
            Topology topology = transition.apply(transaction.getTopology());
            transaction.putTopology(topology);
            return topology;
        });
    }
}
