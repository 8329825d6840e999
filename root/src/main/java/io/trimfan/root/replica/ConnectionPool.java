package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** All leaf connections of one worker. Only the worker's thread accesses it, except where noted. */
public final class ConnectionPool {
    private static final long MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    /** Bounds a worker's connections, unless there are so many partitions that the smallest subsets have more. */
    private static final int TARGET_LEAF_COUNT = 128;

    /** More replicas than this could score more than one worker can send. */
    private static final int MAX_REPLICAS_PER_WORKER = 3;

    private final WorkerContext context;
    private final ReplicaOrder order;
    private final Map<String, ReplicaSet> replicaSets = new LinkedHashMap<>();
    private volatile List<Replica> replicas = List.of();
    private volatile boolean connected;
    private volatile int stalledPartitionCount;
    private @Nullable CatalogRelay catalogRelay;
    private List<LeafEndpoint> leaves = List.of();
    private int subsetSize;
    private boolean registryRead;

    public ConnectionPool(WorkerContext context, ReplicaOrder order) {
        this.context = context;
        this.order = order;
    }

    /** Lets {@code relay} use this pool's connections. Call before {@link #start}. */
    public void setCatalogRelay(CatalogRelay relay) {
        catalogRelay = relay;
    }

    /** Starts following the cluster view. Thread-safe. */
    public void start() {
        context.view().addListener(() -> context.scheduler().execute(this::applyView));
        context.scheduler().execute(this::runMaintenance);
    }

    public ReplicaSet getReplicaSet(String partition) {
        // A capturing lambda costs a JNI call under the root's JVM options, so this avoids computeIfAbsent.
        ReplicaSet replicaSet = replicaSets.get(partition);
        if (replicaSet == null) {
            replicaSet = new ReplicaSet(context, partition, order);
            replicaSets.put(partition, replicaSet);
        }
        return replicaSet;
    }

    /** Whether every leaf that was registered at the start has answered or failed. Thread-safe. */
    public boolean isConnected() {
        return connected;
    }

    /** Returns the number of partitions that have a silent connection and no quick one. Thread-safe. */
    public int getStalledPartitionCount() {
        return stalledPartitionCount;
    }

    /** Thread-safe. */
    public List<ReplicaStatus> getReplicaStatuses(String partition) {
        return replicas.stream()
                .filter(replica -> replica.getEndpoint().partition().equals(partition))
                .map(Replica::createStatus)
                .toList();
    }

    /** With few partitions a root has connections to spare, and can send more than the smallest subset could score. */
    static int computeSubsetSize(int partitionCount, int workerCount) {
        return Math.max(
                ReplicaSet.MIN_SUBSET_SIZE,
                Math.min(TARGET_LEAF_COUNT / Math.max(1, partitionCount), MAX_REPLICAS_PER_WORKER * workerCount));
    }

    private void applyView() {
        registryRead = true;
        updateEndpoints(
                context.view().getLeaves(),
                computeSubsetSize(context.view().getTopology().partitions().size(), context.workerCount()));
        maintainConnections();
        for (Replica replica : replicas) {
            LeafConnection connection = replica.getConnection();
            if (connection != null) {
                connection.forwardDesiredState();
            }
        }
    }

    private void updateEndpoints(List<LeafEndpoint> newLeaves, int newSubsetSize) {
        // Most changes are those of a deployment, which keep the registry's instance of the list.
        if (newLeaves.equals(leaves) && newSubsetSize == subsetSize) {
            return;
        }
        leaves = newLeaves;
        subsetSize = newSubsetSize;
        Map<String, Set<LeafEndpoint>> endpoints =
                leaves.stream().collect(Collectors.groupingBy(LeafEndpoint::partition, Collectors.toSet()));
        replicaSets.keySet().forEach(partition -> endpoints.putIfAbsent(partition, Set.of()));
        endpoints.forEach((partition, members) -> getReplicaSet(partition).updateEndpoints(members, subsetSize));
    }

    private void runMaintenance() {
        context.scheduler().schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
        maintainConnections();
        if (catalogRelay != null) {
            catalogRelay.poll(replicas, context.scheduler().getNanoTime());
        }
    }

    private void maintainConnections() {
        long nowNanos = context.scheduler().getNanoTime();
        List<Replica> allReplicas = new ArrayList<>(replicas.size());
        int stalledCount = 0;
        for (ReplicaSet replicaSet : replicaSets.values()) {
            replicaSet.maintainConnections(nowNanos);
            allReplicas.addAll(replicaSet.getReplicas());
            stalledCount += replicaSet.isStalled(nowNanos) ? 1 : 0;
        }
        replicas = allReplicas;
        stalledPartitionCount = stalledCount;
        if (!connected && registryRead) {
            connected = allReplicas.stream().noneMatch(replica -> replica.isConnecting(nowNanos));
        }
    }
}
