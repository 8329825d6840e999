package io.trimfan.client;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.InsecureChannelCredentials;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RootPoolTest {
    private static final long DEADLINE_NANOS = MILLISECONDS.toNanos(120);

    @AutoClose
    private final FakeRoot first = new FakeRoot("first");

    @AutoClose
    private final FakeRoot second = new FakeRoot("second");

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();

    @AutoClose
    private final RootPool pool = new RootPool(
            () -> Set.of(first.getAddress(), second.getAddress()),
            Duration.ofHours(1),
            (address, _) -> createRoot(address));

    @Test
    void restartResetsLatencyAndRefusalEstimates() {
        await().atMost(Duration.ofSeconds(60))
                .until(() -> pool.getAvailableRoots().size() == 2);
        RootConnection connection = pool.selectConnection(List.of(), true);
        Root restarted = connection.getRoot();
        // Dated after the test, so that it does not decay.
        restarted.recordLatency(DEADLINE_NANOS, DEADLINE_NANOS, System.nanoTime() + HOURS.toNanos(1));
        restarted.recordReport(DEADLINE_NANOS, System.nanoTime());
        restarted.recordAdmission(false);

        FakeRoot server = restarted.getAddress().equals(first.getAddress()) ? first : second;
        server.close();
        await().atMost(Duration.ofSeconds(60)).until(connection::isUnreachable);
        server.restart();
        await().atMost(Duration.ofSeconds(60)).until(connection::isAvailable);
        assertThat(restarted.getLoadFactor()).isOne();
        assertThat(restarted.getDelayNanos(System.nanoTime())).isZero();
    }

    private Root createRoot(InetSocketAddress address) {
        return new Root(
                address,
                /* connectionCount= */ 1,
                root -> new RootConnection(root, InsecureChannelCredentials.create(), _ -> {}, scheduler));
    }
}
