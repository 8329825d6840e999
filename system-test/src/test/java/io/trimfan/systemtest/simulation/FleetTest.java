package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.simulation.SimulatedFleet.Outcome;
import io.trimfan.transport.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Roots that choose and hedge independently, on leaves that they share. See journal/replica-cost.md. */
@ExtendWith(QuietLogs.class)
class FleetTest {
    private static final int ROOT_COUNT = 12;
    private static final int PARTITION_COUNT = 3;
    private static final int REPLICA_COUNT = 6;
    private static final int ZONE_COUNT = 3;

    @AutoClose
    private SimulatedFleet fleet;

    @Test
    void stolenTimeAndStalledConnectionsLoseNoRequest() {
        startFleet(0, 0.45);
        Outcome outcome = new Outcome();
        for (int period = 0; period < 3; period++) {
            fleet.stealFromSome(fleet.listLeaves("p"), 2);
            fleet.stallConnections(2);
            fleet.offerLoad(2, outcome);
        }
        finishLoad(outcome);

        assertThat(outcome.getLostCount()).isZero();
        assertThat(outcome.computeLatencyMillis(99)).isLessThan(25);
    }

    @Test
    void slowReplicaLosesMostOfItsTrafficWithinASecondAndRegainsIt() {
        startFleet(0, 0.3);
        SimulatedProcess leaf = fleet.cluster.getLeafProcess("p0-0");
        AtomicInteger frameCount = new AtomicInteger();
        leaf.messageObserver = (_, message) -> frameCount.addAndGet(message instanceof Message.ScoreRequest ? 1 : 0);
        int evenShare = ROOT_COUNT * SimulatedFleet.REQUESTS_PER_ROOT_SECOND / REPLICA_COUNT;

        fleet.stealTime(leaf, 0.6, 2);
        fleet.offerLoad(1);
        frameCount.set(0);
        fleet.offerLoad(1);
        assertThat(frameCount.get()).as("frames in the second slow second").isLessThan(evenShare / 4);

        fleet.offerLoad(3);
        frameCount.set(0);
        fleet.offerLoad(1);
        assertThat(frameCount.get()).as("frames after the recovery").isGreaterThan(evenShare * 3 / 4);
    }

    /** A subset has 6 of the 10 replicas here. The slow ones are adjacent in the ring, so some roots have only one that is healthy. */
    @Test
    void subsetOfMostlySlowReplicasLosesNoRequest() {
        fleet = new SimulatedFleet(1, ROOT_COUNT, PARTITION_COUNT, /* replicaCount= */ 10, /* zoneCount= */ 0);
        fleet.setUtilization(fleet.listLeaves("p"), 0.45);
        fleet.listLeaves("p0-").subList(0, 5).forEach(leaf -> fleet.stealTime(leaf, 0.6, 6));

        Outcome outcome = finishLoad(fleet.offerLoad(5));

        assertThat(outcome.getLostCount()).isZero();
    }

    @Test
    void hedgesDoNotSaturateANearlyFullPartition() {
        startFleet(0, 0.95);
        // Spends the hedges that the roots have saved.
        fleet.offerLoad(3);

        Outcome outcome = finishLoad(fleet.offerLoad(3));

        assertThat(outcome.extraFrameRatio).isLessThan(0.05);
        assertThat(outcome.getLostCount()).isLessThan(outcome.sentCount / 1000);
    }

    @Test
    void framesThatFailOverFromASilentLeafExpire() {
        startFleet(0, 0.3);
        List<Integer> timeoutsMicros = new ArrayList<>();
        for (SimulatedProcess leaf : fleet.listLeaves("p0-")) {
            leaf.messageObserver = (_, message) -> {
                if (message instanceof Message.ScoreRequest request) {
                    timeoutsMicros.add(request.timeoutMicros());
                }
            };
            fleet.stealTime(leaf, 0.7, 1);
        }

        fleet.offerLoad(1);

        assertThat(fleet.cluster.sumRootCounters("trimfan.root.failovers")).isPositive();
        assertThat(timeoutsMicros).allMatch(micros -> micros < 100_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lossAndReturnOfAZoneAt60PercentLoadLoseUnderAThousandthOfAMinute(boolean losesRoots) {
        startFleet(ZONE_COUNT, 0.6);
        SimulatedCluster cluster = fleet.cluster;
        Outcome outcome = fleet.offerLoad(1);
        assertThat(outcome.getRemoteShare()).isLessThan(0.15);

        List<SimulatedProcess> leaves = listLeavesOfFirstZone();
        leaves.forEach(leaf -> leaf.pauseMillis(60_000));
        for (int index = 0; losesRoots && index < ROOT_COUNT; index += ZONE_COUNT) {
            cluster.roots.get(index).process().losePower();
        }
        fleet.offerLoad(3, outcome);
        for (SimulatedProcess leaf : leaves) {
            leaf.crash();
            cluster.startLeaf(leaf.name);
        }
        fleet.setUtilization(listLeavesOfFirstZone(), 0.6);
        for (int index = 0; losesRoots && index < ROOT_COUNT; index += ZONE_COUNT) {
            cluster.restartRoot(index);
        }
        fleet.offerLoad(3, outcome);
        Outcome afterReturn = finishLoad(fleet.offerLoad(1));

        System.out.println(outcome);
        assertThat(outcome.getLostCount() + afterReturn.getLostCount())
                .isLessThan(60 * ROOT_COUNT * SimulatedFleet.REQUESTS_PER_ROOT_SECOND / 1000);
        assertThat(afterReturn.getRemoteShare()).isLessThan(0.15);
    }

    @Test
    void zoneThatLacksCapacitySpillsToTheOthers() {
        startFleet(ZONE_COUNT, 0.5);
        fleet.setUtilization(listLeavesOfFirstZone(), 1.5);

        Outcome outcome = finishLoad(fleet.offerLoad(3));

        assertThat(outcome.getLostCount()).isZero();
        assertThat(outcome.getRemoteShare()).isBetween(0.11, 0.4);
    }

    private void startFleet(int zoneCount, double utilization) {
        fleet = new SimulatedFleet(1, ROOT_COUNT, PARTITION_COUNT, REPLICA_COUNT, zoneCount);
        fleet.setUtilization(fleet.listLeaves("p"), utilization);
    }

    private List<SimulatedProcess> listLeavesOfFirstZone() {
        return fleet.listLeaves("p").stream()
                .filter(leaf -> fleet.cluster.findZone(leaf.name).equals("zone0"))
                .toList();
    }

    private Outcome finishLoad(Outcome outcome) {
        fleet.awaitResponses();
        System.out.println(outcome);
        return outcome;
    }
}
