package io.trimfan.microbench.scoring;

import static com.google.common.base.Preconditions.checkState;
import static io.trimfan.microbench.scoring.DenseInputs.LANE_COUNT;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import io.trimfan.model.vector.TreeAlgorithm;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.FloatBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;

/** The implementations that {@link ScoringBenchmark} compares. Only {@link #DEFAULT} supports linear models. */
public enum Engine {
    /** What a leaf runs, including the validation of the payload. */
    DEFAULT,
    SCAN,
    INDEX,
    MASK,
    TRAVERSAL,
    GATHER,
    BLEND,
    ONNX_RUNTIME;

    interface Session {
        /** Converts {@code rows} to the engine's input format, and returns the timed call that scores them. */
        Callable<float[]> prepareCall(List<Map<String, FeatureValue>> rows) throws OrtException;
    }

    Session createSession(Model model, int rowCount) throws IOException, OrtException {
        float[] scores = new float[Math.ceilDiv(rowCount, LANE_COUNT) * LANE_COUNT];
        return switch (this) {
            case DEFAULT -> createPayloadSession(model, CompiledModel.compile(model), scores);
            case SCAN, INDEX, MASK, TRAVERSAL ->
                createPayloadSession(
                        model, CompiledModel.compile((TreeEnsemble) model, TreeAlgorithm.valueOf(name())), scores);
            case GATHER ->
                createBlockSession(
                        (TreeEnsemble) model,
                        new GatherTreeScorer((TreeEnsemble) model, scores.length)::scoreBlocks,
                        scores);
            case BLEND ->
                createBlockSession(
                        (TreeEnsemble) model, new BlendTreeScorer((TreeEnsemble) model)::scoreBlocks, scores);
            case ONNX_RUNTIME -> createOnnxSession((TreeEnsemble) model, scores);
        };
    }

    private static Session createPayloadSession(Model model, CompiledModel compiled, float[] scores) {
        compiled.warmUp();
        BatchScorer scorer = compiled.createScorer();
        ColumnBatch batch = new ColumnBatch(model.getSignature(), model.getSignature());
        return rows -> {
            MemorySegment payload = PayloadBuilder.buildSegment(model.getSignature(), rows);
            int rowCount = rows.size();
            return () -> {
                batch.wrap(payload, rowCount);
                scorer.scoreBatch(batch, scores);
                return scores;
            };
        };
    }

    private static Session createBlockSession(
            TreeEnsemble ensemble, BiConsumer<float[], float[]> scorer, float[] scores) {
        return rows -> {
            float[] blocks = DenseInputs.createMatrix(ensemble, rows, LANE_COUNT);
            return () -> {
                scorer.accept(blocks, scores);
                return scores;
            };
        };
    }

    // The session and the tensors live until the benchmark's JVM exits.
    private static Session createOnnxSession(TreeEnsemble ensemble, float[] scores) throws IOException, OrtException {
        checkState(
                "1".equals(System.getenv("ORT_DISABLE_TELEMETRY")),
                "set ORT_DISABLE_TELEMETRY=1, as bin/microbench does, so that ONNX Runtime sends no telemetry");
        OrtEnvironment environment = OrtEnvironment.getEnvironment();
        OrtSession.SessionOptions options = new OrtSession.SessionOptions();
        options.setIntraOpNumThreads(1);
        OrtSession session = environment.createSession(OnnxExporter.exportModel(ensemble), options);
        return rows -> {
            FloatBuffer matrix = FloatBuffer.wrap(DenseInputs.createMatrix(ensemble, rows, 1));
            int rowCount = rows.size();
            long[] shape = {rowCount, ensemble.inputs().size()};
            Map<String, OnnxTensor> inputs =
                    Map.of(OnnxExporter.INPUT_NAME, OnnxTensor.createTensor(environment, matrix, shape));
            return () -> {
                try (OrtSession.Result result = session.run(inputs)) {
                    ((OnnxTensor) result.get(0)).getFloatBuffer().get(scores, 0, rowCount);
                    return scores;
                }
            };
        };
    }
}
