package io.trimfan.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.pool.LeafReport.State;
import io.trimfan.core.pool.PartitionDemand.Basis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PoolPlannerTest {
    @Property(seed = "1", tries = 300)
    void planIsIndependentOfTheOrderOfReports(@ForAll long seed) {
        PoolSnapshot snapshot = drawSnapshot(new Random(seed));
        List<LeafReport> shuffled = new ArrayList<>(snapshot.reports());
        Collections.shuffle(shuffled, new Random(seed));

        assertThat(PoolPlanner.planAssignments(replaceState(snapshot, shuffled, snapshot.assignments())))
                .isEqualTo(PoolPlanner.planAssignments(snapshot));
    }

    @Property(seed = "2", tries = 500)
    void movesAreFewAndSpareTheCanariesAndTwoServingReplicas(@ForAll long seed) {
        PoolSnapshot snapshot = drawSnapshot(new Random(seed));
        Assignments plan = PoolPlanner.planAssignments(snapshot);

        for (LeafReport leaf : snapshot.reports()) {
            assertThat(plan.partitionByLeaf().containsKey(leaf.leafId())).isEqualTo(leaf.pooled());
        }
        List<LeafReport> movers =
                snapshot.reports().stream().filter(leaf -> isMoving(leaf, plan)).toList();
        assertThat(movers)
                .hasSizeLessThanOrEqualTo(2)
                .noneMatch(leaf -> snapshot.canaryLeafIds().contains(leaf.leafId()));
        for (LeafReport mover : movers) {
            assertThat(snapshot.reports())
                    .filteredOn(leaf -> leaf.state() == State.READY
                            && mover.partition().equals(leaf.partition())
                            && !movers.contains(leaf))
                    .hasSizeGreaterThanOrEqualTo(2);
        }
    }

    @Property(seed = "3", tries = 500)
    void movesEndWhileTheLoadsStayTheSame(@ForAll long seed) {
        PoolSnapshot snapshot = drawSnapshot(new Random(seed));
        int leafCount = snapshot.reports().size();
        for (int round = 0; round <= leafCount + 2; round++) {
            Assignments plan = PoolPlanner.planAssignments(snapshot);
            if (round > 0 && plan.equals(snapshot.assignments())) {
                return;
            }
            List<LeafReport> reports = snapshot.reports().stream()
                    .map(leaf -> leaf.withStatus(
                            plan.partitionByLeaf().getOrDefault(leaf.leafId(), leaf.partition()),
                            leaf.state() == State.FAILED ? State.FAILED : State.READY,
                            null))
                    .toList();
            snapshot = replaceState(snapshot, reports, plan);
        }
        throw new AssertionError("%d leaves are still moving after as many rounds".formatted(leafCount));
    }

    @Test
    void pooledLeavesFillWhatTheFixedOnesLackOnOtherHosts() {
        List<LeafReport> reports = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            reports.add(new LeafReport("fixed-" + index, "f", null, 1, false, "p0", State.READY, null));
            reports.add(LeafReport.createInitial("leaf-" + index, "host-" + index / 2, null, 1, true));
        }
        reports.add(LeafReport.createInitial("leaf-3", "host-1", null, 1, true));
        List<PartitionDemand> demands = IntStream.range(0, 3)
                .mapToObj(index -> new PartitionDemand("p" + index, 1, Basis.ESTIMATED, false))
                .toList();

        Assignments plan = PoolPlanner.planAssignments(
                new PoolSnapshot(demands, reports, Assignments.EMPTY, Set.of(), Map.of(), Set.of(), Set.of()));

        assertThat(plan.partitionByLeaf())
                .isEqualTo(Map.of("leaf-0", "p1", "leaf-1", "p2", "leaf-2", "p1", "leaf-3", "p2"));
    }

    @Test
    void modelThatNoLeafCanLoadDrawsNoMoreLeaves() {
        List<LeafReport> reports = IntStream.range(0, 8)
                .mapToObj(index -> new LeafReport(
                        "leaf-" + index,
                        "h",
                        null,
                        1,
                        true,
                        index < 2 ? "broken" : "p0",
                        index < 2 ? State.FAILED : State.READY,
                        null))
                .toList();
        List<PartitionDemand> demands = List.of(
                new PartitionDemand("broken", 1, Basis.ESTIMATED, false),
                new PartitionDemand("p0", 3, Basis.MEASURED, false));

        Assignments plan = PoolPlanner.planAssignments(
                new PoolSnapshot(demands, reports, Assignments.EMPTY, Set.of(), Map.of(), Set.of(), Set.of()));

        assertThat(reports)
                .allMatch(leaf -> leaf.partition().equals(plan.partitionByLeaf().get(leaf.leafId())));
    }

    @Test
    void moveWhoseLoadHasFailedIsCancelledWhenTheOldPartitionLosesAReplica() {
        List<LeafReport> reports = List.of(
                new LeafReport("mover", "h", null, 1, true, "p0", State.FAILED, null),
                new LeafReport("p0-leaf", "h", null, 1, false, "p0", State.READY, null),
                new LeafReport("p1-leaf", "h", null, 1, false, "p1", State.READY, null));
        List<PartitionDemand> demands = List.of(
                new PartitionDemand("p0", 1, Basis.ESTIMATED, false),
                new PartitionDemand("p1", 1, Basis.ESTIMATED, false));
        Assignments assignments = new Assignments(Map.of("mover", "p1"), Set.of());

        Assignments plan = PoolPlanner.planAssignments(
                new PoolSnapshot(demands, reports, assignments, Set.of(), Map.of(), Set.of(), Set.of()));

        assertThat(plan.partitionByLeaf()).isEqualTo(Map.of("mover", "p0"));
    }

    private static boolean isMoving(LeafReport leaf, Assignments plan) {
        return leaf.pooled()
                && leaf.partition() != null
                && !leaf.partition().equals(plan.partitionByLeaf().get(leaf.leafId()));
    }

    private static PoolSnapshot replaceState(PoolSnapshot snapshot, List<LeafReport> reports, Assignments assignments) {
        return new PoolSnapshot(
                snapshot.demands(),
                reports,
                assignments,
                snapshot.canaryLeafIds(),
                snapshot.speedByLeaf(),
                snapshot.slowLeafIds(),
                Set.of());
    }

    /** Any mix of fixed, new, loading, failed, slow and canary leaves, of several sizes. */
    private static PoolSnapshot drawSnapshot(Random random) {
        List<PartitionDemand> demands = IntStream.range(0, random.nextInt(1, 7))
                .mapToObj(index -> new PartitionDemand(
                        "p" + index,
                        random.nextDouble(1, 4),
                        List.of(Basis.ESTIMATED, Basis.PROVISIONAL, Basis.MEASURED, Basis.MEASURED)
                                .get(random.nextInt(4)),
                        random.nextInt(5) == 0))
                .toList();
        int zoneCount = random.nextInt(4);
        List<LeafReport> reports = new ArrayList<>();
        Set<String> canaryLeafIds = new HashSet<>();
        Map<String, Double> speedByLeaf = new HashMap<>();
        Set<String> slowLeafIds = new HashSet<>();
        for (int index = random.nextInt(40); index > 0; index--) {
            LeafReport leaf = LeafReport.createInitial(
                    "leaf-" + index,
                    "host-" + random.nextInt(10),
                    zoneCount == 0 ? null : "zone-" + random.nextInt(zoneCount),
                    2 << random.nextInt(2),
                    random.nextInt(5) > 0);
            if (!leaf.pooled() || random.nextInt(6) > 0) {
                State state = random.nextInt(6) > 0
                        ? State.READY
                        : List.of(State.values()).get(random.nextInt(3));
                leaf = leaf.withStatus("p" + random.nextInt(random.nextInt(demands.size()) + 1), state, null);
            }
            reports.add(leaf);
            speedByLeaf.put(leaf.leafId(), Math.min(1, random.nextDouble(0.4, 2)));
            if (random.nextInt(8) == 0) {
                (random.nextBoolean() ? canaryLeafIds : slowLeafIds).add(leaf.leafId());
            }
        }
        return new PoolSnapshot(demands, reports, Assignments.EMPTY, canaryLeafIds, speedByLeaf, slowLeafIds, Set.of());
    }
}
