package io.trimfan.root.warmup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.root.engine.EngineSettings;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.engine.WorkerRuntime;
import io.trimfan.root.fetch.RowSource;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.NettyConnector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class WarmUpClusterTest {
    private final WarmUpData data = new WarmUpData();
    private final MeterRegistry meterRegistry = Metrics.createRegistry();

    @Test
    void leavesFollowEveryCanaryModeARollbackAndAPromotion() {
        try (EventLoops eventLoops = new EventLoops("test", 1)) {
            ScoringEngine engine = createEngine(eventLoops);
            WarmUpCluster cluster = WarmUpCluster.start(eventLoops, data, () -> WarmUpFault.NONE);
            engine.updateClusterState(cluster.getState());
            waitUntilVersionScores(engine, "1");

            List<String> steps = new ArrayList<>();
            for (String expectedVersion : List.of("2", "1", "1", "2", "2", "3")) {
                ClusterState state = cluster.advanceRollout();
                engine.updateClusterState(state);
                waitUntilVersionScores(engine, expectedVersion);
                Deployment deployment = requireNonNull(state.deployments().get(RootWarmUp.NAME));
                Canary canary = deployment.canary();
                steps.add(
                        canary == null
                                ? "stable " + deployment.stableVersion()
                                : canary.mode().toString());
            }

            assertThat(steps).containsExactly("leaves", "stable 1", "shadow", "users", "stable 2", "leaves");
        }
    }

    @Test
    void engineScoresAgainAfterEachFault() {
        try (EventLoops eventLoops = new EventLoops("test", 1)) {
            AtomicReference<WarmUpFault> fault = new AtomicReference<>(WarmUpFault.NONE);
            ScoringEngine engine = createEngine(eventLoops);
            engine.updateClusterState(
                    WarmUpCluster.start(eventLoops, data, fault::get).getState());
            waitUntilVersionScores(engine, "1");

            for (WarmUpFault each : WarmUpFault.values()) {
                fault.set(each);
                ScoreResult result = scoreQuery(engine, data.generateQuery(WarmUpCluster.FAULT_TIMEOUT));
                if (each == WarmUpFault.STALLED_LEAVES || each == WarmUpFault.SIGNATURE_MISMATCH) {
                    assertThat(result.results()).as(each.name()).isEmpty();
                }
                fault.set(WarmUpFault.NONE);
                waitUntilVersionScores(engine, "1");
            }
            assertThat(meterRegistry
                            .get("trimfan.root.protocol.errors")
                            .counter()
                            .count())
                    .isZero();
        }
    }

    private static ScoreResult scoreQuery(ScoringEngine engine, ScoreQuery query) {
        Permit permit = requireNonNull(engine.tryAdmit());
        return engine.score(query, permit)
                .whenComplete((_, _) -> permit.release())
                .join();
    }

    private ScoringEngine createEngine(EventLoops eventLoops) {
        return new ScoringEngine(
                new EngineSettings(
                        "root",
                        /* zone= */ null,
                        Credentials.NONE,
                        /* cacheBytes= */ 4 << 20,
                        /* trimming= */ true,
                        /* usesIndex= */ false,
                        /* maxBatchWait= */ Duration.ZERO,
                        /* seed= */ 0),
                eventLoops.getSchedulers().stream()
                        .map(scheduler -> new WorkerRuntime(
                                scheduler, new NettyConnector(scheduler, null, CongestionControl.SYSTEM)))
                        .toList(),
                RowSource.ofScopes((scope, ids) -> CompletableFuture.completedFuture(data.findRows(scope, ids))),
                () -> true,
                meterRegistry);
    }

    /** Waits for a response that has every partition, and {@code version} in at least one. */
    private void waitUntilVersionScores(ScoringEngine engine, String version) {
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(5))
                .ignoreExceptions()
                .untilAsserted(() -> {
                    ScoreResult result = scoreQuery(engine, data.generateQuery());
                    assertThat(result.missingPartitions()).isEmpty();
                    assertThat(result.results())
                            .anyMatch(partition -> partition.version().equals(version));
                });
    }
}
