package io.trimfan.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.balance.PeerSample;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The roots report no delay, as when the network is slow or they are of an earlier release. */
class RootLoadTest {
    private static final long DEADLINE_NANOS = MILLISECONDS.toNanos(120);
    private static final int CALL_COUNT = 10_000;

    @ParameterizedTest
    @CsvSource({
        "10, 20, 0.48, 0.52",
        "30, 5, 0.48, 0.52",
        "60, 5, 0, 0.2",
        "80, 40, 0, 0.2",
        "100, 20, 0, 0.04",
        "5000, 20, 0, 0.04"
    })
    void observedLatencySetsTheShareOfCalls(int latencyMillis, int otherMillis, double minShare, double maxShare) {
        RootLoad root = createRoot(latencyMillis);
        List<RootLoad> roots = List.of(root, createRoot(otherMillis));
        RandomGenerator random = new SplittableRandom(1);

        long callCount = Stream.generate(() -> PeerSample.selectPeer(roots, _ -> true, 0, random))
                .limit(CALL_COUNT)
                .filter(root::equals)
                .count();

        assertThat((double) callCount / CALL_COUNT).isBetween(minShare, maxShare);
    }

    private static RootLoad createRoot(int latencyMillis) {
        RootLoad root = new RootLoad(0) {
            @Override
            void requestReport() {}
        };
        for (int count = 0; count < 10; count++) {
            root.recordLatency(MILLISECONDS.toNanos(latencyMillis), DEADLINE_NANOS, 0);
        }
        return root;
    }
}
