package io.trimfan.model.onnx;

import ai.onnxruntime.NodeInfo;
import ai.onnxruntime.OnnxJavaType;
import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import ai.onnxruntime.TensorInfo;
import com.google.common.primitives.Floats;
import io.trimfan.core.value.FeatureValue;
import java.nio.FloatBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Scores rows as one batch in ONNX Runtime. Each input reads the feature of its name. */
final class OnnxRuntimeOracle {
    private OnnxRuntimeOracle() {}

    /** Returns each row's outputs, row by row. */
    static float[] scoreRows(byte[] artifact, List<Map<String, FeatureValue>> rows) throws OrtException {
        OrtEnvironment environment = OrtEnvironment.getEnvironment();
        Map<String, OnnxTensor> inputs = new HashMap<>();
        try (OrtSession.SessionOptions options = new OrtSession.SessionOptions()) {
            options.setIntraOpNumThreads(1);
            try (OrtSession session = environment.createSession(artifact, options)) {
                for (NodeInfo input : session.getInputInfo().values()) {
                    inputs.put(input.getName(), createTensor(environment, input, rows));
                }
                try (OrtSession.Result result = session.run(inputs)) {
                    return readScores(result, rows.size());
                }
            }
        } finally {
            inputs.values().forEach(OnnxTensor::close);
        }
    }

    private static OnnxTensor createTensor(
            OrtEnvironment environment, NodeInfo input, List<Map<String, FeatureValue>> rows) throws OrtException {
        TensorInfo info = (TensorInfo) input.getInfo();
        long[] shape = info.getShape();
        shape[0] = shape[0] < 0 ? rows.size() : 1;
        List<FeatureValue> values = rows.stream()
                .limit(shape[0])
                .map(row -> row.get(input.getName()))
                .toList();
        if (info.type == OnnxJavaType.FLOAT) {
            List<Float> floats = values.stream()
                    .flatMap(value -> IntStream.range(0, value.getLength()).mapToObj(value::getFloat))
                    .toList();
            return OnnxTensor.createTensor(environment, FloatBuffer.wrap(Floats.toArray(floats)), shape);
        }
        long[] integers = values.stream()
                .flatMapToLong(value -> IntStream.range(0, value.getLength()).mapToLong(value::getLong))
                .toArray();
        return OnnxTensor.createTensor(environment, LongBuffer.wrap(integers), shape);
    }

    private static float[] readScores(OrtSession.Result result, int rowCount) {
        List<Float> scores = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            for (int output = 0; output < result.size(); output++) {
                FloatBuffer values = ((OnnxTensor) result.get(output)).getFloatBuffer();
                int columnCount = values.remaining() / rowCount;
                for (int column = 0; column < columnCount; column++) {
                    scores.add(values.get(row * columnCount + column));
                }
            }
        }
        return Floats.toArray(scores);
    }
}
