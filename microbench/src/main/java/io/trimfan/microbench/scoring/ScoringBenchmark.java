package io.trimfan.microbench.scoring;

import static com.google.common.base.Preconditions.checkState;

import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Times one batch on one thread. It cycles through different batches, so that the branch predictor cannot learn one,
 * and first checks every score of each against the reference scorer.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsPrepend = ScoringBenchmark.LEAF_OPTIONS)
public class ScoringBenchmark {
    static final String LEAF_OPTIONS = "@launcher/src/main/resources/jvm/leaf.options";

    private static final int TOTAL_ROW_COUNT = 16_000;

    /** See {@link ScoringCase#load}. */
    @Param({"workloads/wanderpost.json:1", "workloads/wanderpost.json:3"})
    public String model = "";

    @Param("900")
    public int rowCount;

    @Param("DEFAULT")
    public Engine engine = Engine.DEFAULT;

    private final List<Callable<float[]>> calls = new ArrayList<>();
    private int callIndex;

    @Setup
    public void prepareCalls() throws Exception {
        ScoringCase scoringCase = ScoringCase.load(model);
        Engine.Session session = engine.createSession(scoringCase.model(), rowCount);
        for (int requestIndex = 0; requestIndex < Math.clamp(TOTAL_ROW_COUNT / rowCount, 2, 500); requestIndex++) {
            List<Map<String, FeatureValue>> rows = scoringCase.getRows(requestIndex, rowCount);
            calls.add(session.prepareCall(rows));
            checkScores(scoringCase.model(), rows, calls.getLast().call());
        }
    }

    @Benchmark
    public float[] scoreBatch() throws Exception {
        callIndex = (callIndex + 1) % calls.size();
        return calls.get(callIndex).call();
    }

    private void checkScores(Model scoredModel, List<Map<String, FeatureValue>> rows, float[] scores) {
        // The other engines sum every model in float32, and ONNX Runtime adds the base score last.
        float tolerance = switch (engine) {
            case DEFAULT, SCAN, INDEX, MASK, TRAVERSAL -> 0;
            case GATHER, BLEND, ONNX_RUNTIME -> 1e-4f;
        };
        for (int row = 0; row < rows.size(); row++) {
            float expected = ReferenceScorer.scoreRow(scoredModel, rows.get(row));
            checkState(
                    Math.abs(scores[row] - expected) <= tolerance,
                    "row %s has score=%s, expected %s",
                    row,
                    scores[row],
                    expected);
        }
    }
}
