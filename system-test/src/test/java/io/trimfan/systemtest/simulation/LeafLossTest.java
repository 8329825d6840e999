package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.simulation.OpenLoopClient.Outcome;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaves fail while rows change, with plain frames and with resident ones. See journal/unlanded/leaf-loss.md. */
@ExtendWith(QuietLogs.class)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class LeafLossTest {
    private static final int REQUESTS_PER_SECOND = 600;
    private static final int UPDATE_INTERVAL_MILLIS = 50;

    @Parameter
    private boolean usesResidentRows;

    @AutoClose
    private final CandidateFixture fixture = new CandidateFixture(1, 300, CandidateFixture.SMALL_ROOT_CACHE_BYTES);

    private final SimulatedCluster cluster = fixture.cluster;
    private final OpenLoopClient client = new OpenLoopClient(cluster);

    /** Includes the requests that are in progress at the fault. */
    private Outcome outcomeBeforeFault;

    @Test
    void powerLossAndRestartLoseNoRequest() {
        startCluster(2);
        for (String leafId : List.of("p0-0", "p1-0")) {
            cluster.getLeafProcess(leafId).losePower();
            cluster.events.scheduleAfterMillis(2000, () -> cluster.startLeaf(leafId));
        }

        assertThat(measureLostFraction(4)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void silenceOfATenthOfTheLeavesLosesAlmostNoRequest(int replicaCount) {
        startCluster(replicaCount);
        // All are in the root's subset, two per partition.
        for (int index = 0; index < replicaCount * OpenLoopClient.PARTITION_COUNT / 10; index++) {
            cluster.getLeafProcess("p%d-%d".formatted(index / 2, index % 2)).pauseMillis(10_000);
        }

        assertThat(measureLostFraction(2)).isLessThan(0.001);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 75})
    void saturatedSurvivorLosesLittleMoreThanItsExcessLoad(int capacityPercent) {
        startCluster(2);
        cluster.getLeafProcess("p0-0").losePower();
        cluster.getLeafProcess("p0-1").frameCpuNanos =
                SECONDS.toNanos(1) / (REQUESTS_PER_SECOND * capacityPercent / 100);

        assertThat(measureLostFraction(5)).isLessThan(1 - capacityPercent / 100.0 + 0.04);
    }

    /** The root's capacity is an upper bound of its goodput, so this is stricter than the same check of the goodput. */
    @Test
    void overloadThatBeginsWithAPausedLeafKeepsTheThroughput() {
        startCluster(2);
        int capacity = REQUESTS_PER_SECOND / 2;
        cluster.roots.getFirst().process().frameCpuNanos =
                SECONDS.toNanos(1) / capacity / OpenLoopClient.PARTITION_COUNT;
        cluster.getLeafProcess("p0-0").pauseMillis(10_000);

        client.offerLoad(REQUESTS_PER_SECOND, 1);
        List<Outcome> outcomes = Stream.generate(() -> client.offerLoad(REQUESTS_PER_SECOND, 1))
                .limit(3)
                .toList();
        cluster.events.advanceMillis(client.timeout.toMillis());

        List<Integer> completeCounts =
                outcomes.stream().map(outcome -> outcome.completeCount).toList();
        System.out.printf("completeCounts=%s%n", completeCounts);
        assertThat(completeCounts).allMatch(completeCount -> completeCount >= 0.9 * capacity);
    }

    private void startCluster(int replicaCount) {
        client.requestFactory = cluster.requestFactory;
        client.addPartitions(Discipline.FAIR);
        for (String partition : cluster.registry.getState().topology().partitions()) {
            for (int index = 2; index < replicaCount; index++) {
                cluster.startLeaf(partition + "-" + index);
            }
        }
        for (String model :
                new TreeSet<>(cluster.registry.getState().deployments().keySet())) {
            cluster.registry.startCanary(model, cluster.registry.publishVersion(model, _ -> true), 100);
        }
        if (usesResidentRows) {
            cluster.enableResidentRows();
            cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        }
        cluster.forEachProcess(process -> process.sendDelayMillis = 3);
        fixture.enableChangeFeed();
        cluster.events.advanceMillis(1000);
        scheduleUpdates();
        client.offerLoad(REQUESTS_PER_SECOND / 3, 3);
        outcomeBeforeFault = client.offerLoad(REQUESTS_PER_SECOND, 1);
        assertThat(cluster.sumRootCounters("trimfan.root.resident.replies") > 0).isEqualTo(usesResidentRows);
    }

    private void scheduleUpdates() {
        fixture.updateCandidates(fixture.drawCandidateIds(1));
        cluster.events.scheduleAfterMillis(UPDATE_INTERVAL_MILLIS, this::scheduleUpdates);
    }

    private double measureLostFraction(int seconds) {
        Outcome outcome = client.offerLoad(REQUESTS_PER_SECOND, seconds);
        cluster.events.advanceMillis(client.timeout.toMillis());
        int lostCount = outcome.sentCount
                - outcome.completeCount
                + outcomeBeforeFault.sentCount
                - outcomeBeforeFault.completeCount;
        System.out.printf(
                "sentCount=%d lostCount=%d refusedCount=%d expiredCount=%.0f%n",
                outcome.sentCount,
                lostCount,
                outcome.refusedCount,
                fixture.sumLeafCounters("trimfan.leaf.rejections", "reason", "EXPIRED"));
        return (double) lostCount / outcome.sentCount;
    }
}
