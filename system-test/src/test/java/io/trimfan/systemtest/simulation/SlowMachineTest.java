package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The latency of a fan-out to 40 partitions on machines with heavy-tailed delays. See journal/hedge-policy.md. */
@ExtendWith(QuietLogs.class)
class SlowMachineTest {
    private static final int PARTITION_COUNT = 40;
    private static final int REQUESTS_PER_SECOND = 200;
    private static final int DURATION_MILLIS = 1000 * RecordedDelays.DURATION_SECONDS;
    private static final int SLOW_PERIOD_MILLIS = 15_000;

    @AutoClose
    private SimulatedCluster cluster;

    private final List<Double> completeLatenciesMillis = new ArrayList<>();
    private int requestCount;

    @ParameterizedTest
    @CsvSource({"2, 0, 42", "6, 0, 30", "2, 15, 50", "6, 15, 38"})
    void slowMachinesAndStalledConnectionsAreAvoided(int replicaCount, int maxBatchWaitMillis, int maxP99Millis) {
        startCluster(replicaCount, Duration.ofMillis(maxBatchWaitMillis));
        cluster.leaves.values().forEach(leaf -> scheduleDelays(leaf.process()));
        List<SimulatedLink> links = cluster.roots.getFirst().process().links;
        for (int offsetMillis = 0; offsetMillis < DURATION_MILLIS; offsetMillis += 500) {
            cluster.events.scheduleAfterMillis(
                    offsetMillis,
                    () -> links.get(cluster.random.nextInt(links.size())).stallMillis(400));
        }
        assertLatency(maxP99Millis);
    }

    private void startCluster(int replicaCount, Duration maxBatchWait) {
        cluster = new SimulatedCluster(1, replicaCount, maxBatchWait);
        List<String> partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> "p" + index)
                .toList();
        cluster.registry.deployModel("follow", partitions.subList(3, PARTITION_COUNT));
        cluster.leaves.values().forEach(leaf -> leaf.process().crash());
        for (String partition : partitions) {
            IntStream.range(0, replicaCount).forEach(index -> cluster.startLeaf(partition + "-" + index));
        }
        for (String model : cluster.registry.getState().deployments().keySet().stream()
                .sorted()
                .toList()) {
            cluster.registry.startCanary(model, cluster.registry.publishVersion(model, _ -> true), 100);
        }
        cluster.events.advanceMillis(2000);
        cluster.enableResidentRows();
        sendRequests(2000);
    }

    /** A tenth of the machines are slow in each period. Delays are log-normal, with a median of 2 ms, or 15 ms if slow. */
    private void scheduleDelays(SimulatedProcess leaf) {
        SplittableRandom random = new SplittableRandom(leaf.name.hashCode());
        for (int startMillis = 0; startMillis < DURATION_MILLIS; startMillis += SLOW_PERIOD_MILLIS) {
            double medianMillis = random.nextInt(10) == 0 ? 15 : 2;
            for (int offsetMillis = 0; offsetMillis < SLOW_PERIOD_MILLIS; offsetMillis += 20) {
                long delayMillis = Math.round(medianMillis * Math.exp(0.8 * random.nextGaussian()));
                cluster.events.scheduleAfterMillis(
                        startMillis + offsetMillis, () -> leaf.sendDelayMillis = delayMillis);
            }
        }
    }

    private void assertLatency(int maxP99Millis) {
        double initialFrameCount = countExtraFrames();
        sendRequests(DURATION_MILLIS);
        double completeRatio = (double) completeLatenciesMillis.size() / requestCount;
        double extraFrameRatio = (countExtraFrames() - initialFrameCount) / requestCount / PARTITION_COUNT;
        Map<Integer, Double> percentiles =
                Quantiles.percentiles().indexes(50, 99).compute(completeLatenciesMillis);
        System.out.printf(
                "leafCount=%d complete=%.4f p50=%.1f p99=%.1f extraFrames=%.3f%n",
                cluster.leaves.size(), completeRatio, percentiles.get(50), percentiles.get(99), extraFrameRatio);

        assertThat(completeRatio).isGreaterThan(0.999);
        assertThat(percentiles.get(99)).isLessThan(maxP99Millis);
        assertThat(extraFrameRatio).isLessThan(0.06);
    }

    private double countExtraFrames() {
        return cluster.sumRootCounters("trimfan.root.hedges") + cluster.sumRootCounters("trimfan.root.failovers");
    }

    private void sendRequests(int durationMillis) {
        requestCount = 0;
        completeLatenciesMillis.clear();
        for (double offsetMillis = 0;
                offsetMillis < durationMillis;
                offsetMillis += 1000 * cluster.random.nextExponential() / REQUESTS_PER_SECOND) {
            cluster.events.scheduleAfterMillis((long) offsetMillis, this::sendRequest);
        }
        cluster.events.advanceMillis(durationMillis + ScoreQuery.DEFAULT_TIMEOUT.toMillis());
    }

    private void sendRequest() {
        requestCount++;
        ScoringEngine engine = cluster.roots.getFirst().engine();
        Permit permit = engine.tryAdmit();
        if (permit == null) {
            return;
        }
        CheckedRequest request =
                new CheckedRequest(cluster, ScoreQuery.DEFAULT_TIMEOUT, CandidateFixture.CANDIDATES_PER_REQUEST);
        long startNanos = cluster.events.getNanoTime();
        var _ = engine.score(request.getQuery(), permit).thenAccept(result -> {
            if (CheckedRequest.isComplete(result)) {
                completeLatenciesMillis.add((cluster.events.getNanoTime() - startNanos) / 1e6);
            }
        });
    }
}
