package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.simulation.OpenLoopClient.Outcome;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Recorded delays do not depend on the simulated load, so refusing because of them could not save another request. */
@ExtendWith(QuietLogs.class)
class SlowMachineAdmissionTest {
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    @ParameterizedTest
    @CsvSource({"0, 1", "20, 1", "40, 1", "60, 1", "0, 2", "20, 2", "40, 2", "60, 2", "0, 3", "60, 3"})
    void recordedDelaysCauseNoRefusal(int firstLeafIndex, int slowdown) {
        assertNoRefusal(cluster, firstLeafIndex, slowdown);
    }

    private static void assertNoRefusal(SimulatedCluster cluster, int firstLeafIndex, int slowdown) {
        OpenLoopClient client = new OpenLoopClient(cluster);
        client.candidateCounts = () -> 2;
        client.limitLink(Discipline.FIFO, 100_000);
        RecordedDelays.startReplay(cluster, firstLeafIndex, slowdown);

        Outcome outcome = client.offerLoad(100, RecordedDelays.DURATION_SECONDS);

        assertThat(outcome.completeCount).isPositive();
        assertThat(outcome.refusedCount).isZero();
    }

    @Test
    @ExpectedToFail("Record 10: a delay that keeps rising in both replicas looks like a standing queue")
    void fourfoldRecordedDelaysCauseNoRefusal() {
        for (int firstLeafIndex : new int[] {60, 40, 20, 0}) {
            try (SimulatedCluster ownCluster = new SimulatedCluster(1, 2)) {
                assertNoRefusal(ownCluster, firstLeafIndex, /* slowdown= */ 4);
            }
        }
    }

    /** The store serves 200 requests per second. The leaves' delays must not lower the limit that it needs. */
    @Test
    void recordedDelaysDoNotLowerThroughputUnderOverload() {
        OpenLoopClient client = new OpenLoopClient(cluster);
        client.candidateCounts = () -> 2;
        client.limitLink(Discipline.FIFO, 100_000);
        cluster.store.userFetchNanos = Duration.ofMillis(5).toNanos();
        RecordedDelays.startReplay(cluster, /* firstLeafIndex= */ 0, /* slowdown= */ 1);

        client.offerLoad(400, 1);

        assertThat(client.offerLoad(400, 10).completeCount).isGreaterThan(10 * 200 * 9 / 10);
    }
}
