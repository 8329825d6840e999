package io.trimfan.model.onnx;

import ai.onnx.proto.OnnxMl.AttributeProto;
import ai.onnx.proto.OnnxMl.AttributeProto.AttributeType;
import ai.onnx.proto.OnnxMl.GraphProto;
import ai.onnx.proto.OnnxMl.ModelProto;
import ai.onnx.proto.OnnxMl.NodeProto;
import ai.onnx.proto.OnnxMl.OperatorSetIdProto;
import ai.onnx.proto.OnnxMl.TensorProto;
import ai.onnx.proto.OnnxMl.TensorProto.DataType;
import ai.onnx.proto.OnnxMl.TensorShapeProto;
import ai.onnx.proto.OnnxMl.TypeProto;
import ai.onnx.proto.OnnxMl.ValueInfoProto;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Builds models from text such as {@code input x FLOAT rows,3; s = Softmax x axis=1; y = Mul s 2.0}.
 *
 * <p>A node has the name of its first output. The tensor {@code y} is the graph's output. An argument is a name, {@code
 * _} for an omitted input, a number, a list such as {@code [1,2]}, random floats such as {@code <2,3>}, or an attribute.
 * A number with a point is a float. The attribute {@code key=@name} is a subgraph.
 */
final class TestGraphs {
    private TestGraphs() {}

    static ModelProto.Builder parseModel(String text) {
        return parseModel(text, Map.of());
    }

    static ModelProto.Builder parseModel(String text, Map<String, String> subgraphs) {
        return ModelProto.newBuilder()
                .setIrVersion(10)
                .addOpsetImport(OperatorSetIdProto.newBuilder().setVersion(23))
                .setGraph(parseGraph("main", text + "; output y FLOAT", subgraphs));
    }

    private static GraphProto parseGraph(String name, String text, Map<String, String> subgraphs) {
        GraphProto.Builder graph = GraphProto.newBuilder().setName(name);
        for (String statement : splitText(text, ';')) {
            List<String> words = splitText(statement, ' ');
            switch (words.getFirst()) {
                case "input" -> graph.addInput(parseValueInfo(words));
                case "output" -> graph.addOutput(parseValueInfo(words));
                default -> addNode(graph, words, subgraphs);
            }
        }
        return graph.build();
    }

    private static ValueInfoProto parseValueInfo(List<String> words) {
        TypeProto.Tensor.Builder type = TypeProto.Tensor.newBuilder()
                .setElemType(DataType.valueOf(words.get(2)).getNumber());
        if (words.size() > 3) {
            TensorShapeProto.Builder shape = type.getShapeBuilder();
            for (String axis : splitText(words.get(3), ',')) {
                if (Longs.tryParse(axis) == null) {
                    shape.addDimBuilder().setDimParam(axis);
                } else {
                    shape.addDimBuilder().setDimValue(Long.parseLong(axis));
                }
            }
        }
        return ValueInfoProto.newBuilder()
                .setName(words.get(1))
                .setType(TypeProto.newBuilder().setTensorType(type))
                .build();
    }

    private static void addNode(GraphProto.Builder graph, List<String> words, Map<String, String> subgraphs) {
        List<String> outputs = splitText(words.getFirst(), ',');
        NodeProto.Builder node = NodeProto.newBuilder()
                .setName(outputs.getFirst())
                .addAllOutput(outputs)
                .setOpType(words.get(2));
        for (String argument : words.subList(3, words.size())) {
            if (argument.contains("=")) {
                node.addAttribute(parseAttribute(splitText(argument, '='), subgraphs));
            } else if (argument.matches("[-<\\[0-9].*")) {
                String name = graph.getName() + graph.getInitializerCount();
                graph.addInitializer(parseTensor(argument).setName(name));
                node.addInput(name);
            } else {
                node.addInput(argument.equals("_") ? "" : argument);
            }
        }
        graph.addNode(node);
    }

    private static TensorProto.Builder parseTensor(String text) {
        List<String> numbers = splitText(text.replaceAll("[<>\\[\\]]", ""), ',');
        TensorProto.Builder tensor = TensorProto.newBuilder().setDataType(DataType.FLOAT_VALUE);
        if (text.startsWith("<")) {
            numbers.forEach(number -> tensor.addDims(Long.parseLong(number)));
            new Random(text.hashCode())
                    .doubles(tensor.getDimsList().stream().reduce(1L, Math::multiplyExact), -1, 1)
                    .forEach(value -> tensor.addFloatData((float) value));
            return tensor;
        }
        if (text.startsWith("[")) {
            tensor.addDims(numbers.size());
        }
        if (text.contains(".")) {
            numbers.forEach(number -> tensor.addFloatData(Float.parseFloat(number)));
            return tensor;
        }
        numbers.forEach(number -> tensor.addInt64Data(Long.parseLong(number)));
        return tensor.setDataType(DataType.INT64_VALUE);
    }

    private static AttributeProto.Builder parseAttribute(List<String> keyAndValue, Map<String, String> subgraphs) {
        AttributeProto.Builder attribute = AttributeProto.newBuilder().setName(keyAndValue.getFirst());
        String value = keyAndValue.getLast();
        if (subgraphs.containsKey(value)) {
            return attribute.setType(AttributeType.GRAPH).setG(parseGraph(value, subgraphs.get(value), subgraphs));
        }
        if (value.startsWith("[")) {
            return attribute
                    .setType(AttributeType.INTS)
                    .addAllInts(parseTensor(value).getInt64DataList());
        }
        if (value.matches("-?[0-9]+")) {
            return attribute.setType(AttributeType.INT).setI(Long.parseLong(value));
        }
        return value.matches("-?[0-9.]+")
                ? attribute.setType(AttributeType.FLOAT).setF(Float.parseFloat(value))
                : attribute.setType(AttributeType.STRING).setS(ByteString.copyFromUtf8(value));
    }

    private static List<String> splitText(String text, char separator) {
        return Splitter.on(separator).trimResults().omitEmptyStrings().splitToList(text);
    }
}
