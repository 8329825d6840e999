package io.trimfan.microbench.scoring;

import static com.google.common.base.Preconditions.checkState;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import java.nio.FloatBuffer;
import java.nio.file.Path;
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
 * Times an ONNX file on one thread, here or in ONNX Runtime. Each engine gets random inputs in its own layout, and its
 * scores of each batch's last row are first checked against the reference scorer.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsPrepend = ScoringBenchmark.LEAF_OPTIONS)
public class NetworkBenchmark {
    private static final int BATCH_COUNT = 4;
    private static final float ONNX_RUNTIME_TOLERANCE = 1e-4f;

    @Param("fixtures/onnx/mlp.dynamo.onnx")
    public String file = "";

    @Param("900")
    public int rowCount;

    @Param({"false", "true"})
    public boolean usesOnnxRuntime;

    private final List<Callable<float[]>> calls = new ArrayList<>();
    private int callIndex;

    @Setup
    public void prepareCalls() throws Exception {
        byte[] artifact = ModelImporter.readArtifact(Path.of(file));
        NetworkInputs inputs = new NetworkInputs(artifact);
        Model model = ModelImporter.importModel(artifact, inputs.getCatalog());
        List<List<Map<String, FeatureValue>>> batches = new ArrayList<>();
        for (int seed = 0; seed < BATCH_COUNT; seed++) {
            batches.add(inputs.generateRows(seed, rowCount));
        }
        if (usesOnnxRuntime) {
            addOnnxRuntimeCalls(artifact, model, inputs, batches);
        } else {
            addCalls(model, batches);
        }
        for (int index = 0; index < BATCH_COUNT; index++) {
            checkScores(
                    ReferenceScorer.scoreOutputs(model, batches.get(index).getLast()),
                    calls.get(index).call());
        }
    }

    @Benchmark
    public float[] scoreBatch() throws Exception {
        callIndex = (callIndex + 1) % calls.size();
        return calls.get(callIndex).call();
    }

    private void addCalls(Model model, List<List<Map<String, FeatureValue>>> batches) {
        CompiledModel compiled = CompiledModel.compile(model);
        checkState(compiled.warmUp(), "the warm-up timed out");
        BatchScorer scorer = compiled.createScorer();
        float[] lastRow = new float[model.getOutputNames().size()];
        float[] scores = new float[lastRow.length * rowCount];
        for (List<Map<String, FeatureValue>> rows : batches) {
            ColumnBatch batch = PayloadBuilder.buildBatch(model.getSignature(), rows);
            calls.add(() -> {
                scorer.scoreBatch(batch, scores);
                for (int output = 0; output < lastRow.length; output++) {
                    lastRow[output] = scores[(output + 1) * rowCount - 1];
                }
                return lastRow;
            });
        }
    }

    private void addOnnxRuntimeCalls(
            byte[] artifact, Model model, NetworkInputs inputs, List<List<Map<String, FeatureValue>>> batches)
            throws OrtException {
        OrtSession.SessionOptions options = new OrtSession.SessionOptions();
        options.setIntraOpNumThreads(1);
        OrtEnvironment environment = OrtEnvironment.getEnvironment();
        OrtSession session = environment.createSession(artifact, options);
        FloatBuffer lastRow = FloatBuffer.allocate(model.getOutputNames().size());
        for (List<Map<String, FeatureValue>> rows : batches) {
            Map<String, OnnxTensor> tensors = inputs.createTensors(environment, rows);
            calls.add(() -> {
                try (OrtSession.Result result = session.run(tensors)) {
                    lastRow.clear();
                    for (int output = 0; output < result.size(); output++) {
                        FloatBuffer values = ((OnnxTensor) result.get(output)).getFloatBuffer();
                        lastRow.put(values.position(values.remaining() / rowCount * (rowCount - 1)));
                    }
                }
                return lastRow.array();
            });
        }
    }

    private void checkScores(float[] expected, float[] actual) {
        for (int output = 0; output < expected.length; output++) {
            float tolerance = usesOnnxRuntime ? ONNX_RUNTIME_TOLERANCE * Math.max(Math.abs(expected[output]), 1) : 0;
            checkState(
                    Math.abs(actual[output] - expected[output]) <= tolerance,
                    "output %s is %s, expected %s",
                    output,
                    actual[output],
                    expected[output]);
        }
    }
}
