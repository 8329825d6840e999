package io.trimfan.model.onnx;

import static io.trimfan.model.onnx.ElementType.INT64;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The operators that fill parts of a tensor with other values. */
final class FillOperators {
    private FillOperators() {}

    /** Returns null if the node has another operator. */
    static @Nullable Tensor traceNode(Node node) {
        return switch (node.getOperator()) {
            case "Pad" -> padInput(node);
            case "Trilu" -> selectTriangle(node);
            case "OneHot" -> encodeOneHot(node);
            case "ScatterND" -> replaceSlices(node);
            case "ScatterElements" -> replaceElements(node);
            default -> null;
        };
    }

    private static Tensor padInput(Node node) {
        node.getChoice("mode", "constant");
        Tensor padded = node.getInput(0);
        long[] counts = node.getConstantInput(1);
        Tensor value = node.findInput(2) == null
                ? node.getMath().ofNumber(padded.type(), 0)
                : node.getInput(2).withShape();
        int[] axes = Shapes.resolveAxes(
                node.findInput(3) == null
                        ? LongStream.range(0, padded.getRank()).toArray()
                        : node.getConstantInput(3),
                padded.getRank());
        Shapes.checkLength("pads", counts, 2 * axes.length);
        for (int index = 0; index < axes.length; index++) {
            int[] shape = padded.shape();
            Tensor before = value.broadcastTo(Shapes.replaceAxis(shape, axes[index], Shapes.toShape(counts[index])[0]));
            Tensor after = value.broadcastTo(
                    Shapes.replaceAxis(shape, axes[index], Shapes.toShape(counts[axes.length + index])[0]));
            padded = ShapeOperators.concatenateTensors(List.of(before, padded, after), axes[index]);
        }
        return padded;
    }

    private static Tensor selectTriangle(Node node) {
        Tensor x = node.getInput(0);
        int rowCount = x.shape()[Shapes.resolveAxis(-2, x.getRank())];
        int columnCount = x.shape()[x.getRank() - 1];
        long diagonal = node.findInput(1) == null ? 0 : node.getMath().readConstant(node.getInput(1));
        boolean keepsUpper = node.getFlag("upper", true);
        int zero = node.getMath().ofNumber(x.type(), 0).operands()[0];
        return Tensor.generateTensor(x.type(), x.shape(), index -> {
            int distance = index % columnCount - index / columnCount % rowCount;
            return (keepsUpper ? distance >= diagonal : distance <= diagonal) ? x.operands()[index] : zero;
        });
    }

    /** As ONNX defines it, an index out of range has the off value everywhere. */
    private static Tensor encodeOneHot(Node node) {
        TensorMath math = node.getMath();
        Tensor indexes = math.castTensor(node.getInput(0), INT64);
        Tensor depth = math.castTensor(node.getInput(1), INT64).withShape();
        Tensor values = node.getInput(2).withShape(2);
        int axis = node.getAxis(-1, indexes.getRank() + 1);
        int[] classShape = new int[indexes.getRank() + 1 - axis];
        Arrays.fill(classShape, 1);
        classShape[0] = Shapes.toShape(math.readConstant(depth))[0];
        Tensor wrapped = math.selectElements(
                math.compareLess(indexes, math.ofNumber(INT64, 0)), math.add(indexes, depth), indexes);
        int[] shape = Ints.concat(
                Arrays.copyOf(indexes.shape(), axis),
                new int[] {1},
                Arrays.copyOfRange(indexes.shape(), axis, indexes.getRank()));
        Tensor isOn = math.compareEqual(
                wrapped.withShape(shape), Tensor.generateTensor(INT64, classShape, node.getBuilder()::addInteger));
        return math.selectElements(isOn, values.sliceAxis(0, 1, 1, 1), values.sliceAxis(0, 0, 1, 1));
    }

    private static Tensor replaceElements(Node node) {
        node.getChoice("reduction", "none");
        Tensor data = node.getInput(0);
        int axis = node.getAxis(0, data.getRank());
        int[] offsets = GatherOperators.listLineOffsets(data, node.getInput(1), axis);
        long[] indexes = node.getConstantInput(1);
        Tensor updates = node.getInput(2).requireType(data.type()).withShape(indexes.length);
        int stride = Shapes.computeStrides(data.shape())[axis];
        int[] operands = data.operands().clone();
        for (int position = 0; position < indexes.length; position++) {
            int index = GatherOperators.resolveIndex(indexes[position], data.shape()[axis]);
            operands[offsets[position] + index * stride] = updates.operands()[position];
        }
        return new Tensor(data.type(), data.shape(), operands);
    }

    /** PyTorch exports an assignment to a slice as this, with constant indexes. */
    private static Tensor replaceSlices(Node node) {
        node.getChoice("reduction", "none");
        Tensor data = node.getInput(0);
        Tensor indexes = node.getInput(1);
        int tupleLength = GatherOperators.getTupleLength(indexes, data);
        long[] components = node.getConstantInput(1);
        int sliceSize = Shapes.countElements(data.shape(), tupleLength, data.getRank());
        int tupleCount = components.length / tupleLength;
        Tensor updates = node.getInput(2).requireType(data.type()).withShape(tupleCount, sliceSize);
        int[] operands = data.operands().clone();
        for (int tuple = 0; tuple < tupleCount; tuple++) {
            int slice = 0;
            for (int axis = 0; axis < tupleLength; axis++) {
                int dimension = data.shape()[axis];
                slice = slice * dimension
                        + GatherOperators.resolveIndex(components[tuple * tupleLength + axis], dimension);
            }
            System.arraycopy(updates.operands(), tuple * sliceSize, operands, slice * sliceSize, sliceSize);
        }
        return new Tensor(data.type(), data.shape(), operands);
    }
}
