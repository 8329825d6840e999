package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A root whose frames and responses share a link of limited bandwidth. Rates are in simulated time. */
@ExtendWith(QuietLogs.class)
class SaturatedLinkTest {
    private static final int PARTITION_COUNT = 10;
    private static final int RESPONSE_BYTES = 200;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private SimulatedUplink uplink;
    private Duration timeout = ScoreQuery.DEFAULT_TIMEOUT;
    private IntSupplier candidateCounts = () -> 16;

    private static final class Outcome {
        int sentCount;
        int refusedCount;
        int completeCount;
    }

    @ParameterizedTest
    @CsvSource({
        "FIFO, 50, 100, 120, 80", "FAIR, 50, 100, 120, 80",
        "FIFO, 50, 500, 120, 80", "FAIR, 50, 500, 120, 80",
        "FIFO, 50, 100, 500, 80", "FAIR, 50, 100, 500, 80",
        "FIFO, 200, 400, 120, 80", "FAIR, 200, 400, 120, 80",
        "FIFO, 50, 60, 120, 80", "FIFO, 25, 50, 120, 80",
        // The limit is two or three requests, so the link idles for a fifth of the time between random arrivals.
        "FAIR, 50, 60, 120, 75", "FAIR, 25, 50, 120, 75"
    })
    void excessIsRefusedAndLinkStaysUseful(
            Discipline discipline, int linkRate, int offeredRate, int timeoutMillis, int minPercentOfLinkRate) {
        timeout = Duration.ofMillis(timeoutMillis);
        limitLink(discipline, linkRate);

        offerLoad(offeredRate, 3);
        Outcome overload = offerLoad(offeredRate, 10);
        offerLoad(linkRate / 5, 10);
        assertThat(overload.completeCount).isGreaterThan(10 * linkRate * minPercentOfLinkRate / 100);
        assertThat(overload.completeCount + overload.refusedCount).isGreaterThan(overload.sentCount * 9 / 10);
        assertThat(offerLoad(linkRate / 5, 5).refusedCount)
                .as("refusals after the overload")
                .isZero();
    }

    @ParameterizedTest
    @EnumSource
    void requestsAreWeighedBySize(Discipline discipline) {
        candidateCounts = () -> cluster.random.nextInt(20) == 0 ? 200 : 2;
        limitLink(discipline, 200);

        offerLoad(400, 2);
        Outcome overload = offerLoad(400, 5);
        assertThat(overload.completeCount).isGreaterThan(4 * 200);
    }

    @Test
    void pausedPartitionUnderOverloadDoesNotLowerThroughput() {
        limitLink(Discipline.FIFO, 100);
        offerLoad(200, 3);

        cluster.getLeafProcess("p0-0").pauseMillis(8000);
        cluster.getLeafProcess("p0-1").pauseMillis(8000);
        Outcome overload = offerLoad(200, 8);
        assertThat(overload.sentCount - overload.refusedCount).isBetween(8 * 80, 8 * 140);
    }

    @Test
    void pausedOrSlowPartitionCausesNoRefusal() {
        limitLink(Discipline.FAIR, 100);

        cluster.getLeafProcess("p0-0").pauseMillis(3000);
        cluster.getLeafProcess("p0-1").pauseMillis(3000);
        cluster.getLeafProcess("p1-0").sendDelayMillis = 110;
        cluster.getLeafProcess("p1-1").sendDelayMillis = 110;
        cluster.getLeafProcess("p2-0").crash();
        cluster.getLeafProcess("p2-1").crash();
        Outcome outcome = offerLoad(60, 5);

        assertThat(outcome.sentCount).isPositive();
        assertThat(outcome.completeCount).isZero();
        assertThat(outcome.refusedCount).isZero();
    }

    /** Gives the first root a link that carries {@code requestsPerSecond}, and partitions with frames of many sizes. */
    private void limitLink(Discipline discipline, int requestsPerSecond) {
        for (int index = 3; index < PARTITION_COUNT; index++) {
            cluster.registry.deployModel("model" + index, List.of("p" + index));
            cluster.startLeaf("p" + index + "-0");
            cluster.startLeaf("p" + index + "-1");
        }
        cluster.forEachProcess(process -> process.hasStragglers = false);
        cluster.events.advanceMillis(1000);
        uplink = new SimulatedUplink(cluster.events, discipline);
        cluster.roots.getFirst().process().uplink = uplink;
        int requestCount = offerLoad(200, 2).sentCount;
        uplink.bytesPerSecond = (double) requestsPerSecond * uplink.sentBytes / requestCount;
    }

    /** Sends Poisson arrivals. Responses that are still due at the end are added to the outcome later. */
    @CanIgnoreReturnValue
    private Outcome offerLoad(int requestsPerSecond, int seconds) {
        Outcome outcome = new Outcome();
        for (double offset = 0; offset < seconds; offset += cluster.random.nextExponential() / requestsPerSecond) {
            cluster.events.scheduleAt(cluster.events.getNanoTime() + (long) (1e9 * offset), () -> sendRequest(outcome));
        }
        cluster.events.advanceMillis(1000L * seconds);
        return outcome;
    }

    private void sendRequest(Outcome outcome) {
        outcome.sentCount++;
        ScoringEngine engine = cluster.roots.getFirst().engine();
        Permit permit = engine.tryAdmit();
        if (permit == null) {
            outcome.refusedCount++;
            return;
        }
        CheckedRequest request = new CheckedRequest(cluster, timeout, candidateCounts.getAsInt());
        CompletableFuture<ScoreResult> received = new CompletableFuture<>();
        var _ = engine.score(request.getQuery(), permit)
                .thenAccept(result -> uplink.sendBytes(this, RESPONSE_BYTES, () -> received.complete(result)));
        cluster.events.scheduleAfterMillis(timeout.toMillis(), () -> {
            if (received.isDone()) {
                request.checkResult(received.join());
                outcome.completeCount += CheckedRequest.isComplete(received.join()) ? 1 : 0;
            }
        });
    }
}
