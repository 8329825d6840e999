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
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one partition as a lane sees them. The lane connects to a subset: the first few usable ones in a
 * ring that each lane of each root enters at its own offset. That bounds the connections per root at any replica count,
 * keeps each of them busy, and loads the replicas evenly.
 */
public final class ReplicaSet {
    /** With one replica failed, there are still two to choose from. */
    static final int SUBSET_SIZE = 3;

    /** An ejection for an ordinary straggler ends sooner, and is not worth a new connection. */
    private static final long MAX_USABLE_LATENCY_NANOS = MILLISECONDS.toNanos(120);

    /** Latencies below this count as equal, so that a canary's share of traffic is its share of the leaves. */
    private static final long LATENCY_FLOOR_NANOS = MILLISECONDS.toNanos(10);

    private final LaneContext context;
    private final HedgePolicy hedgePolicy;
    private final int ringOffset;
    private final int partitionHash;
    private final List<Replica> replicas = new ArrayList<>();
    private Set<LeafEndpoint> registeredEndpoints = Set.of();

    ReplicaSet(LaneContext context, String partition, int ringOffset) {
        partitionHash = partition.hashCode();
        hedgePolicy = context.view().getHedgePolicy(partition);
        this.context = context;
        this.ringOffset = ringOffset;
    }

    /**
     * Returns the connection that is likely to answer soonest, or null if none can take a request. Estimates within a
     * factor of two of each other are chosen at random, so that roots with the same stale estimates do not herd.
     * One {@code seed} selects the same combination of leaves in all partitions each time. Those then lack the same rows,
     * which the root fetches and trims once.
     */
    public @Nullable LeafConnection selectConnection(Predicate<LeafConnection> filter, long seed, long nowNanos) {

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
            double cost = computeCost(connection, nowNanos) * getCostFactor(seed, index);
            boolean suspected = connection.getDetector().isSuspected(nowNanos);
            if (suspected == bestSuspected ? cost < bestCost : bestSuspected) {
                best = connection;
                bestCost = cost;
                bestSuspected = suspected;
            }
        }
        return best;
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

    List<Replica> getReplicas() {
        return replicas;
    }

    void updateEndpoints(Set<LeafEndpoint> endpoints) {
        if (endpoints.equals(registeredEndpoints)) {
            return;
        }
        registeredEndpoints = endpoints;
        Set<LeafEndpoint> added = new HashSet<>(endpoints);
        replicas.forEach(replica -> added.remove(replica.getEndpoint()));
        added.forEach(endpoint -> replicas.add(new Replica(context, endpoint)));
        replicas.sort(Comparator.comparing(
                Replica::getEndpoint, Comparator.comparing(LeafEndpoint::leafId).thenComparing(LeafEndpoint::address)));
        Collections.rotate(replicas, -ringOffset);
    }

    void maintainConnections(long nowNanos) {
        // However many replicas are down, they get as many connection attempts as one subset would.
        long disconnectedCount = replicas.stream()
                .filter(replica -> replica.getStatus().health() == Health.DISCONNECTED)
                .count();
        int delayFactor = Math.max(1, Math.ceilDiv((int) disconnectedCount, SUBSET_SIZE));
        long slowLatencyNanos = computeSlowLatencyNanos(nowNanos);
        int usableCount = 0;
        for (Iterator<Replica> iterator = replicas.iterator(); iterator.hasNext(); ) {
            Replica replica = iterator.next();
            // A leaf that has left the registry keeps a healthy connection: the registry may be the one at fault.
            boolean isRemovable =
                    replica.getHealth() == Health.DISCONNECTED && !registeredEndpoints.contains(replica.getEndpoint());
            replica.maintainConnection(
                    !isRemovable && usableCount < SUBSET_SIZE, delayFactor, slowLatencyNanos, nowNanos);
            if (isRemovable) {
                iterator.remove();

            } else if (isUsable(replica, nowNanos)) {
                usableCount++;
            }
        }
    }

    /** The latency is squared, so that a quick replica with a few pending requests still beats an idle slow one. */
    private static double computeCost(LeafConnection connection, long nowNanos) {
        double latencyNanos = (double) estimateLatencyNanos(connection, nowNanos);
        return (connection.getPendingCount() + 1) * latencyNanos * latencyNanos;
    }

    private static long estimateLatencyNanos(LeafConnection connection, long nowNanos) {
        return Math.max(LATENCY_FLOOR_NANOS, connection.getDetector().estimateLatencyNanos(nowNanos));
    }

    /** Returns the latency above which a replica is never selected while the quickest one is idle. */
    private long computeSlowLatencyNanos(long nowNanos) {
        long minLatencyNanos = Long.MAX_VALUE;
        for (Replica replica : replicas) {
            LeafConnection connection = replica.getConnection();
            if (connection != null && connection.getAnnouncement() != null) {
                minLatencyNanos = Math.min(minLatencyNanos, estimateLatencyNanos(connection, nowNanos));
            }
        }
        return (long) (Math.sqrt(2) * minLatencyNanos);
    }

    /** Partitions permute the factors differently, so that a request's leaves are not all in one zone. */
    private double getCostFactor(long seed, int index) {
        int subsetSize = Math.min(replicas.size(), SUBSET_SIZE);
        int permutedIndex = index - index % subsetSize + Math.floorMod(index + partitionHash, subsetSize);
        return new SplittableRandom(seed + permutedIndex).nextDouble(1, 2);
    }

    private static boolean isUsable(Replica replica, long nowNanos) {
        return switch (replica.getHealth()) {
            case SERVING -> true;
            case EJECTED ->
                requireNonNull(replica.getConnection()).getDetector().getSilenceNanos(nowNanos)
                        < MAX_USABLE_LATENCY_NANOS;
            case NOT_SERVING, DISCONNECTED, STANDBY -> replica.isConnecting();
        };
    }
}
