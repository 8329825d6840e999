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
import org.junit.jupiter.params.provider.EnumSource;

/** A root whose frames and responses share a link of limited bandwidth. Rates are in simulated time. */
@ExtendWith(QuietLogs.class)
class SaturatedLinkTest {
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private final OpenLoopClient client = new OpenLoopClient(cluster);

    @ParameterizedTest
    @CsvSource({
        "FIFO, 50, 100, 120, 80", "FAIR, 50, 100, 120, 80",
        "FIFO, 50, 500, 120, 80", "FAIR, 50, 500, 120, 80",
        "FIFO, 50, 100, 500, 80", "FAIR, 50, 100, 500, 80",
        "FIFO, 200, 400, 120, 80", "FAIR, 200, 400, 120, 80",
        "FIFO, 200, 400, 40, 80", "FAIR, 400, 800, 40, 80",
        "FIFO, 200, 400, 80, 80", "FAIR, 200, 400, 80, 80",
        "FIFO, 200, 400, 102, 80", "FAIR, 200, 400, 102, 80",
        "FIFO, 50, 60, 120, 80", "FIFO, 25, 50, 120, 80",
        // The limit is two or three requests, so the link idles for a fifth of the time between random arrivals.
        "FAIR, 50, 60, 120, 75", "FAIR, 25, 50, 120, 75"
    })
    void excessIsRefusedAndLinkStaysUseful(
            Discipline discipline, int linkRate, int offeredRate, int timeoutMillis, int minPercentOfLinkRate) {
        client.timeout = Duration.ofMillis(timeoutMillis);
        client.limitLink(discipline, linkRate);

        client.offerLoad(offeredRate, 3);
        Outcome overload = client.offerLoad(offeredRate, 10);
        client.offerLoad(linkRate / 5, 10);
        assertThat(overload.completeCount).isGreaterThan(10 * linkRate * minPercentOfLinkRate / 100);
        assertThat(overload.completeCount + overload.refusedCount).isGreaterThan(overload.sentCount * 9 / 10);
        assertThat(client.offerLoad(linkRate / 5, 5).refusedCount)
                .as("refusals after the overload")
                .isZero();
    }

    @ParameterizedTest
    @EnumSource
    void requestsAreWeighedBySize(Discipline discipline) {
        cluster.enableResidentRows();
        client.candidateCounts = () -> cluster.random.nextInt(20) == 0 ? 200 : 2;
        client.limitLink(discipline, 200);

        client.offerLoad(400, 2);
        Outcome overload = client.offerLoad(400, 5);
        assertThat(overload.completeCount).isGreaterThan(4 * 200);
    }

    @Test
    void pausedPartitionUnderOverloadDoesNotLowerThroughput() {
        client.limitLink(Discipline.FIFO, 100);
        client.offerLoad(200, 3);

        cluster.getLeafProcess("p0-0").pauseMillis(8000);
        cluster.getLeafProcess("p0-1").pauseMillis(8000);
        Outcome overload = client.offerLoad(200, 8);
        assertThat(overload.sentCount - overload.refusedCount).isBetween(8 * 80, 8 * 140);
    }

    @Test
    void pausedOrSlowPartitionCausesNoRefusal() {
        client.limitLink(Discipline.FAIR, 100);

        cluster.getLeafProcess("p0-0").pauseMillis(3000);
        cluster.getLeafProcess("p0-1").pauseMillis(3000);
        cluster.getLeafProcess("p1-0").sendDelayMillis = 110;
        cluster.getLeafProcess("p1-1").sendDelayMillis = 110;
        cluster.getLeafProcess("p2-0").crash();
        cluster.getLeafProcess("p2-1").crash();
        Outcome outcome = client.offerLoad(60, 5);

        assertThat(outcome.sentCount).isPositive();
        assertThat(outcome.completeCount).isZero();
        assertThat(outcome.refusedCount).isZero();
    }
}
