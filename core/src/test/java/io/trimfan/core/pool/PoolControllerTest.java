package io.trimfan.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.pool.PoolModel.Leaf;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class PoolControllerTest {
    private static final List<String> ZONES = List.of("a", "b", "c");

    @Property(seed = "1", tries = 3, shrinking = ShrinkingMode.OFF)
    void leavesThatStartWithinSecondsAreAssignedInFewWritesByCostAndZone(@ForAll long seed) {
        PoolModel pool = createPartitions(seed, 40);
        for (int index = 0; index < 300; index++) {
            pool.addLeaf(ZONES.get(pool.random.nextInt(3)));
            pool.advanceSeconds(index % 30 == 29 ? 1 : 0);
        }
        pool.advanceSeconds(1);

        assertThat(pool.assignments.partitionByLeaf()).hasSize(300);
        assertThat(pool.writeCount).isLessThanOrEqualTo(4);
        pool.advanceSeconds(PoolModel.LOAD_SECONDS);
        assertThat(pool.computeMaxMicrosPerReplica()).isLessThan(1.15 * computeMeanMicrosPerReplica(pool));
        for (String partition : pool.topology.partitions()) {
            List<Leaf> replicas = pool.listReplicas(partition);
            for (String zone : ZONES) {
                assertThat(replicas.stream().filter(leaf -> leaf.zone.equals(zone)))
                        .hasSizeLessThanOrEqualTo(Math.ceilDiv(replicas.size(), 3) + 1);
            }
        }
    }

    @Property(seed = "2", tries = 8, shrinking = ShrinkingMode.OFF)
    void stolenCpuTimeCausesNoMoveWithoutSaturation(@ForAll long seed) {
        PoolModel pool = startPool(seed, 8, 8 * (3 + Math.floorMod(seed, 5)));
        for (int period = 0; period < 20; period++) {
            pool.leaves.forEach(leaf ->
                    leaf.slowdown = pool.random.nextInt(3) == 0 ? 1 / (1 - pool.random.nextDouble(0.2, 0.6)) : 1);
            pool.advanceSeconds(60);
        }

        assertThat(pool.maxMovingCount).isZero();
    }

    @Property(seed = "3", tries = 8, shrinking = ShrinkingMode.OFF)
    void wrongEstimatesAreCorrectedByFewMovesThatThenEnd(@ForAll long seed) {
        PoolModel pool = startPool(seed, 6, 36);
        pool.microsByPartition.replaceAll((_, _) -> pool.random.nextDouble(250, 900));
        pool.advanceSeconds(700);
        int moveCount = pool.moveCount;
        pool.replaceController();
        pool.advanceSeconds(300);
        pool.requestsPerSecond = 0;
        pool.advanceSeconds(400);

        assertThat(pool.computeMaxMicrosPerReplica()).isLessThan(1.35 * computeMeanMicrosPerReplica(pool));
        assertThat(pool.moveCount).isEqualTo(moveCount).isLessThan(16);
        assertThat(pool.maxMovingCount).isLessThanOrEqualTo(2);
    }

    @Test
    void partitionThatSlowHostsSaturateGetsFastLeavesAfterHalfAMinute() {
        PoolModel pool = startPool(1, 8, 48);
        pool.requestsPerSecond *= 1.5;
        List<Leaf> replicas = pool.listReplicas("p0");
        replicas.stream().skip(1).forEach(leaf -> leaf.slowdown = 2.2);
        pool.advanceSeconds(15);
        assertThat(pool.maxMovingCount).isZero();
        pool.advanceSeconds(16);
        assertThat(pool.maxMovingCount).isPositive();

        pool.advanceSeconds(600);
        int moveCount = pool.moveCount;
        pool.advanceSeconds(300);

        assertThat(pool.listReplicas("p0")).hasSizeGreaterThan(replicas.size());
        assertThat(pool.moveCount).isEqualTo(moveCount).isLessThanOrEqualTo(3);
    }

    @Test
    void overloadOfEveryPartitionCausesNoMove() {
        PoolModel pool = startPool(1, 8, 48);
        pool.requestsPerSecond *= 5;
        pool.advanceSeconds(300);

        assertThat(pool.maxMovingCount).isZero();
    }

    @Test
    void restartedLeafGetsItsPartitionBackAndCausesNoMove() {
        PoolModel pool = startUnevenPool();
        Assignments before = pool.assignments;
        Leaf leaf = pool.listReplicas("light").getFirst();
        leaf.online = false;
        pool.advanceSeconds(10);
        pool.restartLeaf(leaf);
        pool.advanceSeconds(200);

        assertThat(pool.assignments).isEqualTo(before);
        assertThat(pool.maxMovingCount).isZero();
        assertThat(pool.listReplicas("light")).contains(leaf);
    }

    @Test
    void failedLeafIsReplacedAndLaterForgotten() {
        PoolModel pool = startUnevenPool();
        Leaf leaf = pool.listReplicas("light").getFirst();
        leaf.online = false;
        pool.advanceSeconds(20 + PoolModel.LOAD_SECONDS);

        assertThat(pool.listReplicas("light")).hasSize(2);
        assertThat(pool.assignments.partitionByLeaf()).containsEntry(leaf.id, "light");
        pool.advanceSeconds(600);
        assertThat(pool.assignments.partitionByLeaf()).doesNotContainKey(leaf.id);
        assertThat(pool.moveCount).isOne();
    }

    @Test
    void persistentlySlowLeafIsReplaced() {
        PoolModel pool = startUnevenPool();
        pool.listReplicas("light").getFirst().slowdown = 5;
        pool.advanceSeconds(100);
        assertThat(pool.maxMovingCount).isZero();

        pool.advanceSeconds(400);
        assertThat(pool.listReplicas("light")).hasSize(3);
        assertThat(pool.moveCount).isOne();
    }

    @Test
    void moveIsCancelledWhenACanarySelectsItsLeaf() {
        PoolModel pool = startUnevenPool();
        pool.listReplicas("light").getFirst().online = false;
        pool.advanceSeconds(20);
        Leaf mover = pool.leaves.stream()
                .filter(leaf -> leaf.loadingPartition != null)
                .findFirst()
                .orElseThrow();
        pool.deployments.compute(
                "heavy",
                (_, deployment) ->
                        deployment.startCanary(new Canary("2", 20, List.of(mover.id)), ChangeRequest.of("test", "")));
        pool.advanceSeconds(2 * PoolModel.LOAD_SECONDS);

        assertThat(pool.listReplicas("heavy")).contains(mover);
        assertThat(pool.listReplicas("light")).hasSize(2);
    }

    @Test
    void lostZoneReturnsToItsPartitionsWithoutMoves() {
        PoolModel pool = startPool(5, 8, 60);
        Assignments before = pool.assignments;
        List<Leaf> lost =
                pool.leaves.stream().filter(leaf -> leaf.zone.equals("a")).toList();
        lost.forEach(leaf -> leaf.online = false);
        pool.replaceController();
        pool.advanceSeconds(60);
        assertThat(pool.topology.partitions())
                .allMatch(partition -> pool.listReplicas(partition).size() >= 2);
        lost.forEach(pool::restartLeaf);
        pool.advanceSeconds(300);

        assertThat(pool.assignments).isEqualTo(before);
        assertThat(pool.maxMovingCount).isZero();
    }

    @Test
    void heavyModelThatIsDeployedLastGetsMoreThanAnEvenShare() {
        PoolModel pool = new PoolModel(1);
        pool.topology = pool.topology.addPartitions(List.of("p0", "p1", "p2"));
        IntStream.range(0, 18).forEach(index -> pool.addLeaf(ZONES.get(index % 3)));
        pool.advanceSeconds(2);
        assertThat(pool.assignments.spareLeafIds()).hasSize(18);

        List<Double> costs = List.of(600.0, 300.0, 900.0);
        for (int index = 0; index < costs.size(); index++) {
            pool.deployModel("p" + index, costs.get(index));
            pool.advanceSeconds(PoolModel.LOAD_SECONDS + 3);
        }

        assertThat(pool.assignments.spareLeafIds()).isEmpty();
        assertThat(pool.listReplicas("p1")).hasSizeBetween(3, 4);
        assertThat(pool.listReplicas("p2")).hasSizeGreaterThan(18 / 3);
        assertThat(pool.maxMovingCount).isZero();
    }

    @Test
    void addedPartitionTakesItsShareFromTheOthers() {
        PoolModel pool = startPool(1, 4, 30);
        pool.advanceSeconds(130);
        pool.deployModel("added", 600);
        pool.advanceSeconds(4 * PoolModel.LOAD_SECONDS);

        assertThat(pool.listReplicas("added")).hasSizeGreaterThan(4);
        assertThat(pool.moveCount).isEqualTo(pool.listReplicas("added").size());
    }

    /** The light partition has two replicas, and the heavy one four. */
    private static PoolModel startUnevenPool() {
        PoolModel pool = new PoolModel(1);
        pool.deployModel("light", 300);
        pool.deployModel("heavy", 600);
        startLeaves(pool, 6);
        return pool;
    }

    private static PoolModel startPool(long seed, int partitionCount, int leafCount) {
        PoolModel pool = createPartitions(seed, partitionCount);
        startLeaves(pool, leafCount);
        return pool;
    }

    private static PoolModel createPartitions(long seed, int partitionCount) {
        PoolModel pool = new PoolModel(seed);
        IntStream.range(0, partitionCount)
                .forEach(index -> pool.deployModel("p" + index, pool.random.nextDouble(280, 600)));
        return pool;
    }

    private static void startLeaves(PoolModel pool, int leafCount) {
        IntStream.range(0, leafCount).forEach(index -> pool.addLeaf(ZONES.get(index % 3)));
        pool.advanceSeconds(PoolModel.LOAD_SECONDS + 3);
        // About 40% of the leaves' four threads.
        pool.requestsPerSecond = 1.6e6 / computeMeanMicrosPerReplica(pool);
    }

    private static double computeMeanMicrosPerReplica(PoolModel pool) {
        return pool.microsByPartition.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum()
                / pool.leaves.size();
    }
}
