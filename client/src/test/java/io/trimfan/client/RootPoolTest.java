package io.trimfan.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.InsecureChannelCredentials;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RootPoolTest {
    private static final long DEADLINE_NANOS = MILLISECONDS.toNanos(120);

    @AutoClose
    private final FakeRoot first = new FakeRoot("first");

    @AutoClose
    private final FakeRoot second = new FakeRoot("second");

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();

    @AutoClose
    private final RootPool pool =
            new RootPool(() -> Set.of(first.getAddress(), second.getAddress()), Duration.ofHours(1), this::createRoot);

    @ParameterizedTest
    @CsvSource({"10, 25, 70, true", "10, 25, 10, false", "30, 90, 70, false", "30, 90, 200, true"})
    void hedgeNeedsRootThatIsLikelyToAnswerInTime(int minMillis, int maxMillis, int timeoutMillis, boolean expected) {
        await().atMost(Duration.ofSeconds(60))
                .until(() -> pool.getAvailableRoots().size() == 2);
        List<RootConnection> used = List.of(pool.selectConnection(List.of(), true, Long.MAX_VALUE, DEADLINE_NANOS));
        Root other = pool.selectConnection(used, false, Long.MAX_VALUE, DEADLINE_NANOS)
                .getRoot();
        new SplittableRandom(1)
                .longs(200, minMillis, maxMillis)
                .map(MILLISECONDS::toNanos)
                .forEach(latencyNanos -> other.recordLatency(latencyNanos, DEADLINE_NANOS));

        assertThat(pool.selectConnection(used, false, MILLISECONDS.toNanos(timeoutMillis), DEADLINE_NANOS) != null)
                .isEqualTo(expected);
    }

    @Test
    void restartResetsLatencyAndRefusalEstimates() {
        await().atMost(Duration.ofSeconds(60))
                .until(() -> pool.getAvailableRoots().size() == 2);
        RootConnection connection = pool.selectConnection(List.of(), true, Long.MAX_VALUE, DEADLINE_NANOS);
        Root restarted = connection.getRoot();
        Root other = pool.selectConnection(List.of(connection), false, Long.MAX_VALUE, DEADLINE_NANOS)
                .getRoot();
        other.recordLatency(MILLISECONDS.toNanos(10), DEADLINE_NANOS);
        restarted.recordLatency(MILLISECONDS.toNanos(100), DEADLINE_NANOS);
        restarted.recordAdmission(false);

        FakeRoot server = restarted.getAddress().equals(first.getAddress()) ? first : second;
        server.close();
        await().atMost(Duration.ofSeconds(60)).until(connection::isUnreachable);
        server.restart();
        await().atMost(Duration.ofSeconds(60)).until(connection::isAvailable);
        assertThat(restarted.computeCost(other)).isOne();
        assertThat(restarted.isLikelyToAnswerWithin(MILLISECONDS.toNanos(50), DEADLINE_NANOS))
                .isTrue();
    }

    private Root createRoot(InetSocketAddress address) {
        return new Root(
                address,
                /* connectionCount= */ 1,
                root -> new RootConnection(root, InsecureChannelCredentials.create(), _ -> {}, scheduler));
    }
}
