package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.onnx.ElementType.FLOAT32;
import static io.trimfan.model.onnx.ElementType.INT64;

import com.google.common.primitives.Ints;
import io.trimfan.model.network.Matrix;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.ProgramBuilder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators that select elements by indexes, which may depend on features. */
final class GatherOperators {
    /** Integers up to this magnitude are exact in a table of floats. */
    private static final long MAX_TABLE_INTEGER = 1 << 24;

    private GatherOperators() {}

    /** Returns null if the node has another operator. */
    static @Nullable Tensor traceNode(Node node) {
        return switch (node.getOperator()) {
            case "Gather" -> gatherSlices(node);
            case "GatherElements" -> gatherElements(node);
            case "GatherND" -> gatherByTuples(node);
            default -> null;
        };
    }

    private static Tensor gatherSlices(Node node) {
        Tensor data = node.getInput(0);
        Tensor indexes = getIndexes(node);
        int axis = node.getAxis(0, data.getRank());
        int[] shape = Ints.concat(
                Arrays.copyOf(data.shape(), axis),
                indexes.shape(),
                Arrays.copyOfRange(data.shape(), axis + 1, data.getRank()));
        int outerCount = Shapes.countElements(data.shape(), 0, axis);
        int innerCount = Shapes.countElements(data.shape(), axis + 1, data.getRank());
        int dimension = data.shape()[axis];
        Tensor table = data.withShape(outerCount, dimension, innerCount)
                .transposeAxes(1, 0, 2)
                .withShape(dimension, outerCount * innerCount);
        return selectRows(node.getMath(), table, indexes)
                .withShape(indexes.getSize(), outerCount, innerCount)
                .transposeAxes(1, 0, 2)
                .withShape(shape);
    }

    private static Tensor gatherElements(Node node) {
        Tensor data = node.getInput(0);
        Tensor indexes = getIndexes(node);
        int axis = node.getAxis(0, data.getRank());
        int[] offsets = listLineOffsets(data, indexes, axis);
        int stride = Shapes.computeStrides(data.shape())[axis];
        int[] columnShape = {data.shape()[axis], 1};
        return Tensor.generateTensor(data.type(), indexes.shape(), index -> {
            Tensor column = data.copyStrided(columnShape, offsets[index], new int[] {stride, 0});
            return selectRows(node.getMath(), column, Tensor.ofScalar(INT64, indexes.operands()[index]))
                    .operands()[0];
        });
    }

    private static Tensor gatherByTuples(Node node) {
        if (node.getInteger("batch_dims", 0) != 0) {
            throw invalidArgument("attribute 'batch_dims' is not 0");
        }
        TensorMath math = node.getMath();
        Tensor data = node.getInput(0);
        Tensor indexes = getIndexes(node);
        int tupleLength = getTupleLength(indexes, data);
        int[] shape = Ints.concat(
                Arrays.copyOf(indexes.shape(), indexes.getRank() - 1),
                Arrays.copyOfRange(data.shape(), tupleLength, data.getRank()));
        // Selecting one axis at a time keeps a constant component, such as the candidate's row, out of the program.
        int[] operands = IntStream.range(0, indexes.getSize() / tupleLength)
                .flatMap(tuple -> {
                    Tensor selected = data;
                    for (int axis = 0; axis < tupleLength; axis++) {
                        Tensor table = selected.withShape(
                                data.shape()[axis], Shapes.countElements(data.shape(), axis + 1, data.getRank()));
                        selected = selectRows(
                                math, table, Tensor.ofScalar(INT64, indexes.operands()[tuple * tupleLength + axis]));
                    }
                    return Arrays.stream(selected.operands());
                })
                .toArray();
        return new Tensor(data.type(), shape, operands);
    }

    /** Returns, for each of {@code indexes}, the offset in {@code data} of the line along {@code axis} that it indexes. */
    static int[] listLineOffsets(Tensor data, Tensor indexes, int axis) {
        if (indexes.getRank() != data.getRank()
                || IntStream.range(0, data.getRank())
                        .anyMatch(other -> other != axis && indexes.shape()[other] > data.shape()[other])) {
            throw invalidArgument(
                    "indexes of shape %s do not fit data of shape %s",
                    Arrays.toString(indexes.shape()), Arrays.toString(data.shape()));
        }
        int[] strides = Shapes.computeStrides(data.shape());
        return Tensor.generateTensor(INT64, data.shape(), index -> index)
                .copyStrided(indexes.shape(), 0, Shapes.replaceAxis(strides, axis, 0))
                .operands();
    }

    /** Returns how many axes of {@code data} each tuple along the last axis of {@code indexes} selects. */
    static int getTupleLength(Tensor indexes, Tensor data) {
        int tupleLength = indexes.shape()[Shapes.resolveAxis(-1, indexes.getRank())];
        if (tupleLength == 0 || tupleLength > data.getRank()) {
            throw invalidArgument("an index has %d components, expected 1 to %d", tupleLength, data.getRank());
        }
        return tupleLength;
    }

    private static Tensor getIndexes(Node node) {
        Tensor indexes = node.getInput(1);
        return indexes.type().isInteger() ? indexes.withType(INT64) : indexes.requireType(INT64);
    }

    /** Returns a matrix with one row of {@code table} for each of {@code indexes}. */
    private static Tensor selectRows(TensorMath math, Tensor table, Tensor indexes) {
        ProgramBuilder builder = math.getBuilder();
        int rowCount = table.shape()[0];
        int columnCount = table.shape()[1];
        int[] shape = {indexes.getSize(), columnCount};
        int[] operands = new int[Shapes.countElements(shape)];
        if (rowCount == 0 && operands.length > 0) {
            throw invalidArgument("it gathers from an empty axis");
        }
        boolean needsLookup =
                operands.length > 0 && !Arrays.stream(indexes.operands()).allMatch(builder::isConstant);
        Matrix matrix = needsLookup ? findLiteralMatrix(math, table) : null;
        for (int position = 0; position * columnCount < operands.length; position++) {
            int index = indexes.operands()[position];
            Tensor row;
            if (builder.isConstant(index)) {
                row = table.sliceAxis(0, resolveIndex(builder.getConstant(index), rowCount), 1, 1);
            } else if (matrix != null) {
                row = new Tensor(FLOAT32, new int[] {columnCount}, builder.lookUpRow(matrix, index));
                row = table.type().isInteger() ? math.castTensor(row, table.type()) : row;
            } else {
                row = compareWithEachRow(math, table, index);
            }
            System.arraycopy(row.operands(), 0, operands, position * columnCount, columnCount);
        }
        return new Tensor(table.type(), shape, operands);
    }

    static int resolveIndex(long index, int dimension) {
        if (!Operation.CHECK_INDEX.isDefined(index, dimension)) {
            throw invalidArgument("constant index %d is out of range for dimension %d", index, dimension);
        }
        return (int) Operation.CHECK_INDEX.computeResult(index, dimension, 0);
    }

    private static @Nullable Matrix findLiteralMatrix(TensorMath math, Tensor table) {
        ProgramBuilder builder = math.getBuilder();
        boolean isLiteral = Arrays.stream(table.operands())
                .allMatch(operand -> table.type().isInteger()
                        ? builder.isConstant(operand)
                                && Math.abs((double) builder.getConstant(operand)) <= MAX_TABLE_INTEGER
                        : Operands.isLiteral(operand));
        return isLiteral ? builder.createMatrix(math.castTensor(table, FLOAT32).operands(), table.shape()[1]) : null;
    }

    /** Selects from a table that depends on features, at a cost proportional to its size. */
    private static Tensor compareWithEachRow(TensorMath math, Tensor table, int index) {
        ProgramBuilder builder = math.getBuilder();
        int rowCount = table.shape()[0];
        Tensor checkedIndex = Tensor.ofScalar(
                INT64, builder.applyOperation(Operation.CHECK_INDEX, index, builder.addInteger(rowCount)));
        // Row 0 is compared too, so that the check of a table of one row reaches the result.
        Tensor selected = table.sliceAxis(0, 0, 1, 1);
        for (int row = 0; row < rowCount; row++) {
            Tensor isRow = math.compareEqual(checkedIndex, math.ofNumber(INT64, row));
            selected = math.selectElements(isRow, table.sliceAxis(0, row, 1, 1), selected);
        }
        return selected;
    }
}
