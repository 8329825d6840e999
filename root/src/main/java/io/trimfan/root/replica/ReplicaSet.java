package io.trimfan.root.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.hedge.HedgePolicy;
import io.trimfan.root.scoring.RootStatus.Health;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one partition as a worker sees them. All workers of a root connect to the same subset: the first few usable
 * replicas in a ring that each root enters at its own offset, with the slow ones last. That bounds a root's connections and
 * mirrors at any replica count, and loads the replicas evenly. See journal/replica-subsets.md.
 */
public final class ReplicaSet {
    /** With one replica failed, there are still two to choose from. */
    static final int MIN_SUBSET_SIZE = 3;

    /** An ejection for one late answer ends sooner, and is not worth a new connection. */
    private static final long MAX_USABLE_LATENCY_NANOS = MILLISECONDS.toNanos(120);

    /** Latencies below this count as equal, so that a canary's share of traffic is its share of the leaves. */
    private static final long LATENCY_FLOOR_NANOS = MILLISECONDS.toNanos(10);

    /** A leaf in slow start still gets the calls that would queue at the others. */
    private static final int SLOW_START_COST_FACTOR = 8;

    private final WorkerContext context;
    private final HedgePolicy hedgePolicy;
    private final SlowReplicas slowReplicas;
    private final int rootOrdinal;
    private final String partition;
    private final int partitionHash;
    private final List<Replica> replicas = new ArrayList<>();
    private Set<LeafEndpoint> registeredEndpoints = Set.of();
    private int subsetSize = MIN_SUBSET_SIZE;
    private long linkLatencyNanos;

    ReplicaSet(WorkerContext context, String partition, int rootOrdinal) {
        this.partition = partition;
        partitionHash = partition.hashCode();
        hedgePolicy = context.view().getHedgePolicy(partition);
        slowReplicas = context.view().getSlowReplicas(partition);
        this.context = context;
        this.rootOrdinal = rootOrdinal;
    }

    /**
     * Returns the connection that is likely to answer soonest, or null if none can take a request. Estimates within a
     * factor of two of each other are chosen at random, so that roots with the same stale estimates do not all select one replica.
     * One {@code seed} selects the same combination of leaves in all partitions each time. Those then lack the same rows,
     * which the root fetches and trims once.
     */
    public @Nullable LeafConnection selectConnection(
            Predicate<LeafConnection> filter, Set<String> avoidedLeafIds, long seed, long nowNanos) {
        LeafConnection best = null;
        boolean bestSuspected = true;
        double bestCost = Double.POSITIVE_INFINITY;
        for (int index = 0; index < replicas.size(); index++) {
            LeafConnection connection = replicas.get(index).getConnection();
            if (connection == null
                    || connection.getAnnouncement() == null
                    || !connection.hasCapacity()
                    || !filter.test(connection)) {
                continue;
            }
            double cost = computeCost(connection, avoidedLeafIds.contains(connection.getLeafId()), nowNanos)
                    * getCostFactor(seed, index);
            boolean suspected = connection.isEjected(nowNanos);
            if (suspected == bestSuspected ? cost < bestCost : bestSuspected) {
                best = connection;
                bestCost = cost;
                bestSuspected = suspected;
            }
        }
        return best;
    }

    /** Returns the connections whose leaves have announced a model. */
    public List<LeafConnection> listServingConnections() {
        List<LeafConnection> connections = new ArrayList<>(subsetSize);
        for (Replica replica : replicas) {
            LeafConnection connection = replica.getConnection();
            if (connection != null && connection.getAnnouncement() != null) {
                connections.add(connection);
            }
        }
        return connections;
    }

    /** Returns the leaves whose {@linkplain SlowStart share} is below {@code minShare}, or none if no other leaf is serving. */
    public List<String> findColdLeafIds(double minShare, long nowNanos) {
        List<String> coldLeafIds = new ArrayList<>();
        boolean hasWarmLeaf = false;
        for (Replica replica : replicas) {
            LeafConnection connection = replica.getConnection();
            if (connection == null || connection.getAnnouncement() == null) {
                continue;
            }
            if (connection.getSlowStart().getShare() < minShare) {
                coldLeafIds.add(connection.getLeafId());
            } else {
                hasWarmLeaf |= !connection.isEjected(nowNanos);
            }
        }
        return hasWarmLeaf ? coldLeafIds : List.of();
    }

    public HedgePolicy getHedgePolicy() {
        return hedgePolicy;
    }

    /** Whether a replica is serving, but its send queue is full. */
    public boolean isCongested() {
        return replicas.stream()
                .map(Replica::getConnection)
                .anyMatch(connection ->
                        connection != null && connection.getAnnouncement() != null && !connection.hasCapacity());
    }

    /** Whether a connection is silent, and no other is quick. Another worker's connection to the same leaf may still work. */
    boolean isStalled(long nowNanos) {
        return findMinLatencyNanos(nowNanos) > LATENCY_FLOOR_NANOS
                && replicas.stream().anyMatch(replica -> replica.getHealth() == Health.EJECTED);
    }

    void setLinkLatencyNanos(long latencyNanos) {
        linkLatencyNanos = latencyNanos;
    }

    List<SlowStart> listSlowStarts() {
        List<SlowStart> slowStarts = new ArrayList<>();
        for (Replica replica : replicas) {
            LeafConnection connection = replica.getConnection();
            if (connection != null && connection.needsSlowStart()) {
                slowStarts.add(connection.getSlowStart());
            }
        }
        return slowStarts;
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
        Set<LeafEndpoint> added = new HashSet<>(endpoints);
        replicas.forEach(replica -> added.remove(replica.getEndpoint()));
        added.forEach(endpoint -> replicas.add(new Replica(context, endpoint)));
        replicas.sort(Comparator.comparing(
                Replica::getEndpoint, Comparator.comparing(LeafEndpoint::leafId).thenComparing(LeafEndpoint::address)));
        Collections.rotate(replicas, -rootOrdinal * subsetSize);
    }

    void maintainConnections(long nowNanos) {
        // However many replicas are down, they get as many connection attempts as the smallest subset would.
        long disconnectedCount = replicas.stream()
                .filter(replica -> replica.getStatus().health() == Health.DISCONNECTED)
                .count();
        int delayFactor = Math.max(1, Math.ceilDiv((int) disconnectedCount, MIN_SUBSET_SIZE));
        // Above this latency, a replica is never selected while the quickest one is idle.
        long slowLatencyNanos = (long) (Math.sqrt(2) * findMinLatencyNanos(nowNanos));
        int usableCount = 0;
        for (Replica replica : sortByPreference(nowNanos)) {
            // A leaf that has left the registry keeps a healthy connection: the registry may be the one at fault.
            boolean isRemovable =
                    replica.getHealth() == Health.DISCONNECTED && !registeredEndpoints.contains(replica.getEndpoint());
            replica.maintainConnection(
                    !isRemovable && usableCount < subsetSize, delayFactor, slowLatencyNanos, nowNanos);
            if (isRemovable) {
                replicas.remove(replica);
            } else if (isUsable(replica, nowNanos)) {
                usableCount++;
            }
            if (replica.isPersistentlySlow()) {
                replaceReplica(replica, nowNanos);
            }
        }
    }

    /** An excluded replica comes last, so it is still used if too many others are down. */
    private List<Replica> sortByPreference(long nowNanos) {
        Set<String> slowLeafIds = slowReplicas.getLeafIds(nowNanos);
        List<Replica> sorted = new ArrayList<>(replicas);
        sorted.sort(Comparator.comparing(
                replica -> slowLeafIds.contains(replica.getEndpoint().leafId())));
        return sorted;
    }

    /** Each replacement needs a spare replica and a mirror, so at most one subset's worth is excluded at a time. */
    private void replaceReplica(Replica replica, long nowNanos) {
        int maxCount = Math.min(subsetSize, replicas.size() - subsetSize);
        if (slowReplicas.tryExcludeLeaf(replica.getEndpoint().leafId(), maxCount, nowNanos)) {
            context.metrics().recordReplacement();
        }
    }

    /** The latency is squared, so that a quick replica with a few pending requests still beats an idle slow one. */
    private double computeCost(LeafConnection connection, boolean isCold, long nowNanos) {
        // A cold leaf gets few calls, so its latency does not show a backlog on the link that it would add to.
        double latencyNanos =
                (double) Math.max(estimateLatencyNanos(connection, nowNanos), isCold ? linkLatencyNanos : 0);
        return (isCold ? SLOW_START_COST_FACTOR : 1)
                * (connection.getPendingCount() + 1.0)
                * latencyNanos
                * latencyNanos;
    }

    private static long estimateLatencyNanos(LeafConnection connection, long nowNanos) {
        return Math.max(LATENCY_FLOOR_NANOS, connection.getDetector().estimateLatencyNanos(nowNanos));
    }

    private long findMinLatencyNanos(long nowNanos) {
        long minLatencyNanos = Long.MAX_VALUE;
        for (Replica replica : replicas) {
            LeafConnection connection = replica.getConnection();
            if (connection != null && connection.getAnnouncement() != null) {
                minLatencyNanos = Math.min(minLatencyNanos, estimateLatencyNanos(connection, nowNanos));
            }
        }
        return minLatencyNanos;
    }

    /** Partitions permute the factors differently, so that a request's leaves are not all in one zone. */
    private double getCostFactor(long seed, int index) {
        int memberCount = Math.min(replicas.size(), subsetSize);
        int permutedIndex = index - index % memberCount + Math.floorMod(index + partitionHash, memberCount);
        return new SplittableRandom(seed + permutedIndex).nextDouble(1, 2);
    }

    private boolean isUpToDate(LeafConnection connection) {
        String model = context.view().getTopology().findModel(partition);
        return !connection.hasWithdrawnVersion()
                && (model == null || model.equals(connection.getDefaultVersion().model()));
    }

    private boolean isUsable(Replica replica, long nowNanos) {
        return switch (replica.getHealth()) {
            case SERVING -> isUpToDate(requireNonNull(replica.getConnection()));
            case EJECTED ->
                requireNonNull(replica.getConnection()).getDetector().getSilenceNanos(nowNanos)
                        < MAX_USABLE_LATENCY_NANOS;
            case UNRESPONSIVE, NOT_SERVING, DISCONNECTED, STANDBY -> replica.isConnecting();
        };
    }
}
