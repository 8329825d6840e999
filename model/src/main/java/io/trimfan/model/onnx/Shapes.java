package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Arithmetic on the shapes and axes of row-major tensors. */
final class Shapes {
    static final int MAX_ELEMENT_COUNT = 1 << 26;
    static final int MAX_RANK = 16;

    private Shapes() {}

    static int checkRank(int rank) {
        if (rank > MAX_RANK) {
            throw new TrimfanException(Code.TOO_LARGE, "a tensor has %d axes, the limit is %d", rank, MAX_RANK);
        }
        return rank;
    }

    static void checkLength(String name, long[] values, int expectedLength) {
        if (values.length != expectedLength) {
            throw invalidArgument("'%s' has %d values, expected %d", name, values.length, expectedLength);
        }
    }

    /** Validates dimensions that come from the file. */
    static int[] toShape(long... dimensions) {
        checkRank(dimensions.length);
        long product = 1;
        for (long dimension : dimensions) {
            if (dimension < 0) {
                throw invalidArgument("shape %s has a negative dimension", Arrays.toString(dimensions));
            }
            product *= Math.clamp(dimension, 1, MAX_ELEMENT_COUNT + 1);
            if (product > MAX_ELEMENT_COUNT) {
                throw new TrimfanException(
                        Code.TOO_LARGE,
                        "a tensor of shape %s exceeds the limit of %d elements",
                        Arrays.toString(dimensions),
                        MAX_ELEMENT_COUNT);
            }
        }
        return Arrays.stream(dimensions).mapToInt(Math::toIntExact).toArray();
    }

    /** Throws if the shape exceeds a limit. */
    static int countElements(int[] shape) {
        return countElements(toShape(Arrays.stream(shape).asLongStream().toArray()), 0, shape.length);
    }

    static int countElements(int[] shape, int fromAxis, int toAxis) {
        return Arrays.stream(shape, fromAxis, toAxis).reduce(1, (product, dimension) -> product * dimension);
    }

    static int[] computeStrides(int[] shape) {
        return IntStream.range(0, shape.length)
                .map(axis -> countElements(shape, axis + 1, shape.length))
                .toArray();
    }

    /** A negative {@code axis} counts from the end. */
    static int resolveAxis(long axis, int rank) {
        if (axis < -rank || axis >= rank) {
            throw invalidArgument("axis %d is out of range for a tensor with %d axes", axis, rank);
        }
        return (int) (axis < 0 ? axis + rank : axis);
    }

    static int[] resolveAxes(long[] axes, int rank) {
        int[] resolved =
                Arrays.stream(axes).mapToInt(axis -> resolveAxis(axis, rank)).toArray();
        if (Arrays.stream(resolved).distinct().count() < axes.length) {
            throw invalidArgument("axes %s repeat an axis", Arrays.toString(axes));
        }
        return resolved;
    }

    /** Returns the axes below {@code rank} that are not in {@code axes}, in order. */
    static int[] listOtherAxes(int[] axes, int rank) {
        return IntStream.range(0, rank)
                .filter(axis -> Arrays.stream(axes).noneMatch(excluded -> excluded == axis))
                .toArray();
    }

    static int[] selectAxes(int[] values, int[] axes) {
        return Arrays.stream(axes).map(axis -> values[axis]).toArray();
    }

    static int[] replaceAxis(int[] shape, int axis, int dimension) {
        int[] replaced = shape.clone();
        replaced[axis] = dimension;
        return replaced;
    }

    /** Applies NumPy's broadcasting rule. */
    static int[] broadcastShapes(int[] first, int[] second) {
        int[] shorter = first.length < second.length ? first : second;
        int[] shape = (first.length < second.length ? second : first).clone();
        for (int axis = 0; axis < shorter.length; axis++) {
            int longerAxis = axis + shape.length - shorter.length;
            if (shape[longerAxis] == 1) {
                shape[longerAxis] = shorter[axis];
            } else if (shorter[axis] != 1 && shorter[axis] != shape[longerAxis]) {
                throw invalidArgument(
                        "shapes %s and %s do not broadcast", Arrays.toString(first), Arrays.toString(second));
            }
        }
        return shape;
    }
}
