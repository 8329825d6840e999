package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** With many partitions, a root distinguishes a slow replica from a delay on its own link. */
@ExtendWith(QuietLogs.class)
class WideFanOutTest {
    private static final int PARTITION_COUNT = 24;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    @BeforeEach
    void addPartitions() {
        List<String> partitions = IntStream.range(3, PARTITION_COUNT)
                .mapToObj(index -> "p" + index)
                .toList();
        cluster.registry.deployModel("follow", partitions);
        for (String partition : partitions) {
            cluster.startLeaf(partition + "-0");
            cluster.startLeaf(partition + "-1");
        }
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        cluster.events.advanceMillis(1000);
        cluster.runTraffic(2000);
    }

    @Test
    void delayOnRootLinkCausesNoHedgeOrEjection() {
        cluster.roots.forEach(root -> root.process().sendDelayMillis = 35);

        assertThat(cluster.runTraffic(1000)).isNotEmpty().allMatch(CheckedRequest::isComplete);
        assertThat(cluster.sumRootCounters("trimfan.root.hedges")).isZero();
        assertThat(cluster.sumRootCounters("trimfan.root.ejections")).isZero();
    }

    @Test
    void silentReplicaInEveryPartitionIsHedged() {
        IntStream.range(0, PARTITION_COUNT)
                .forEach(index -> cluster.getLeafProcess("p" + index + "-0").isolateMillis(3000));

        assertThat(cluster.runTraffic(1000)).isNotEmpty().allMatch(CheckedRequest::isComplete);
        assertThat(cluster.sumRootCounters("trimfan.root.hedges")).isPositive();
    }

    @Test
    void requestWhoseCallsAllWentToOneFailedMachineFailsOver() {
        // A slower second machine makes every partition prefer the first.
        forEachLeafOfMachine(1, leaf -> leaf.sendDelayMillis = 20);
        cluster.runTraffic(1000);
        forEachLeafOfMachine(0, leaf -> leaf.pauseMillis(3000));

        assertThat(cluster.runTraffic(300)).isNotEmpty().allMatch(CheckedRequest::isComplete);
    }

    @Test
    void batchesStayCompleteThroughAPausedMachineAndARollout() {
        OpenLoopClient client = new OpenLoopClient(cluster);
        client.offerLoad(250, 2);
        double initialBatchCount = cluster.sumRootCounters("trimfan.root.batches");

        cluster.events.scheduleAfterMillis(500, () -> forEachLeafOfMachine(0, leaf -> leaf.pauseMillis(500)));
        cluster.events.scheduleAfterMillis(1500, () -> cluster.startCanary("follow", 50, false));
        OpenLoopClient.Outcome outcome = client.offerLoad(250, 3);
        cluster.events.advanceMillis(200);

        assertThat(outcome.completeCount).isEqualTo(outcome.sentCount);
        assertThat(outcome.sentCount / (cluster.sumRootCounters("trimfan.root.batches") - initialBatchCount))
                .isGreaterThan(3);
    }

    private void forEachLeafOfMachine(int replicaIndex, Consumer<SimulatedProcess> action) {
        IntStream.range(0, PARTITION_COUNT)
                .forEach(index -> action.accept(cluster.getLeafProcess("p" + index + "-" + replicaIndex)));
    }
}
