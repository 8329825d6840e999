package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.systemtest.simulation.OpenLoopClient.Outcome;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sudden changes: a surge must be limited from its first request on, and a transient must cause no lasting refusals. */
@ExtendWith(QuietLogs.class)
class SurgeTest {
    private static final int CAPACITY = 400;
    private static final int USUAL_RATE = CAPACITY * 6 / 10;
    private static final long REQUEST_NANOS = SECONDS.toNanos(1) / CAPACITY;

    enum Bottleneck {
        ROOT,
        PARTITION,
        STORE
    }

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private final OpenLoopClient client = new OpenLoopClient(cluster);

    @BeforeEach
    void startCluster() {
        client.candidateCounts = () -> 2;
        client.addPartitions(Discipline.FIFO);
    }

    @ParameterizedTest
    @CsvSource({"ROOT, 200", "PARTITION, 200", "STORE, 200", "ROOT, 0", "PARTITION, 0", "STORE, 0"})
    void firstSecondOfASurgeKeepsTheCapacity(Bottleneck bottleneck, int previousRate) {
        limitCapacity(bottleneck);
        if (previousRate > 0) {
            client.offerLoad(previousRate, 3);
        }

        Outcome surge = finishLoad(client.offerLoad(10 * CAPACITY, 1));

        assertThat(surge.completeCount).isGreaterThan(CAPACITY * 9 / 10);
        assertThat(surge.lateCount).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void stepOfAThirdBelowTheCapacityCausesNoRefusal(Bottleneck bottleneck) {
        limitCapacity(bottleneck);
        client.offerLoad(USUAL_RATE, 3);

        assertThat(finishLoad(client.offerLoad(USUAL_RATE * 4 / 3, 3)).refusedCount)
                .isZero();
    }

    @ParameterizedTest
    @EnumSource
    void firstTrafficBelowTheCapacityIsComplete(Bottleneck bottleneck) {
        limitCapacity(bottleneck);

        Outcome outcome = finishLoad(client.offerLoad(USUAL_RATE, 2));

        assertThat(outcome.completeCount).isEqualTo(outcome.sentCount);
    }

    @Test
    void surgeWithinTheCapacityIsComplete() {
        cluster.forEachProcess(process -> process.sendDelayMillis = 3);
        client.offerLoad(50, 2);

        Outcome outcome = finishLoad(client.offerLoad(2000, 1));

        assertThat(outcome.completeCount).isEqualTo(outcome.sentCount);
    }

    /** These loads are no surge. The leaves' delay leaves less time for the root's backlog. */
    @ParameterizedTest
    @CsvSource({"20, 440", "20, 600", "40, 600"})
    void overloadedRootKeepsItsCapacityWithSlowLeaves(int delayMillis, int rate) {
        limitCapacity(Bottleneck.ROOT);
        cluster.leaves.values().forEach(leaf -> leaf.process().sendDelayMillis = delayMillis);
        client.offerLoad(USUAL_RATE, 3);

        Outcome overload = finishLoad(client.offerLoad(rate, 5));

        assertThat(overload.completeCount).isGreaterThan(5 * CAPACITY * 9 / 10);
    }

    @Test
    void stallDuringASurgeDoesNotLiftTheLimit() {
        limitCapacity(Bottleneck.STORE);
        client.offerLoad(CAPACITY / 2, 3);
        client.offerLoad(10 * CAPACITY, 1);

        listPartitionLeaves().forEach(leaf -> leaf.pauseMillis(400));
        client.offerLoad(10 * CAPACITY, 1);
        Outcome outcome = finishLoad(client.offerLoad(10 * CAPACITY, 1));

        assertThat(outcome.completeCount).isGreaterThan(CAPACITY * 9 / 10);
        assertThat(outcome.completeCount + outcome.refusedCount).isEqualTo(outcome.sentCount);
    }

    @Test
    void surgeIsAdmittedIfItsLatencyHasAnotherCause() {
        client.offerLoad(50, 2);
        listPartitionLeaves().forEach(leaf -> leaf.pauseMillis(60_000));

        client.offerLoad(500, 3);

        assertThat(finishLoad(client.offerLoad(500, 1)).refusedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 500})
    void pausedPartitionCausesNoRefusal(int pauseMillis) {
        limitCapacity(Bottleneck.PARTITION);
        client.offerLoad(USUAL_RATE, 3);

        listPartitionLeaves().forEach(leaf -> leaf.stealNanos(MILLISECONDS.toNanos(pauseMillis)));

        assertThat(finishLoad(client.offerLoad(USUAL_RATE, 2)).refusedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 500})
    void requestsThatAPausedRootFindsInItsSocketsCauseNoLaterRefusal(int pauseMillis) {
        limitCapacity(Bottleneck.ROOT);
        client.offerLoad(USUAL_RATE, 3);
        SimulatedCluster.Root root = cluster.roots.getFirst();
        root.process().pauseMillis(pauseMillis);
        cluster.events.advanceMillis(pauseMillis);

        for (long ageNanos = MILLISECONDS.toNanos(pauseMillis);
                ageNanos > 0;
                ageNanos -= SECONDS.toNanos(1) / USUAL_RATE) {
            Permit permit = root.engine().tryAdmit();
            assertThat(permit).isNotNull();
            permit.recordSocketWait(ageNanos);
            var _ = root.engine().score(new CheckedRequest(cluster, ScoreQuery.DEFAULT_TIMEOUT, 2).getQuery(), permit);
        }

        assertThat(finishLoad(client.offerLoad(USUAL_RATE, 1)).refusedCount).isZero();
    }

    private void limitCapacity(Bottleneck bottleneck) {
        switch (bottleneck) {
            case ROOT ->
                cluster.roots.getFirst().process().frameCpuNanos = REQUEST_NANOS / OpenLoopClient.PARTITION_COUNT;
            case PARTITION -> listPartitionLeaves().forEach(leaf -> leaf.frameCpuNanos = 2 * REQUEST_NANOS);
            case STORE -> cluster.store.userFetchNanos = REQUEST_NANOS;
        }
    }

    private List<SimulatedProcess> listPartitionLeaves() {
        return List.of(cluster.getLeafProcess("p1-0"), cluster.getLeafProcess("p1-1"));
    }

    private Outcome finishLoad(Outcome outcome) {
        cluster.events.advanceMillis(client.timeout.toMillis());
        return outcome;
    }
}
