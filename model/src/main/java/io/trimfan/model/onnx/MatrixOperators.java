package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.onnx.ElementType.FLOAT32;
import static io.trimfan.model.onnx.TensorMath.ofFloat;

import ai.onnx.proto.OnnxMl.AttributeProto.AttributeType;
import com.google.common.primitives.Ints;
import io.trimfan.model.network.Matrix;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.ProgramBuilder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The matrix products. */
final class MatrixOperators {
    private MatrixOperators() {}

    /** Returns null if the node has another operator. */
    static @Nullable Tensor traceNode(Node node) {
        return switch (node.getOperator()) {
            case "Gemm" -> computeGemm(node);
            case "MatMul" -> multiplyTensors(node.getBuilder(), node.getFloatInput(0), node.getFloatInput(1));
            case "Einsum" ->
                EinsteinSummation.sumProducts(
                        node.getMath(),
                        node.getAttribute("equation", AttributeType.STRING)
                                .getS()
                                .toStringUtf8(),
                        node.getVariadicInputs());
            default -> null;
        };
    }

    /** Equals {@code numpy.matmul}. */
    static Tensor multiplyTensors(ProgramBuilder builder, Tensor a, Tensor b) {
        if (a.getRank() == 0 || b.getRank() == 0) {
            throw invalidArgument("an input is a scalar, expected at least one axis");
        }
        int[] leftShape = a.getRank() == 1 ? new int[] {1, a.getSize()} : a.shape();
        int[] rightShape = b.getRank() == 1 ? new int[] {b.getSize(), 1} : b.shape();
        int[] leftBatchShape = Arrays.copyOf(leftShape, leftShape.length - 2);
        int[] rightBatchShape = Arrays.copyOf(rightShape, rightShape.length - 2);
        int[] batchShape = Shapes.broadcastShapes(leftBatchShape, rightBatchShape);
        int rowCount = leftShape[leftShape.length - 2];
        int termCount = leftShape[leftShape.length - 1];
        int columnCount = rightShape[rightShape.length - 1];
        checkInnerDimensions(a, b, termCount, rightShape[rightShape.length - 2]);
        int[] shape = Ints.concat(
                batchShape,
                a.getRank() == 1 ? new int[0] : new int[] {rowCount},
                b.getRank() == 1 ? new int[0] : new int[] {columnCount});
        int[] results = new int[Shapes.countElements(shape)];

        // All left matrices that meet the same right one form one product, so they share its weights.
        int[] leftIndexes = listBatchIndexes(leftBatchShape, batchShape);
        int[] rightIndexes = listBatchIndexes(rightBatchShape, batchShape);
        Map<Integer, IntStream.Builder> batchesByRightIndex = new HashMap<>();
        for (int batch = 0; batch < rightIndexes.length; batch++) {
            batchesByRightIndex
                    .computeIfAbsent(rightIndexes[batch], _ -> IntStream.builder())
                    .add(batch);
        }
        int leftSize = rowCount * termCount;
        int productSize = rowCount * columnCount;
        batchesByRightIndex.forEach((rightIndex, batchList) -> {
            int[] batches = batchList.build().toArray();
            Tensor left = Tensor.generateTensor(
                    FLOAT32,
                    new int[] {batches.length * rowCount, termCount},
                    index -> a.operands()[leftIndexes[batches[index / leftSize]] * leftSize + index % leftSize]);
            Tensor right = new Tensor(
                    FLOAT32, new int[] {termCount, columnCount}, b.copyPart(rightIndex, termCount * columnCount));
            int[] product = multiplyMatrices(builder, left, right, ofFloat(0)).operands();
            for (int index = 0; index < batches.length; index++) {
                System.arraycopy(product, index * productSize, results, batches[index] * productSize, productSize);
            }
        });
        return new Tensor(FLOAT32, shape, results);
    }

    private static Tensor computeGemm(Node node) {
        TensorMath math = node.getMath();
        Tensor a = readMatrix(node, 0, "transA");
        Tensor b = readMatrix(node, 1, "transB");
        checkInnerDimensions(a, b, a.shape()[1], b.shape()[0]);
        float alpha = node.getFloat("alpha", 1);
        float beta = node.getFloat("beta", 1);
        Tensor addend = node.findInput(2) == null ? ofFloat(0) : node.getFloatInput(2);
        addend = beta == 1 ? addend : math.multiply(addend, ofFloat(beta));
        if (alpha == 1 && isShared(node.getBuilder(), addend)) {
            return multiplyMatrices(node.getBuilder(), a, b, addend);
        }
        Tensor product = multiplyMatrices(node.getBuilder(), a, b, ofFloat(0));
        return math.multiplyAdd(product, ofFloat(alpha), addend.broadcastTo(product.shape()));
    }

    private static Tensor readMatrix(Node node, int inputIndex, String transposeFlag) {
        Tensor matrix = node.getFloatInput(inputIndex);
        if (matrix.getRank() != 2) {
            throw invalidArgument(
                    "input %d has shape %s, expected 2 axes", inputIndex, Arrays.toString(matrix.shape()));
        }
        return node.getFlag(transposeFlag, false) ? matrix.transposeAxes(1, 0) : matrix;
    }

    /** Returns {@code addend + a * b}. No candidate may affect {@code addend}. */
    private static Tensor multiplyMatrices(ProgramBuilder builder, Tensor a, Tensor b, Tensor addend) {
        int termCount = a.shape()[1];
        int columnCount = b.shape()[1];
        Tensor initial = addend.broadcastTo(new int[] {a.shape()[0], columnCount});
        if (a.getSize() == 0 || b.getSize() == 0) {
            return initial;
        }
        boolean isConstant = Arrays.stream(a.operands()).allMatch(Operands::isLiteral)
                && Arrays.stream(b.operands()).allMatch(Operands::isLiteral);
        if (!isConstant && isShared(builder, b)) {
            Matrix weights = builder.createMatrix(b.operands(), columnCount);
            int[] results = IntStream.range(0, a.shape()[0])
                    .flatMap(row -> Arrays.stream(builder.multiplyMatrix(
                            initial.copyPart(row, columnCount), a.copyPart(row, termCount), weights)))
                    .toArray();
            return new Tensor(FLOAT32, initial.shape(), results);
        }
        Tensor columns = b.transposeAxes(1, 0);
        if (!isConstant && isShared(builder, a)) {
            return multiplyMatrices(builder, columns, a.transposeAxes(1, 0), initial.transposeAxes(1, 0))
                    .transposeAxes(1, 0);
        }
        return Tensor.generateTensor(
                FLOAT32,
                initial.shape(),
                index -> builder.addProducts(
                        initial.operands()[index],
                        a.copyPart(index / columnCount, termCount),
                        columns.copyPart(index % columnCount, termCount)));
    }

    private static boolean isShared(ProgramBuilder builder, Tensor tensor) {
        return Arrays.stream(tensor.operands()).allMatch(builder::isShared);
    }

    /** Returns, for each matrix of the result, the index of the input's matrix that broadcasts to it. */
    private static int[] listBatchIndexes(int[] inputBatchShape, int[] batchShape) {
        return Tensor.generateTensor(ElementType.INT32, inputBatchShape, index -> index)
                .broadcastTo(batchShape)
                .operands();
    }

    private static void checkInnerDimensions(Tensor a, Tensor b, int leftDimension, int rightDimension) {
        if (leftDimension != rightDimension) {
            throw invalidArgument(
                    "shapes %s and %s have different inner dimensions",
                    Arrays.toString(a.shape()), Arrays.toString(b.shape()));
        }
    }
}
