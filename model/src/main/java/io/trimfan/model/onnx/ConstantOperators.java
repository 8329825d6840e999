package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.onnx.ElementType.FLOAT32;
import static io.trimfan.model.onnx.ElementType.INT64;

import ai.onnx.proto.OnnxMl.AttributeProto;
import ai.onnx.proto.OnnxMl.AttributeProto.AttributeType;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The operators whose results are constants of a trace. */
final class ConstantOperators {
    private ConstantOperators() {}

    /** Returns null if the node has another operator. */
    static @Nullable Tensor traceNode(Node node) {
        return switch (node.getOperator()) {
            case "Constant" -> readConstant(node);
            case "ConstantOfShape" -> fillShape(node);
            case "Shape" -> readShape(node);
            case "Size" -> node.getMath().ofNumber(INT64, node.getInput(0).getSize());
            case "Range" -> createRange(node);
            default -> null;
        };
    }

    private static Tensor readConstant(Node node) {
        AttributeProto tensor = node.findAttribute("value", AttributeType.TENSOR);
        if (tensor != null) {
            return TensorReader.readTensor(tensor.getT(), node.getBuilder());
        }
        AttributeProto floats = node.findAttribute("value_floats", AttributeType.FLOATS);
        if (floats != null) {
            return Tensor.generateTensor(
                    FLOAT32, new int[] {floats.getFloatsCount()}, index -> Operands.ofFloat(floats.getFloats(index)));
        }
        AttributeProto scalar = node.findAttribute("value_float", AttributeType.FLOAT);
        if (scalar != null) {
            return TensorMath.ofFloat(scalar.getF());
        }
        long[] integers = node.findIntegers("value_ints");
        if (integers != null) {
            return node.getMath().ofIntegers(integers);
        }
        node.ignoreAttributes("value_int");
        node.checkAllAttributesRead();
        return node.getMath().ofNumber(INT64, node.getInteger("value_int"));
    }

    private static Tensor fillShape(Node node) {
        AttributeProto attribute = node.findAttribute("value", AttributeType.TENSOR);
        Tensor value = attribute == null
                ? TensorMath.ofFloat(0)
                : TensorReader.readTensor(attribute.getT(), node.getBuilder());
        return value.withShape().broadcastTo(Shapes.toShape(node.getConstantInput(0)));
    }

    private static Tensor readShape(Node node) {
        int[] shape = node.getInput(0).shape();
        int start = clampAxis(node.getInteger("start", 0), shape.length);
        int end = Math.max(clampAxis(node.getInteger("end", shape.length), shape.length), start);
        return node.getMath()
                .ofIntegers(Arrays.stream(shape, start, end).asLongStream().toArray());
    }

    private static int clampAxis(long axis, int rank) {
        return Math.clamp(axis < 0 ? axis + rank : axis, 0, rank);
    }

    private static Tensor createRange(Node node) {
        TensorMath math = node.getMath();
        Tensor start = node.getInput(0).withShape();
        Tensor step = node.getInput(2).withShape();
        double count = Math.ceil(readNumber(math, math.subtract(node.getInput(1), start)) / readNumber(math, step));
        if (!Double.isFinite(count)) {
            throw invalidArgument("the range has %s elements", count);
        }
        Tensor indexes =
                Tensor.generateTensor(INT64, Shapes.toShape((long) Math.max(count, 0)), node.getBuilder()::addInteger);
        return math.add(start, math.multiply(math.castTensor(indexes, start.type()), step));
    }

    private static double readNumber(TensorMath math, Tensor scalar) {
        if (scalar.type() != FLOAT32) {
            return (double) math.readConstant(scalar);
        }
        return Operation.toFloat(math.getBuilder()
                .getConstant(math.requireConstant(scalar).withShape().operands()[0]));
    }
}
