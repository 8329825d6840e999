package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.node.Credentials;
import io.trimfan.root.engine.EngineSettings;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.engine.WorkerRuntime;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeRowWorkerTest {
    @ParameterizedTest
    @CsvSource({"5, true", "65536, false"})
    void unexpectedlyLargeRowsMoveToTheLastWorker(int stringLength, boolean expectsFirstWorker) {
        try (SimulatedCluster cluster = new SimulatedCluster(1, 0)) {
            Feature text = Feature.of("text", Scope.CANDIDATE, ValueType.STRING);
            GroupLayout layout = GroupLayout.of(new FeatureGroup(Scope.CANDIDATE, text.group(), List.of(text)));
            Map<String, FeatureValue> values = Map.of("text", FeatureValue.ofString(text, "x".repeat(stringLength)));
            long[] candidateIds = LongStream.range(100, 400).toArray();
            LongStream.of(candidateIds).forEach(id -> cluster.store.writeGroup(layout, id, values));
            // Equal seeds give the workers equal clocks.
            SimulatedProcess firstWorker = new SimulatedProcess("first", cluster.events, new SplittableRandom(1));
            SimulatedProcess lastWorker = new SimulatedProcess("last", cluster.events, new SplittableRandom(1));
            ScoringEngine engine = new ScoringEngine(
                    new EngineSettings(
                            "r2",
                            null,
                            Credentials.NONE,
                            1 << 20,
                            true,
                            false,
                            EngineSettings.DEFAULT_MAX_BATCH_WAIT,
                            1),
                    List.of(new WorkerRuntime(firstWorker, (_, _) -> {}), new WorkerRuntime(lastWorker, (_, _) -> {})),
                    cluster.store,
                    () -> true,
                    new SimpleMeterRegistry());
            engine.updateClusterState(cluster.registry.getState());
            cluster.events.advanceMillis(500);
            ScoreQuery query =
                    new CheckedRequest(cluster, Duration.ofMillis(200), candidateIds, List.of(), false).getQuery();

            lastWorker.pauseMillis(300);
            CompletableFuture<ScoreResult> result = engine.score(query, engine.tryAdmit());
            cluster.events.advanceMillis(200);
            assertThat(result.isDone()).isEqualTo(expectsFirstWorker);

            cluster.events.advanceMillis(200);
            assertThat(result).isCompleted();

            // Each permit stands for a new connection, which must not inherit the size of those rows.
            long[] smallRowIds = LongStream.range(1000, 1300).toArray();
            ScoreQuery smallQuery =
                    new CheckedRequest(cluster, Duration.ofMillis(200), smallRowIds, List.of(), false).getQuery();
            lastWorker.pauseMillis(300);
            CompletableFuture<ScoreResult> smallResult = engine.score(smallQuery, engine.tryAdmit());
            cluster.events.advanceMillis(200);
            assertThat(smallResult).isCompleted();
        }
    }
}
