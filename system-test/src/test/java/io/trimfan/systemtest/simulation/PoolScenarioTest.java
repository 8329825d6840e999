package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.root.scoring.ScoreResult;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven pooled leaves: two for each partition of the light model, and three for p2. Every response is checked. */
@ExtendWith(QuietLogs.class)
class PoolScenarioTest {
    private static final int LEAF_COUNT = 7;
    private static final List<String> PARTITIONS = List.of("p0", "p1", "p2");

    private SimulatedCluster cluster;
    private SimulatedPool pool;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedLeafIsReplacedWithoutAnIncompleteResponse(boolean usesResidentRows) {
        startCluster(1, usesResidentRows);
        String mover = startMove();
        runUntil(() -> pool.listReplicas("p0").size() == 2);

        assertThat(cluster.runTraffic(8000))
                .flatMap(ScoreResult::results)
                .filteredOn(result -> result.leafId().equals(mover))
                .last()
                .matches(result -> result.partition().equals("p0"));
        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
        assertThat(cluster.roots
                        .getFirst()
                        .engine()
                        .getStatus()
                        .partitions()
                        .getLast()
                        .replicas())
                .hasSize(2)
                .noneMatch(replica -> replica.leafId().equals(mover));
    }

    @Test
    void moverServesItsOldPartitionAndFollowsItsRollbackUntilItsRowsHaveLoaded() {
        startCluster(2, true);
        String stableVersion =
                cluster.registry.getState().deployments().get("share").stableVersion();
        cluster.startCanary("share", 100, false);
        cluster.runTraffic(4000);
        String mover = startMove();
        pool.getProcess(mover).streamDelayMillis = 1500;
        cluster.registry.rollBack("share", null);
        cluster.runTraffic(500);

        assertThat(cluster.leaves
                        .get(mover)
                        .models()
                        .getState()
                        .activeModel()
                        .getName()
                        .version())
                .isEqualTo(stableVersion);
        assertThat(pool.listReplicas("p2")).contains(mover);
        pool.getProcess(mover).streamDelayMillis = 0;
        runUntil(() -> pool.listReplicas("p0").contains(mover));
        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
    }

    @Test
    void moverWithoutTheRegistryServesItsOldPartitionUntilTheRegistryReturns() {
        startCluster(5, true);
        // The mover lacks the new group's rows, and after a rollout of its own, such a load takes over a second.
        cluster.startCanary("click", 100, true);
        cluster.startCanary("share", 100, false);
        cluster.runTraffic(4000);
        String mover = startMove();
        cluster.runTraffic(200);
        assertThat(pool.listReplicas("p2")).contains(mover);
        pool.disconnectRegistry();
        cluster.runTraffic(6000);

        assertThat(pool.listReplicas("p2")).contains(mover);
        cluster.leaves.values().forEach(leaf -> leaf.process().registryReachable = true);
        runUntil(() -> pool.listReplicas("p0").contains(mover));
        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
    }

    @Test
    void moverWithoutRoomForBothTablesReleasesItsOwnFirst() {
        startCluster(3, true);
        cluster.tableBytes = (long) (1.2
                * cluster.leaves.keySet().stream()
                        .mapToDouble(this::readTableBytes)
                        .max()
                        .orElseThrow());
        for (int index = 0; index < LEAF_COUNT; index++) {
            pool.getProcess("leaf-" + index).crash();
            pool.startLeaf(index);
            cluster.events.advanceMillis(4000);
        }
        String mover = startMove();
        cluster.runTraffic(500);

        assertThat(pool.listReplicas("p2")).doesNotContain(mover);
        assertThat(pool.listReplicas("p0")).doesNotContain(mover);
        runUntil(() -> pool.listReplicas("p0").contains(mover));
        assertThat(cluster.leaves.get(mover).models().getState().error()).isNull();
        assertThat(readTableBytes(mover)).isPositive();
        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
    }

    @Test
    void leavesKeepServingWithoutTheControllerAndStayAfterItsReturn() {
        startCluster(4, false);
        var before = pool.assignments;
        pool.disconnectRegistry();
        cluster.runTraffic(12_000);
        for (SimulatedCluster.Leaf leaf : cluster.leaves.values()) {
            leaf.process().registryReachable = true;
            cluster.runTraffic(1000);
        }
        cluster.runTraffic(12_000);

        assertThat(pool.assignments).isEqualTo(before);
        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomFailuresAndRolloutsKeepThePromisesAndEndWithTwoReplicasEach(long seed) {
        startCluster(seed, seed % 2 == 1);
        for (int step = 0; step < 4; step++) {
            String model = SimulatedCluster.MODELS.get(cluster.random.nextInt(2));
            cluster.startCanary(model, 34, false);
            int index = cluster.random.nextInt(LEAF_COUNT);
            pool.getProcess("leaf-" + index).crash();
            cluster.events.advanceMillis(cluster.random.nextInt(20_000, 40_000));
            cluster.runTraffic(2000);
            if (cluster.random.nextBoolean()) {
                cluster.registry.promoteCanary(model);
            } else {
                cluster.registry.rollBack(model, null);
            }
            pool.startLeaf(index);
            cluster.runTraffic(3000);
        }

        assertThat(PARTITIONS)
                .allMatch(partition -> pool.listReplicas(partition).size() >= 2);
        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
    }

    private void startCluster(long seed, boolean usesResidentRows) {
        cluster = new SimulatedCluster(seed, 0);
        if (usesResidentRows) {
            cluster.enableResidentRows();
        }
        pool = new SimulatedPool(cluster, Map.of("click", 300.0, "share", 500.0));
        IntStream.range(0, LEAF_COUNT).forEach(pool::startLeaf);
        cluster.events.advanceMillis(16_000);
        assertThat(PARTITIONS)
                .map(partition -> pool.listReplicas(partition).size())
                .containsExactly(2, 2, 3);
    }

    /** Kills a leaf of p0, and returns the leaf of p2 that has just been told to replace it. */
    private String startMove() {
        List<String> donors = pool.listReplicas("p2");
        pool.getProcess(pool.listReplicas("p0").getFirst()).crash();
        cluster.events.advanceMillis(20_000);
        runUntil(() -> donors.stream().anyMatch(this::isAssignedToP0));
        return donors.stream().filter(this::isAssignedToP0).findFirst().orElseThrow();
    }

    private boolean isAssignedToP0(String leafId) {
        return pool.assignments.partitionByLeaf().get(leafId).equals("p0");
    }

    private void runUntil(BooleanSupplier condition) {
        for (int step = 0; !condition.getAsBoolean(); step++) {
            assertThat(step).as("steps of traffic").isLessThan(200);
            cluster.runTraffic(30);
        }
    }

    private double readTableBytes(String leafId) {
        return cluster.leaves
                .get(leafId)
                .meters()
                .get("trimfan.leaf.table.bytes")
                .gauge()
                .value();
    }
}
