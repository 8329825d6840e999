package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.simulation.OpenLoopClient.Outcome;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Admission at each bottleneck and deadline, relative to the goodput that the test measures there. */
@ExtendWith(QuietLogs.class)
class OverloadTest {
    private static final int SEARCH_STEP_COUNT = 4;

    enum Bottleneck {
        ROOT_CPU,
        FIFO_LINK,
        FAIR_LINK,
        STORE,
        /** All but those of p0, whose leaf the test pauses. */
        LEAVES,
        ONE_PARTITION
    }

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private final OpenLoopClient client = new OpenLoopClient(cluster);

    static Stream<Arguments> listCases() {
        return Stream.of(Bottleneck.values())
                .flatMap(bottleneck -> IntStream.of(40, 80, 120, 500)
                        .mapToObj(timeoutMillis -> Arguments.of(bottleneck, timeoutMillis)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void onlyLoadAboveGoodputIsRefused(Bottleneck bottleneck, int timeoutMillis) {
        // A request takes at most a sixteenth of its timeout at the bottleneck.
        int capacity = Math.max(200, 16_000 / timeoutMillis);
        limitCapacity(bottleneck, capacity, timeoutMillis);
        int goodput = findGoodput(capacity);
        assertThat(goodput).isGreaterThan(capacity / 4);

        stallRandomConnections(4000);
        assertThat(client.offerLoad(goodput * 3 / 4, 5).refusedCount)
                .as("refusals below the goodput")
                .isZero();

        client.offerLoad(2 * goodput, 1);
        Outcome secondSecond = client.offerLoad(2 * goodput, 1);
        cluster.getLeafProcess("p0-0").pauseMillis(3000);
        List<Outcome> overload =
                List.of(secondSecond, client.offerLoad(2 * goodput, 1), client.offerLoad(2 * goodput, 1));
        cluster.events.advanceMillis(timeoutMillis);
        assertThat(overload)
                .as("at twice the goodput of %d", goodput)
                .extracting(outcome -> outcome.completeCount)
                .allMatch(completeCount -> completeCount >= 0.9 * goodput);
    }

    @Test
    void pausedLeafIsEjectedUnderOverload() {
        limitCapacity(Bottleneck.STORE, 200, 120);
        assertThat(client.offerLoad(400, 2).refusedCount).isPositive();
        double ejectionCount = cluster.sumRootCounters("trimfan.root.ejections");

        cluster.getLeafProcess("p0-0").pauseMillis(3000);
        assertThat(client.offerLoad(400, 1).refusedCount).isPositive();

        assertThat(cluster.sumRootCounters("trimfan.root.ejections")).isGreaterThan(ejectionCount);
    }

    private void limitCapacity(Bottleneck bottleneck, int requestsPerSecond, int timeoutMillis) {
        boolean linkLimited = bottleneck == Bottleneck.FIFO_LINK || bottleneck == Bottleneck.FAIR_LINK;
        client.candidateCounts = () -> 2;
        client.limitLink(
                bottleneck == Bottleneck.FAIR_LINK ? Discipline.FAIR : Discipline.FIFO,
                linkLimited ? requestsPerSecond : 1000 * requestsPerSecond);
        client.timeout = Duration.ofMillis(timeoutMillis);
        long requestNanos = Duration.ofSeconds(1).toNanos() / requestsPerSecond;
        switch (bottleneck) {
            case FIFO_LINK, FAIR_LINK -> {}
            case ROOT_CPU ->
                cluster.roots.getFirst().process().frameCpuNanos = requestNanos / OpenLoopClient.PARTITION_COUNT;
            case STORE -> cluster.store.userFetchNanos = requestNanos;
            case LEAVES ->
                cluster.leaves.forEach(
                        (id, leaf) -> leaf.process().frameCpuNanos = id.startsWith("p0-") ? 0 : 2 * requestNanos);
            case ONE_PARTITION ->
                List.of("p1-0", "p1-1").forEach(id -> cluster.getLeafProcess(id).frameCpuNanos = 2 * requestNanos);
        }
    }

    /** Bisects for the highest rate at which every request of a 3 s run is complete. */
    private int findGoodput(int capacity) {
        int passingRate = 0;
        int failingRate = capacity;
        for (int step = 0; step < SEARCH_STEP_COUNT; step++) {
            int rate = (passingRate + failingRate) / 2;
            Outcome outcome = client.offerLoad(rate, 3);
            cluster.events.advanceMillis(2000);
            if (outcome.completeCount == outcome.sentCount) {
                passingRate = rate;
            } else {
                failingRate = rate;
            }
        }
        return passingRate;
    }

    /** Four times a second, stalls one of the root's connections for 200 to 600 ms. */
    private void stallRandomConnections(int durationMillis) {
        List<SimulatedLink> links = cluster.roots.getFirst().process().links;
        for (int offsetMillis = 0; offsetMillis < durationMillis; offsetMillis += 250) {
            cluster.events.scheduleAfterMillis(
                    offsetMillis,
                    () -> links.get(cluster.random.nextInt(links.size()))
                            .stallMillis(cluster.random.nextInt(200, 600)));
        }
    }
}
