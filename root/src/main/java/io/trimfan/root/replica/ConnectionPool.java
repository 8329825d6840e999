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

/** All leaf connections of one lane. Only the lane's thread accesses it, except where noted. */
public final class ConnectionPool {
    private static final long MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    private final LaneContext context;
    private final int ringOffset;
    private final Map<String, ReplicaSet> replicaSets = new LinkedHashMap<>();
    private volatile List<Replica> replicas = List.of();
    private volatile boolean connected;
    private boolean registryRead;

    /** Roots with consecutive values of {@code rootOrdinal} load the replicas exactly evenly. */
    public ConnectionPool(LaneContext context, int rootOrdinal, int laneIndex) {
        this.context = context;
        ringOffset = rootOrdinal + laneIndex * ReplicaSet.SUBSET_SIZE;
    }

    /** Starts following the cluster view. Thread-safe. */
    public void start() {
        context.view().addListener(() -> context.scheduler().execute(this::applyView));
        context.scheduler().execute(this::runMaintenance);
    }

    public ReplicaSet getReplicaSet(String partition) {
        return replicaSets.computeIfAbsent(partition, _ -> new ReplicaSet(context, partition, ringOffset));
    }

    /** Whether every leaf that was registered at the start has answered or failed. Thread-safe. */
    public boolean isConnected() {
        return connected;
    }

    /** Thread-safe. */
    public List<ReplicaStatus> getReplicaStatuses(String partition) {
        return replicas.stream()
                .filter(replica -> replica.getEndpoint().partition().equals(partition))
                .map(Replica::getStatus)
                .toList();
    }

    private void applyView() {
        registryRead = true;
        Map<String, Set<LeafEndpoint>> endpoints = context.view().getLeaves().stream()
                .collect(Collectors.groupingBy(LeafEndpoint::partition, Collectors.toSet()));
        replicaSets.keySet().forEach(partition -> endpoints.putIfAbsent(partition, Set.of()));
        endpoints.forEach((partition, members) -> getReplicaSet(partition).updateEndpoints(members));
        maintainConnections();
        for (Replica replica : replicas) {
            LeafConnection connection = replica.getConnection();
            if (connection != null) {
                connection.forwardDesiredState();
            }
        }
    }

    private void runMaintenance() {
        context.scheduler().schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
        maintainConnections();
    }

    private void maintainConnections() {
        long nowNanos = context.scheduler().getNanoTime();
        List<Replica> allReplicas = new ArrayList<>();
        for (ReplicaSet replicaSet : replicaSets.values()) {
            replicaSet.maintainConnections(nowNanos);
            allReplicas.addAll(replicaSet.getReplicas());
        }
        replicas = allReplicas;
        if (!connected && registryRead) {
            connected = allReplicas.stream().noneMatch(Replica::isConnecting);
        }
    }
}
