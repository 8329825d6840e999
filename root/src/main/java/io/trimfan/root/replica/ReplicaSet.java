package io.trimfan.root.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.balance.HedgePolicy;
import io.trimfan.balance.PeerSelector;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.root.scoring.RootStatus.Health;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one partition as a worker sees them. It connects to a subset, the first few usable ones in the root's {@link
 * ReplicaOrder}, which bounds a root's connections at any replica count.
 */
public final class ReplicaSet {
    /** The rank of a replica that must not be selected. */
    public static final int INELIGIBLE = Integer.MAX_VALUE;

    /** Added to the rank of a replica that is ejected. */
    public static final int EJECTED_RANK = 10;

    /** With one replica failed and one slow, a call still has a replica and a hedge. See journal/replica-cost.md. */
    static final int MIN_SUBSET_SIZE = 4;

    /** An ejection for one late answer ends sooner, and is not worth a new connection. */
    private static final long MAX_USABLE_SILENCE_NANOS = MILLISECONDS.toNanos(120);

    /** However many replicas are down, they get as many connection attempts as this many would. */
    private static final int MAX_RECONNECTING_COUNT = 3;

    private final WorkerContext context;
    private final HedgePolicy hedgePolicy;
    private final ReplicaOrder order;
    private final String partition;
    private final List<Replica> replicas = new ArrayList<>();
    private Set<LeafEndpoint> registeredEndpoints = Set.of();
    private int subsetSize = MIN_SUBSET_SIZE;
    private @Nullable LeafConnection latestSelection;
    private long latestSeed;

    ReplicaSet(WorkerContext context, String partition, ReplicaOrder order) {
        this.context = context;
        this.partition = partition;
        this.order = order;
        hedgePolicy = context.view().getHedgePolicy(partition);
    }

    /**
     * Selects by cost among the connections of the lowest rank that can take a frame. Returns null if there is none.
     *
     * @param ranking returns a serving connection's rank, which is at least 0, or {@link #INELIGIBLE}
     * @param prefersOwnZone false for a repeated call, since the fault may be the zone's
     * @param seed calls with the same seed select the same connection while it has the lowest rank, so that their frames share a write
     */
    public @Nullable LeafConnection selectConnection(
            ToIntFunction<LeafConnection> ranking, boolean prefersOwnZone, long seed, long nowNanos) {
        if (seed == latestSeed && rankConnection(latestSelection, ranking, nowNanos) == 0) {
            return latestSelection;
        }
        PeerSelector<LeafConnection> selector = new PeerSelector<>(seed);
        for (int index = 0; index < replicas.size(); index++) {
            Replica replica = replicas.get(index);
            LeafConnection connection = replica.getServingConnection();
            int rank = rankConnection(connection, ranking, nowNanos);
            if (connection != null && rank != INELIGIBLE) {
                double zoneFactor = prefersOwnZone && order.isRemote(replica.getEndpoint())
                        ? PeerSelector.REMOTE_ZONE_COST_FACTOR
                        : 1;
                double cost = seed == latestSeed && connection.equals(latestSelection)
                        ? 0
                        : zoneFactor * connection.getMonitor().computeCost(nowNanos);
                selector.addCandidate(connection, connection.getLeafId().hashCode(), rank, cost);
            }
        }
        latestSeed = seed;
        latestSelection = selector.getSelection();
        return latestSelection;
    }

    /** Returns the connections among which {@link #selectConnection} would now choose. */
    public List<LeafConnection> listCandidates(ToIntFunction<LeafConnection> ranking, long nowNanos) {
        List<LeafConnection> candidates = new ArrayList<>(subsetSize);
        int minRank = INELIGIBLE;
        for (int index = 0; index < replicas.size(); index++) {
            LeafConnection connection = replicas.get(index).getServingConnection();
            int rank = rankConnection(connection, ranking, nowNanos);
            if (rank < minRank) {
                minRank = rank;
                candidates.clear();
            }
            if (connection != null && rank == minRank && rank != INELIGIBLE) {
                candidates.add(connection);
            }
        }
        return candidates;
    }

    /** Returns every connection whose leaf accepts requests. */
    public List<LeafConnection> listServingConnections() {
        List<LeafConnection> connections = new ArrayList<>(subsetSize);
        for (int index = 0; index < replicas.size(); index++) {
            LeafConnection connection = replicas.get(index).getServingConnection();
            if (connection != null) {
                connections.add(connection);
            }
        }
        return connections;
    }

    public HedgePolicy getHedgePolicy() {
        return hedgePolicy;
    }

    /** Whether a replica is serving, but its send queue is full. */
    public boolean isCongested() {
        return !listServingConnections().stream().allMatch(LeafConnection::hasCapacity);
    }

    /** Whether a connection is ejected, and no other is usually about as quick. Another worker's connection to the same leaf may still work. */
    boolean isStalled(long nowNanos) {
        List<LeafConnection> connections = listServingConnections();
        for (LeafConnection connection : connections) {
            if (connection.isEjected(nowNanos)
                    && connections.stream()
                            .noneMatch(other -> !other.isEjected(nowNanos)
                                    && other.getMonitor().isUsuallyAsQuickAs(connection.getMonitor()))) {
                return true;
            }
        }
        return false;
    }

    List<Replica> getReplicas() {
        return replicas;
    }

    void updateEndpoints(Set<LeafEndpoint> endpoints, int newSubsetSize) {
        if (endpoints.equals(registeredEndpoints) && newSubsetSize == subsetSize) {
            return;
        }
        registeredEndpoints = endpoints;
        subsetSize = newSubsetSize;
        Map<LeafEndpoint, Replica> replicaByEndpoint = new HashMap<>();
        replicas.forEach(replica -> replicaByEndpoint.put(replica.getEndpoint(), replica));
        endpoints.forEach(endpoint -> replicaByEndpoint.computeIfAbsent(endpoint, _ -> new Replica(context, endpoint)));
        replicas.clear();
        order.sortEndpoints(replicaByEndpoint.keySet(), subsetSize)
                .forEach(endpoint -> replicas.add(requireNonNull(replicaByEndpoint.get(endpoint))));
    }

    void maintainConnections(long nowNanos) {
        int disconnectedCount = 0;
        for (Replica replica : replicas) {
            disconnectedCount += replica.getMaintainedHealth() == Health.DISCONNECTED ? 1 : 0;
        }
        int delayFactor = Math.max(1, Math.ceilDiv(disconnectedCount, MAX_RECONNECTING_COUNT));
        String model = context.view().getTopology().findModel(partition);
        int usableCount = 0;
        for (Replica replica : List.copyOf(replicas)) {
            // A leaf that has left the registry keeps a healthy connection: the registry may be the one at fault.
            boolean isRemovable = replica.getHealth(nowNanos) == Health.DISCONNECTED
                    && !registeredEndpoints.contains(replica.getEndpoint());
            boolean isRequired = !isRemovable && usableCount < subsetSize;
            if (isRequired
                    && replica.getMaintainedHealth() == Health.STANDBY
                    && replicas.indexOf(replica) >= subsetSize) {
                context.metrics().recordReplacement();
            }
            replica.maintainConnection(isRequired, delayFactor, nowNanos);
            if (isRemovable) {
                replicas.remove(replica);
            } else if (isUsable(replica, model, nowNanos)) {
                usableCount++;
            }
        }
    }

    private static int rankConnection(
            @Nullable LeafConnection connection, ToIntFunction<LeafConnection> ranking, long nowNanos) {
        if (connection == null || connection.getAnnouncement() == null || !connection.hasCapacity()) {
            return INELIGIBLE;
        }
        int rank = ranking.applyAsInt(connection);
        return rank != INELIGIBLE && connection.isEjected(nowNanos) ? rank + EJECTED_RANK : rank;
    }

    private static boolean isUpToDate(LeafConnection connection, @Nullable String model) {
        return !connection.hasWithdrawnVersion()
                && (model == null || model.equals(connection.getDefaultVersion().model()));
    }

    private static boolean isUsable(Replica replica, @Nullable String model, long nowNanos) {
        return switch (replica.getHealth(nowNanos)) {
            case SERVING -> isUpToDate(requireNonNull(replica.getConnection()), model);
            case EJECTED ->
                requireNonNull(replica.getConnection()).getMonitor().getSilenceNanos(nowNanos)
                        < MAX_USABLE_SILENCE_NANOS;
            case UNRESPONSIVE, NOT_SERVING, DISCONNECTED, STANDBY -> replica.isConnecting(nowNanos);
        };
    }
}
