package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.Comparators;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;

/** A row-major tensor of a program's operands. Tensors share their arrays, which must not be modified. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and boxing would multiply a large model's memory.
record Tensor(ElementType type, int[] shape, int[] operands) {
    Tensor {
        if (Shapes.countElements(shape) != operands.length) {
            throw invalidArgument("%d elements do not fit shape %s", operands.length, Arrays.toString(shape));
        }
    }

    static Tensor ofScalar(ElementType type, int operand) {
        return new Tensor(type, new int[0], new int[] {operand});
    }

    static Tensor generateTensor(ElementType type, int[] shape, IntUnaryOperator operandByIndex) {
        int[] operands = new int[Shapes.countElements(shape)];
        Arrays.setAll(operands, operandByIndex);
        return new Tensor(type, shape, operands);
    }

    int getRank() {
        return shape.length;
    }

    int getSize() {
        return operands.length;
    }

    Tensor withShape(int... newShape) {
        return new Tensor(type, newShape, operands);
    }

    Tensor withType(ElementType newType) {
        return new Tensor(newType, shape, operands);
    }

    Tensor requireType(ElementType expectedType) {
        if (type != expectedType) {
            throw invalidArgument("an input has type %s, expected %s", type, expectedType);
        }
        return this;
    }

    /** Returns the tensor whose first element is element {@code offset} of this one, and whose axes have {@code strides}. */
    Tensor copyStrided(int[] newShape, int offset, int[] strides) {
        return generateTensor(type, newShape, index -> {
            int source = offset;
            int remaining = index;
            for (int axis = newShape.length - 1; axis >= 0; axis--) {
                source += remaining % newShape[axis] * strides[axis];
                remaining /= newShape[axis];
            }
            return operands[source];
        });
    }

    Tensor transposeAxes(int... permutation) {
        // Axes of dimension 1 move without a copy, which could be that of a large embedding table.
        if (Comparators.isInOrder(
                Arrays.stream(permutation)
                        .filter(axis -> shape[axis] != 1)
                        .boxed()
                        .toList(),
                Comparator.naturalOrder())) {
            return withShape(Shapes.selectAxes(shape, permutation));
        }
        return copyStrided(
                Shapes.selectAxes(shape, permutation), 0, Shapes.selectAxes(Shapes.computeStrides(shape), permutation));
    }

    Tensor broadcastTo(int[] newShape) {
        if (Arrays.equals(shape, newShape)) {
            return this;
        }
        if (!Arrays.equals(Shapes.broadcastShapes(shape, newShape), newShape)) {
            throw invalidArgument(
                    "shape %s does not broadcast to %s", Arrays.toString(shape), Arrays.toString(newShape));
        }
        int[] strides = Shapes.computeStrides(shape);
        int[] newStrides = new int[newShape.length];
        for (int axis = 0; axis < shape.length; axis++) {
            newStrides[axis + newShape.length - shape.length] = shape[axis] == 1 ? 0 : strides[axis];
        }
        return copyStrided(newShape, 0, newStrides);
    }

    /** Returns {@code count} indexes of {@code axis}, from {@code start} in steps of {@code step}. */
    Tensor sliceAxis(int axis, int start, int count, int step) {
        int[] strides = Shapes.computeStrides(shape);
        return copyStrided(
                Shapes.replaceAxis(shape, axis, count),
                start * strides[axis],
                Shapes.replaceAxis(strides, axis, step * strides[axis]));
    }

    /** Returns part {@code index} of the operands, which are divided into parts of {@code length}. */
    int[] copyPart(int index, int length) {
        return Arrays.copyOfRange(operands, index * length, (index + 1) * length);
    }
}
