package io.trimfan.microbench.scoring;

import ai.onnx.proto.OnnxMl.ModelProto;
import ai.onnx.proto.OnnxMl.TensorProto;
import ai.onnx.proto.OnnxMl.TensorShapeProto.Dimension;
import ai.onnx.proto.OnnxMl.TypeProto;
import ai.onnx.proto.OnnxMl.ValueInfoProto;
import ai.onnxruntime.OnnxJavaType;
import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/** Random inputs of an ONNX graph. An input with a dynamic first axis is a candidate feature, any other a user feature. */
final class NetworkInputs {
    /** No embedding table of the measured models is smaller. */
    private static final int ID_COUNT = 50;

    private final Map<Feature, long[]> shapeByFeature = new LinkedHashMap<>();

    NetworkInputs(byte[] artifact) throws IOException {
        for (ValueInfoProto input : ModelProto.parseFrom(artifact).getGraph().getInputList()) {
            TypeProto.Tensor type = input.getType().getTensorType();
            long[] shape = type.getShape().getDimList().stream()
                    .mapToLong(Dimension::getDimValue)
                    .toArray();
            Feature feature = Feature.of(
                            input.getName(),
                            shape[0] == 1 ? Scope.USER : Scope.CANDIDATE,
                            type.getElemType() == TensorProto.DataType.FLOAT_VALUE
                                    ? ValueType.FLOAT32
                                    : ValueType.INT64)
                    .withDimension((int) Arrays.stream(shape).skip(1).reduce(1, Math::multiplyExact));
            shapeByFeature.put(feature, shape);
        }
    }

    Catalog getCatalog() {
        return Catalog.of(List.copyOf(shapeByFeature.keySet()));
    }

    List<Map<String, FeatureValue>> generateRows(long seed, int rowCount) {
        Random random = new Random(seed);
        List<Map<String, FeatureValue>> rows = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            Map<String, FeatureValue> row = new HashMap<>(index == 0 ? Map.of() : rows.getFirst());
            for (Feature feature : shapeByFeature.keySet()) {
                if (index == 0 || feature.scope().isPerCandidate()) {
                    row.put(feature.name(), generateValue(feature, random));
                }
            }
            rows.add(row);
        }
        return rows;
    }

    Map<String, OnnxTensor> createTensors(OrtEnvironment environment, List<Map<String, FeatureValue>> rows)
            throws OrtException {
        Map<String, OnnxTensor> tensors = new HashMap<>();
        for (Map.Entry<Feature, long[]> input : shapeByFeature.entrySet()) {
            Feature feature = input.getKey();
            int rowCount = feature.scope().isPerCandidate() ? rows.size() : 1;
            byte[] bytes = new byte[rowCount * feature.getValueSize()];
            for (int row = 0; row < rowCount; row++) {
                Objects.requireNonNull(rows.get(row).get(feature.name()))
                        .copyElements(bytes, row * feature.getValueSize());
            }
            long[] shape = input.getValue().clone();
            shape[0] = rowCount;
            ByteBuffer buffer = ByteBuffer.allocateDirect(bytes.length)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(bytes)
                    .flip();
            OnnxJavaType type = feature.type() == ValueType.FLOAT32 ? OnnxJavaType.FLOAT : OnnxJavaType.INT64;
            tensors.put(feature.name(), OnnxTensor.createTensor(environment, buffer, shape, type));
        }
        return tensors;
    }

    private static FeatureValue generateValue(Feature feature, Random random) {
        return feature.type() == ValueType.FLOAT32
                ? FeatureValue.ofDoubles(
                        feature, random.doubles(feature.dimension(), -2, 2).toArray())
                : FeatureValue.ofLongs(
                        feature, random.longs(feature.dimension(), 0, ID_COUNT).toArray());
    }
}
