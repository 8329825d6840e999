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
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one partition as a worker sees them. All workers of a root connect to the same subset: the first few usable
 * replicas in a ring that each root enters at its own offset, with the slow ones last. That bounds a root's connections
 * at any replica count, and loads the replicas evenly. See journal/replica-subsets.md.
 */
public final class ReplicaSet {
    /** With one replica failed, there are still two to choose from. */
    static final int MIN_SUBSET_SIZE = 3;

    /** An ejection for one late answer ends sooner, and is not worth a new connection. */
    private static final long MAX_USABLE_LATENCY_NANOS = MILLISECONDS.toNanos(120);

    /** Latencies below this count as equal, so that a canary's share of traffic is its share of the leaves. */
    private static final long LATENCY_FLOOR_NANOS = MILLISECONDS.toNanos(10);

    private static final int EJECTED_RANK = 3;

    private final WorkerContext context;
    private final HedgePolicy hedgePolicy;
    private final SlowReplicas slowReplicas;
    private final int rootOrdinal;
    private final String partition;
    private final int partitionHash;
    private final List<Replica> replicas = new ArrayList<>();
    private Set<LeafEndpoint> registeredEndpoints = Set.of();
    private int subsetSize = MIN_SUBSET_SIZE;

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
     * One {@code seed} selects the same combination of leaves in all partitions each time.
     *
     * @param ranking replicas of a lower rank come first, unless they are ejected. Ranks are below {@link #EJECTED_RANK}.
     */
    public @Nullable LeafConnection selectConnection(
            Predicate<LeafConnection> filter, ToIntFunction<LeafConnection> ranking, long seed, long nowNanos) {
        LeafConnection best = null;
        int bestRank = Integer.MAX_VALUE;
        double bestCost = Double.POSITIVE_INFINITY;
        for (int index = 0; index < replicas.size(); index++) {
            LeafConnection connection = replicas.get(index).getConnection();
            if (connection == null
                    || connection.getAnnouncement() == null
                    || !connection.hasCapacity()
                    || !filter.test(connection)) {
                continue;
            }
            double cost = computeCost(connection, nowNanos) * getCostFactor(seed, index);
            int rank = (connection.isEjected(nowNanos) ? EJECTED_RANK : 0) + ranking.applyAsInt(connection);
            if (rank == bestRank ? cost < bestCost : rank < bestRank) {
                best = connection;
                bestCost = cost;
                bestRank = rank;
            }
        }
        return best;
    }

    /** Whether the connection to any serving replica satisfies {@code condition}. */
    public boolean hasConnection(Predicate<LeafConnection> condition) {
        for (int index = 0; index < replicas.size(); index++) {
            LeafConnection connection = replicas.get(index).getConnection();
            if (connection != null && connection.getAnnouncement() != null && condition.test(connection)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the serving connections if any of them may lack resident rows, and otherwise none. */
    public List<LeafConnection> listConnectionsIfLagging() {
        for (int index = 0; index < replicas.size(); index++) {
            LeafConnection lagging = replicas.get(index).getConnection();
            if (lagging != null && lagging.isLagging()) {
                return replicas.stream()
                        .map(Replica::getConnection)
                        .filter(connection -> connection != null && connection.getAnnouncement() != null)
                        .toList();
            }
        }
        return List.of();
    }

    public HedgePolicy getHedgePolicy() {
        return hedgePolicy;
    }

    /** Whether a replica is serving, but its send queue is full. */
    public boolean isCongested() {
        return hasConnection(connection -> !connection.hasCapacity());
    }

    /** Whether a connection is silent, and no other is quick. Another worker's connection to the same leaf may still work. */
    boolean isStalled(long nowNanos) {
        return findMinLatencyNanos(nowNanos) > LATENCY_FLOOR_NANOS
                && replicas.stream().anyMatch(replica -> replica.getHealth() == Health.EJECTED);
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

    /** Each replacement needs a spare replica, so at most one subset's worth is excluded at a time. */
    private void replaceReplica(Replica replica, long nowNanos) {
        int maxCount = Math.min(subsetSize, replicas.size() - subsetSize);
        if (slowReplicas.tryExcludeLeaf(replica.getEndpoint().leafId(), maxCount, nowNanos)) {
            context.metrics().recordReplacement();
        }
    }

    /** The latency is squared, so that a quick replica with a few pending requests still beats an idle slow one. */
    private static double computeCost(LeafConnection connection, long nowNanos) {
        double latencyNanos = (double) estimateLatencyNanos(connection, nowNanos);
        return (connection.getPendingCount() + 1.0) * latencyNanos * latencyNanos;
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
