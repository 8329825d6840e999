package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission of a root that has served no request yet, so it does not know the latency of the idle store. */
@ExtendWith(QuietLogs.class)
class SaturatedStoreTest {
    private static final int REQUESTS_PER_SECOND = 100;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    private final OpenLoopClient client = new OpenLoopClient(cluster);

    @BeforeEach
    void configureCluster() {
        client.candidateCounts = () -> 2;
        client.addPartitions(Discipline.FIFO);
        cluster.store.fetchTimeoutNanos = SECONDS.toNanos(5);
        cluster.store.userFetchNanos = 1;
    }

    @ParameterizedTest
    @CsvSource({"2, 0, 0", "2, 300, 0", "2, 2000, 0", "4, 300, 0", "2, 300, 0.8"})
    void rootShedsLoadUntilTheStoreAnswersInTime(int loadFactor, int backlogMillis, double failureShare) {
        int fetchesPerSecond = 50;
        cluster.store.userFetchNanos = SECONDS.toNanos(1) / fetchesPerSecond;
        cluster.store.fullQueueFailureShare = failureShare;
        cluster.store.addBacklog(MILLISECONDS.toNanos(backlogMillis));

        client.offerLoad(loadFactor * fetchesPerSecond, 10);

        assertThat(client.offerLoad(loadFactor * fetchesPerSecond, 5).completeCount / 5.0)
                .isGreaterThan(0.8 * fetchesPerSecond);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 600, 3000, 7000})
    void pausedStoreCausesNoRefusal(int pauseMillis) {
        client.offerLoad(REQUESTS_PER_SECOND, 1);
        cluster.store.addBacklog(MILLISECONDS.toNanos(pauseMillis));

        assertThat(client.offerLoad(REQUESTS_PER_SECOND, 8).refusedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void backlogThatDrainsAfterAPauseCausesNoRefusal(int fetchMillis) {
        cluster.store.userFetchNanos = MILLISECONDS.toNanos(fetchMillis);
        client.offerLoad(REQUESTS_PER_SECOND / 2, 1);
        cluster.store.addBacklog(SECONDS.toNanos(4));

        assertThat(client.offerLoad(REQUESTS_PER_SECOND / 2, 8).refusedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.02, 0.1})
    void refusalsEndIfTheyDoNotLowerTheLatency(double undelayedShare) {
        client.offerLoad(REQUESTS_PER_SECOND, 1);
        client.requestFactory = timeout -> {
            cluster.store.fixedDelayNanos =
                    cluster.random.nextDouble() < undelayedShare ? 0 : MILLISECONDS.toNanos(150);
            return new CheckedRequest(cluster, timeout, 2);
        };

        client.offerLoad(REQUESTS_PER_SECOND, 20);

        assertThat(client.offerLoad(REQUESTS_PER_SECOND, 5).refusedCount).isZero();
    }
}
