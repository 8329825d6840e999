package io.trimfan.core.pool;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import io.trimfan.core.pool.LeafReport.State;
import io.trimfan.core.pool.PartitionDemand.Basis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides the pooled leaves' partitions. It is a pure function, and the order of the reports does not matter. */
public final class PoolPlanner {
    /*
     * New leaves are apportioned by highest load per thread, which minimizes the maximum load, and gives the same counts whether they
     * arrive together or one by one. A move for load must leave the donor with less load than the receiver had, by a margin. So each
     * lowers the sorted list of loads, and a reverse move needs a change of the weights by the margin squared. See journal/leaf-pool.md.
     */
    public static final int MIN_REPLICA_COUNT = 2;

    private static final double MOVE_MARGIN = 1.15;

    /** A slower leaf would take long to load, and add little. */
    private static final double MIN_MOVER_SPEED = 0.7;

    /** A moving leaf spends as much CPU time on its load as on frames, so only one leaf in this many moves at a time. */
    private static final int LEAVES_PER_MOVE = 50;

    /** A new leaf counts as this many more of a partition's replicas for each by which it skews that partition's zones. */
    private static final double ZONE_SKEW_PENALTY = 0.5;

    private record Placement(LeafReport leaf, PlannedPartition partition) {}

    private final PoolSnapshot snapshot;
    private final List<LeafReport> reports;
    private final List<String> zones;
    private final Map<String, PlannedPartition> partitions = new LinkedHashMap<>();
    private final Map<String, String> targetByLeaf;
    private final Set<String> spareLeafIds = new HashSet<>();

    private PoolPlanner(PoolSnapshot snapshot) {
        this.snapshot = snapshot;
        reports = snapshot.reports().stream()
                .sorted(comparing(LeafReport::leafId))
                .toList();
        zones = reports.stream()
                .map(leaf -> nullToEmpty(leaf.zone()))
                .distinct()
                .toList();
        snapshot.demands().forEach(demand -> partitions.put(demand.partition(), new PlannedPartition(demand)));
        targetByLeaf = new HashMap<>(snapshot.assignments().partitionByLeaf());
    }

    public static Assignments planAssignments(PoolSnapshot snapshot) {
        PoolPlanner planner = new PoolPlanner(snapshot);
        List<LeafReport> freeLeaves = planner.addAssignedLeaves();
        planner.cancelUnsafeMoves();
        planner.placeLeaves(freeLeaves);
        planner.startMoves();
        return new Assignments(planner.targetByLeaf, planner.spareLeafIds);
    }

    /** Fills the partitions with their working leaves, and returns the pooled leaves that have none. */
    private List<LeafReport> addAssignedLeaves() {
        targetByLeaf.values().removeIf(partition -> findDeployed(partition) == null);
        List<LeafReport> freeLeaves = new ArrayList<>();
        for (LeafReport leaf : reports) {
            String assigned = targetByLeaf.remove(leaf.leafId());
            // A leaf without an assignment keeps what it serves, as after a restore of the registry.
            PlannedPartition partition = findDeployed(leaf.pooled() && assigned != null ? assigned : leaf.partition());
            if (partition != null) {
                addReplica(leaf, partition);
            } else if (leaf.pooled()) {
                freeLeaves.add(leaf);
            }
        }
        Predicate<LeafReport> isFaulty =
                leaf -> leaf.state() == State.FAILED || snapshot.slowLeafIds().contains(leaf.leafId());
        for (PlannedPartition partition : partitions.values()) {
            // If most replicas fail, the model is at fault, and replacements would fail too.
            if (2 * partition.countReplicas(isFaulty) <= partition.replicas.size()) {
                partition.replicas.removeIf(isFaulty);
            }
        }
        return freeLeaves;
    }

    /** A mover stays if its partition has lost another replica meanwhile, or if a canary has selected it. So does one whose load has failed, since a retry may succeed. */
    private void cancelUnsafeMoves() {
        for (LeafReport leaf : reports) {
            PlannedPartition source = findDeployed(leaf.partition());
            if (source != null
                    && leaf.state() != State.LOADING
                    && hasOtherTarget(leaf)
                    && (snapshot.canaryLeafIds().contains(leaf.leafId())
                            || source.countReplicas(source::isServedBy) < MIN_REPLICA_COUNT)) {
                moveReplica(leaf, source);
            }
        }
    }

    private void placeLeaves(List<LeafReport> freeLeaves) {
        Map<String, List<LeafReport>> leavesByZone = new LinkedHashMap<>();
        freeLeaves.forEach(leaf -> leavesByZone
                .computeIfAbsent(nullToEmpty(leaf.zone()), _ -> new ArrayList<>())
                .add(leaf));
        freeLeaves.forEach(leaf -> spareLeafIds.add(leaf.leafId()));
        Comparator<Placement> order = comparingInt((Placement each) -> rankShortage(each.partition))
                .thenComparingInt(
                        each -> each.partition.replicas.size() < MIN_REPLICA_COUNT ? computeZoneSkew(each) : 0)
                .thenComparingDouble(each -> -each.partition.computeLoad(
                        ZONE_SKEW_PENALTY * computeZoneSkew(each) * each.leaf.threadCount()))
                .thenComparingInt(each -> -requireNonNull(leavesByZone.get(nullToEmpty(each.leaf.zone())))
                        .size());
        while (!leavesByZone.isEmpty() && !partitions.isEmpty()) {
            Placement best = partitions.values().stream()
                    .flatMap(partition ->
                            leavesByZone.values().stream().map(leaves -> new Placement(leaves.getFirst(), partition)))
                    .min(order)
                    .orElseThrow();
            List<LeafReport> zoneLeaves = requireNonNull(leavesByZone.get(nullToEmpty(best.leaf.zone())));
            LeafReport leaf =
                    Collections.min(zoneLeaves, comparingInt(each -> best.partition.countOnHost(each.host())));
            zoneLeaves.remove(leaf);
            leavesByZone.values().removeIf(List::isEmpty);
            addReplica(leaf, best.partition);
        }
    }

    /** Partitions with a model get their first replicas first. */
    private static int rankShortage(PlannedPartition partition) {
        int replicaCount = partition.replicas.size();
        if (replicaCount >= MIN_REPLICA_COUNT) {
            return MIN_REPLICA_COUNT + 1;
        }
        return partition.hasModel() ? replicaCount : MIN_REPLICA_COUNT;
    }

    /** Returns how many more replicas the partition has in the leaf's zone than in its emptiest one. */
    private int computeZoneSkew(Placement placement) {
        int minCount = zones.stream()
                .mapToInt(zone -> placement.partition.countInZone(zone.isEmpty() ? null : zone))
                .min()
                .orElseThrow();
        return placement.partition.countInZone(placement.leaf.zone()) - minCount;
    }

    private void startMoves() {
        int maxCount = Math.max(MIN_REPLICA_COUNT, reports.size() / LEAVES_PER_MOVE);
        long movingCount = reports.stream().filter(this::isMoving).count();
        // A leaf without the memory for two tables leaves its partition first, and is then only known to be loading.
        long loadingCount = reports.stream()
                .filter(leaf -> leaf.state() == State.LOADING && targetByLeaf.containsKey(leaf.leafId()))
                .count();
        for (; movingCount < maxCount; movingCount++) {
            boolean mayRebalance = movingCount + loadingCount < maxCount;
            Optional<Placement> move = partitions.values().stream()
                    .filter(partition -> partition.hasModel()
                            && !snapshot.waitingPartitions().contains(partition.getName()))
                    .sorted(comparingInt(PoolPlanner::rankShortage).thenComparingDouble(each -> -computeNeed(each)))
                    .map(receiver -> findMove(receiver, mayRebalance))
                    .flatMap(Optional::stream)
                    .findFirst();
            if (move.isEmpty()) {
                return;
            }
            moveReplica(move.get().leaf, move.get().partition);
        }
    }

    private Optional<Placement> findMove(PlannedPartition receiver, boolean mayRebalance) {
        boolean isShort = receiver.replicas.size() < MIN_REPLICA_COUNT;
        boolean isInOneZone = !receiver.spansZones(_ -> true);
        Predicate<Placement> addsZone = donor -> isInOneZone && receiver.countInZone(donor.leaf.zone()) == 0;
        Predicate<Placement> isJustified =
                donor -> isShort || (mayRebalance && (addsZone.test(donor) || lowersLoad(donor, receiver)));
        return partitions.values().stream()
                .filter(partition -> !partition.equals(receiver))
                .flatMap(partition -> partition.replicas.stream().map(leaf -> new Placement(leaf, partition)))
                .filter(isJustified.and(this::isDispensable))
                .min(comparing((Placement donor) -> !addsZone.test(donor))
                        .thenComparing(donor -> snapshot.getSpeed(donor.leaf) < MIN_MOVER_SPEED)
                        .thenComparingDouble(donor -> computeNetLoad(donor.partition, donor.leaf.threadCount()))
                        .thenComparingInt(donor -> receiver.countInZone(donor.leaf.zone())
                                - donor.partition.countInZone(donor.leaf.zone()))
                        .thenComparingInt(donor -> receiver.countOnHost(donor.leaf.host())))
                .map(donor -> new Placement(donor.leaf, receiver));
    }

    /** Slow hosts always count against a donor, but for a receiver only while it is saturated. So they cause no move otherwise. */
    private boolean lowersLoad(Placement donor, PlannedPartition receiver) {
        PartitionDemand source = donor.partition.demand;
        boolean isKnown = source.basis() == Basis.MEASURED
                || (source.basis() == Basis.PROVISIONAL && receiver.demand.saturated());
        double speed = snapshot.getSpeed(donor.leaf);
        return isKnown
                && !source.saturated()
                && speed >= MIN_MOVER_SPEED
                && MOVE_MARGIN * computeNetLoad(donor.partition, speed * donor.leaf.threadCount())
                        < computeNeed(receiver);
    }

    private double computeNeed(PlannedPartition partition) {
        return partition.demand.saturated() ? computeNetLoad(partition, 0) : partition.computeLoad(0);
    }

    /** Counts each thread at its leaf's recent speed. */
    private double computeNetLoad(PlannedPartition partition, double removedThreadCount) {
        double lostThreadCount = partition.replicas.stream()
                .mapToDouble(leaf -> (1 - snapshot.getSpeed(leaf)) * leaf.threadCount())
                .sum();
        return partition.computeLoad(-lostThreadCount - removedThreadCount);
    }

    /** Whether the partition keeps enough serving replicas without the leaf: one outside its canary, and in two zones if it has those. */
    private boolean isDispensable(Placement donor) {
        PlannedPartition partition = donor.partition;
        Predicate<LeafReport> isOther = leaf -> !leaf.equals(donor.leaf);
        Predicate<LeafReport> isStable = leaf -> !snapshot.canaryLeafIds().contains(leaf.leafId());
        Predicate<LeafReport> remains = isOther.and(partition::isServedBy);
        return donor.leaf.pooled()
                && partition.isServedBy(donor.leaf)
                && isStable.test(donor.leaf)
                && !snapshot.slowLeafIds().contains(donor.leaf.leafId())
                && partition.countReplicas(remains) >= MIN_REPLICA_COUNT
                && partition.countReplicas(remains.and(isStable)) > 0
                && (partition.spansZones(remains) || !partition.spansZones(partition::isServedBy))
                && (partition.spansZones(isOther) || !partition.spansZones(_ -> true));
    }

    private boolean isMoving(LeafReport leaf) {
        return leaf.state() == State.READY && hasOtherTarget(leaf);
    }

    private boolean hasOtherTarget(LeafReport leaf) {
        String target = targetByLeaf.get(leaf.leafId());
        return target != null && !Objects.equals(target, leaf.partition());
    }

    private void moveReplica(LeafReport leaf, PlannedPartition receiver) {
        partitions.values().forEach(partition -> partition.replicas.remove(leaf));
        addReplica(leaf, receiver);
    }

    private void addReplica(LeafReport leaf, PlannedPartition partition) {
        partition.replicas.add(leaf);
        if (leaf.pooled() && partition.hasModel()) {
            targetByLeaf.put(leaf.leafId(), partition.getName());
            spareLeafIds.remove(leaf.leafId());
        }
    }

    private @Nullable PlannedPartition findDeployed(@Nullable String name) {
        PlannedPartition partition = name == null ? null : partitions.get(name);
        return partition != null && partition.hasModel() ? partition : null;
    }
}
