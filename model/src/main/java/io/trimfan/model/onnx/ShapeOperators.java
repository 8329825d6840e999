package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The operators that rearrange elements by constants. They add nothing to a program. */
final class ShapeOperators {
    private ShapeOperators() {}

    /** Returns null if the node has another operator. */
    static @Nullable Tensor traceNode(Node node) {
        return switch (node.getOperator()) {
            case "Identity" -> node.getInput(0);
            case "Dropout" -> skipDropout(node);
            case "Reshape" -> reshapeInput(node);
            case "Flatten" -> flattenInput(node);
            case "Squeeze" -> removeAxes(node);
            case "Unsqueeze" -> insertAxes(node);
            case "Transpose" -> transposeInput(node);
            case "Expand" ->
                node.getInput(0)
                        .broadcastTo(Shapes.broadcastShapes(
                                node.getInput(0).shape(), Shapes.toShape(node.getConstantInput(1))));
            case "Tile" -> tileInput(node);
            case "Concat" ->
                concatenateTensors(
                        node.getVariadicInputs(),
                        Shapes.resolveAxis(
                                node.getInteger("axis"), node.getInput(0).getRank()));
            case "Slice" -> sliceInput(node);
            default -> null;
        };
    }

    static Tensor concatenateTensors(List<Tensor> parts, int axis) {
        Tensor first = parts.getFirst();
        long[] dimensions = Arrays.stream(Shapes.replaceAxis(first.shape(), axis, 0))
                .asLongStream()
                .toArray();
        for (Tensor part : parts) {
            if (part.getRank() != first.getRank()
                    || !Arrays.equals(Shapes.replaceAxis(part.shape(), axis, first.shape()[axis]), first.shape())) {
                throw invalidArgument(
                        "shapes %s and %s differ outside axis %d",
                        Arrays.toString(first.shape()), Arrays.toString(part.shape()), axis);
            }
            dimensions[axis] += part.requireType(first.type()).shape()[axis];
        }
        int[] shape = Shapes.toShape(dimensions);
        int[] operands = new int[Shapes.countElements(shape)];
        int outerCount = Shapes.countElements(shape, 0, axis);
        int target = 0;
        for (int outer = 0; target < operands.length; outer++) {
            for (Tensor part : parts) {
                int length = part.getSize() / outerCount;
                System.arraycopy(part.operands(), outer * length, operands, target, length);
                target += length;
            }
        }
        return new Tensor(first.type(), shape, operands);
    }

    static List<Tensor> splitInput(Node node) {
        Tensor x = node.getInput(0);
        int axis = node.getAxis(0, x.getRank());
        int dimension = x.shape()[axis];
        node.ignoreAttributes("num_outputs");
        long partLength = Math.ceilDiv(dimension, Math.max(node.getOutputCount(), 1));
        long[] lengths = node.findInput(1) != null
                ? node.getConstantInput(1)
                : LongStream.range(0, node.getOutputCount())
                        .map(part -> Math.clamp(dimension - part * partLength, 0, partLength))
                        .toArray();
        if (Arrays.stream(lengths).anyMatch(length -> length < 0 || length > dimension)
                || Arrays.stream(lengths).sum() != dimension) {
            throw invalidArgument("lengths %.100s do not add up to dimension %d", Arrays.toString(lengths), dimension);
        }
        List<Tensor> parts = new ArrayList<>();
        int start = 0;
        for (long length : lengths) {
            parts.add(x.sliceAxis(axis, start, (int) length, 1));
            start += (int) length;
        }
        return parts;
    }

    private static Tensor skipDropout(Node node) {
        node.ignoreAttributes("seed");
        if (node.findInput(2) != null && node.getMath().readConstant(node.getInput(2)) != 0) {
            throw invalidArgument("it is in training mode, where scores are random; call eval() before the export");
        }
        return node.getInput(0);
    }

    private static Tensor reshapeInput(Node node) {
        Tensor x = node.getInput(0);
        long[] dimensions = node.getConstantInput(1);
        boolean allowsZero = node.getFlag("allowzero", false);
        int inferredAxis = -1;
        for (int axis = 0; axis < dimensions.length; axis++) {
            if (dimensions[axis] == 0 && !allowsZero) {
                dimensions[axis] = x.shape()[Shapes.resolveAxis(axis, x.getRank())];
            } else if (dimensions[axis] == -1 && inferredAxis < 0) {
                inferredAxis = axis;
                dimensions[axis] = 1;
            }
        }
        int[] shape = Shapes.toShape(dimensions);
        if (inferredAxis >= 0) {
            shape[inferredAxis] = x.getSize() / Math.max(Shapes.countElements(shape), 1);
        }
        return x.withShape(shape);
    }

    private static Tensor flattenInput(Node node) {
        Tensor x = node.getInput(0);
        int rank = x.getRank();
        int axis = node.getInteger("axis", 1) == rank ? rank : node.getAxis(1, rank);
        return x.withShape(Shapes.countElements(x.shape(), 0, axis), Shapes.countElements(x.shape(), axis, rank));
    }

    private static Tensor removeAxes(Node node) {
        Tensor x = node.getInput(0);
        int[] axes = node.findInput(1) != null
                ? Shapes.resolveAxes(node.getConstantInput(1), x.getRank())
                : IntStream.range(0, x.getRank())
                        .filter(axis -> x.shape()[axis] == 1)
                        .toArray();
        return x.withShape(Shapes.selectAxes(x.shape(), Shapes.listOtherAxes(axes, x.getRank())));
    }

    private static Tensor insertAxes(Node node) {
        Tensor x = node.getInput(0);
        long[] axes = node.getConstantInput(1);
        int[] shape = new int[x.getRank() + axes.length];
        Arrays.fill(shape, 1);
        int[] keptAxes = Shapes.listOtherAxes(Shapes.resolveAxes(axes, Shapes.checkRank(shape.length)), shape.length);
        for (int axis = 0; axis < keptAxes.length; axis++) {
            shape[keptAxes[axis]] = x.shape()[axis];
        }
        return x.withShape(shape);
    }

    private static Tensor transposeInput(Node node) {
        Tensor x = node.getInput(0);
        long[] permutation = node.findIntegers("perm");
        if (permutation == null) {
            permutation =
                    LongStream.range(0, x.getRank()).map(axis -> -1 - axis).toArray();
        }
        Shapes.checkLength("perm", permutation, x.getRank());
        return x.transposeAxes(Shapes.resolveAxes(permutation, x.getRank()));
    }

    private static Tensor tileInput(Node node) {
        Tensor tiled = node.getInput(0);
        long[] repeats = node.getConstantInput(1);
        Shapes.checkLength("repeats", repeats, tiled.getRank());
        int[] counts = Shapes.toShape(repeats);
        for (int axis = 0; axis < counts.length; axis++) {
            tiled = counts[axis] == 0
                    ? tiled.sliceAxis(axis, 0, 0, 1)
                    : concatenateTensors(Collections.nCopies(counts[axis], tiled), axis);
        }
        return tiled;
    }

    private static Tensor sliceInput(Node node) {
        Tensor sliced = node.getInput(0);
        long[] starts = node.getConstantInput(1);
        long[] ends = node.getConstantInput(2);
        long[] axes = node.findInput(3) != null
                ? node.getConstantInput(3)
                : LongStream.range(0, starts.length).toArray();
        long[] steps = node.findInput(4) != null
                ? node.getConstantInput(4)
                : Arrays.stream(starts).map(_ -> 1).toArray();
        Shapes.checkLength("ends", ends, starts.length);
        Shapes.checkLength("axes", axes, starts.length);
        Shapes.checkLength("steps", steps, starts.length);
        int[] resolvedAxes = Shapes.resolveAxes(axes, sliced.getRank());
        for (int index = 0; index < starts.length; index++) {
            sliced = sliceAxis(sliced, resolvedAxes[index], starts[index], ends[index], steps[index]);
        }
        return sliced;
    }

    private static Tensor sliceAxis(Tensor x, int axis, long start, long end, long step) {
        if (step == 0) {
            throw invalidArgument("the step of axis %d is 0", axis);
        }
        int dimension = x.shape()[axis];
        if (dimension == 0) {
            return x;
        }
        int maxIndex = step > 0 ? dimension : dimension - 1;
        int first = Math.clamp(start < 0 ? start + dimension : start, 0, maxIndex);
        int limit = Math.clamp(end < 0 ? end + dimension : end, step > 0 ? 0 : -1, maxIndex);
        int boundedStep = Math.clamp(step, -dimension, dimension);
        return x.sliceAxis(axis, first, Math.max(Math.ceilDiv(limit - first, boundedStep), 0), boundedStep);
    }
}
