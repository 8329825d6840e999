package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.simulation.OpenLoopClient.Outcome;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A burst from its first request on, relative to the bottleneck's whole capacity, and a lighter load on machines that lose time. */
@ExtendWith(QuietLogs.class)
class OverloadGoodputTest {
    private static final int CAPACITY = 400;
    private static final long REQUEST_NANOS = SECONDS.toNanos(1) / CAPACITY;
    private static final int BURST_SECONDS = 10;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private final OpenLoopClient client = new OpenLoopClient(cluster);

    @ParameterizedTest
    @CsvSource({"2, false", "5, false", "5, true"})
    void burstAtTheRootKeepsItsCapacity(int loadFactor, boolean isFirstTraffic) {
        startCluster(1);
        limitRootCpu();
        if (!isFirstTraffic) {
            client.offerLoad(CAPACITY / 2, 1);
        }

        assertBurstKeepsCapacity(loadFactor);
    }

    /** Each of 8 roots has one or two requests at the partition, so the others' requests make most of its queue. */
    @ParameterizedTest
    @CsvSource({"1, 2", "1, 5", "8, 2", "8, 5"})
    void burstAtOnePartitionKeepsItsCapacity(int rootCount, int loadFactor) {
        startCluster(rootCount);
        List.of("p1-0", "p1-1").forEach(id -> cluster.getLeafProcess(id).frameCpuNanos = 2 * REQUEST_NANOS);
        client.offerLoad(CAPACITY / 2, 1);

        assertBurstKeepsCapacity(loadFactor);
    }

    /** The root loses 40% of its time, and one replica of each partition 60%. Both are a third busy otherwise. */
    @Test
    void stolenTimeCausesNoRefusal() {
        startCluster(1);
        limitRootCpu();
        stealTime(cluster.roots.getFirst().process(), 0.4);
        cluster.leaves.forEach((id, leaf) -> {
            leaf.process().frameCpuNanos = 2 * REQUEST_NANOS;
            if (id.endsWith("-0")) {
                stealTime(leaf.process(), 0.6);
            }
        });

        Outcome outcome = client.offerLoad(CAPACITY / 3, 20);

        assertThat(outcome.completeCount).isGreaterThan(outcome.sentCount * 9 / 10);
        assertThat(outcome.refusedCount).isLessThan(outcome.sentCount / 1000);
    }

    private void startCluster(int rootCount) {
        while (cluster.roots.size() < rootCount) {
            cluster.addRoot();
        }
        client.rootCount = rootCount;
        client.candidateCounts = () -> 2;
        client.addPartitions(Discipline.FIFO);
    }

    private void limitRootCpu() {
        cluster.roots.getFirst().process().frameCpuNanos = REQUEST_NANOS / OpenLoopClient.PARTITION_COUNT;
    }

    private void assertBurstKeepsCapacity(int loadFactor) {
        Outcome burst = client.offerLoad(loadFactor * CAPACITY, BURST_SECONDS);
        client.offerLoad(CAPACITY / 2, 2);
        Outcome recovered = client.offerLoad(CAPACITY / 2, 1);
        cluster.events.advanceMillis(client.timeout.toMillis());

        assertThat(burst.completeCount).isGreaterThan(CAPACITY * BURST_SECONDS * 9 / 10);
        assertThat(burst.lateCount).isLessThan(burst.sentCount / 1000);
        assertThat(recovered.completeCount).isEqualTo(recovered.sentCount).isPositive();
    }

    /** Pauses {@code process} for {@code share} of its time from now on, for 10 ms on average. */
    private void stealTime(SimulatedProcess process, double share) {
        long pauseNanos = (long) (MILLISECONDS.toNanos(10) * cluster.random.nextExponential());
        long runNanos = (long) (MILLISECONDS.toNanos(10) * cluster.random.nextExponential() * (1 - share) / share);
        process.stealNanos(pauseNanos);
        cluster.events.scheduleAt(
                cluster.events.getNanoTime() + pauseNanos + runNanos, () -> stealTime(process, share));
    }
}
