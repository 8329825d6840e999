package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.simulation.OpenLoopClient.Outcome;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Recorded delays do not depend on the simulated load, so no refusal could save another request. */
@ExtendWith(QuietLogs.class)
class SlowMachineAdmissionTest {
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    @ParameterizedTest
    @CsvSource({"0", "20", "40", "60"})
    void recordedDelaysCauseNoRefusal(int firstLeafIndex) {
        OpenLoopClient client = new OpenLoopClient(cluster);
        client.candidateCounts = () -> 2;
        client.limitLink(Discipline.FIFO, 100_000);
        RecordedDelays.startReplay(cluster, firstLeafIndex, /* slowdown= */ 1);

        Outcome outcome = client.offerLoad(100, RecordedDelays.DURATION_SECONDS);

        assertThat(outcome.completeCount).isPositive();
        assertThat(outcome.refusedCount).isZero();
    }
}
