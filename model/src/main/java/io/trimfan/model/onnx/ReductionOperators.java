package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.onnx.TensorMath.ofFloat;

import io.trimfan.model.network.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators that reduce or normalize along axes. */
final class ReductionOperators {
    private static final float DEFAULT_EPSILON = 1e-5f;

    private ReductionOperators() {}

    /** Returns null if the node has another operator. */
    static @Nullable Tensor traceNode(Node node) {
        TensorMath math = node.getMath();
        return switch (node.getOperator()) {
            case "ReduceSum" -> reduceInput(node, math::sumAxes);
            case "ReduceMean" -> reduceInput(node, math::averageAxes);
            case "ReduceMax" -> reduceInput(node, (x, axes) -> findMaxima(math, x, axes));
            case "ReduceMin" ->
                reduceInput(node, (x, axes) -> math.reduceAxes(Operation.MIN, Operation.INTEGER_MIN, x, axes));
            case "ReduceProd" ->
                reduceInput(
                        node, (x, axes) -> math.reduceAxes(Operation.MULTIPLY, Operation.INTEGER_MULTIPLY, x, axes));
            case "ReduceL1" -> reduceInput(node, (x, axes) -> math.sumAxes(math.abs(x), axes));
            case "ReduceSumSquare" -> reduceInput(node, (x, axes) -> math.sumAxes(math.multiply(x, x), axes));
            case "ReduceL2" ->
                reduceInput(
                        node, (x, axes) -> math.applyUnary(Operation.SQRT, math.sumAxes(math.multiply(x, x), axes)));
            case "ReduceLogSumExp" -> reduceInput(node, (x, axes) -> computeLogSumExp(math, x, axes));
            case "ArgMax" -> findExtremeIndexes(node, math::compareLess);
            case "ArgMin" -> findExtremeIndexes(node, (best, next) -> math.compareLess(next, best));
            case "CumSum" -> accumulateSums(node);
            case "Softmax" -> computeSoftmax(node, false);
            case "LogSoftmax" -> computeSoftmax(node, true);
            case "LayerNormalization" -> normalizeLayer(node, true);
            case "RMSNormalization" -> normalizeLayer(node, false);
            case "BatchNormalization" -> normalizeChannels(node);
            default -> null;
        };
    }

    private static Tensor reduceInput(Node node, BiFunction<Tensor, int[], Tensor> reduction) {
        Tensor x = node.getInput(0);
        long[] givenAxes = node.findIntegers("axes", 1);
        int[] axes = givenAxes == null ? new int[0] : Shapes.resolveAxes(givenAxes, x.getRank());
        if (!node.getFlag("noop_with_empty_axes", false) && axes.length == 0) {
            axes = IntStream.range(0, x.getRank()).toArray();
        }
        return applyKeepDims(node, reduction.apply(x, axes), axes);
    }

    private static Tensor applyKeepDims(Node node, Tensor reduced, int... axes) {
        return node.getFlag("keepdims", true)
                ? reduced
                : reduced.withShape(Shapes.selectAxes(reduced.shape(), Shapes.listOtherAxes(axes, reduced.getRank())));
    }

    private static Tensor findMaxima(TensorMath math, Tensor x, int... axes) {
        return math.reduceAxes(Operation.MAX, Operation.INTEGER_MAX, x, axes);
    }

    private static Tensor computeLogSumExp(TensorMath math, Tensor x, int... axes) {
        Tensor maxima = findMaxima(math, x, axes);
        Tensor sums = math.sumAxes(math.applyUnary(Operation.EXP, math.subtract(x, maxima)), axes);
        return math.add(math.applyUnary(Operation.LOG, sums), maxima);
    }

    /** {@code isReplacedBy} compares the best elements so far with the next ones. */
    private static Tensor findExtremeIndexes(Node node, BinaryOperator<Tensor> isReplacedBy) {
        TensorMath math = node.getMath();
        Tensor x = node.getInput(0);
        int axis = node.getAxis(0, x.getRank());
        int dimension = x.shape()[axis];
        boolean prefersLast = node.getFlag("select_last_index", false);
        int firstIndex = GatherOperators.resolveIndex(prefersLast ? -1 : 0, dimension);
        Tensor best = x.sliceAxis(axis, firstIndex, 1, 1);
        Tensor indexes = math.ofNumber(ElementType.INT64, firstIndex).broadcastTo(best.shape());
        for (int step = 1; step < dimension; step++) {
            int index = prefersLast ? firstIndex - step : step;
            Tensor next = x.sliceAxis(axis, index, 1, 1);
            Tensor isReplaced = isReplacedBy.apply(best, next);
            best = math.selectElements(isReplaced, next, best);
            indexes = math.selectElements(isReplaced, math.ofNumber(ElementType.INT64, index), indexes);
        }
        return applyKeepDims(node, indexes, axis);
    }

    private static Tensor accumulateSums(Node node) {
        if (node.getFlag("exclusive", false) || node.getFlag("reverse", false)) {
            throw invalidArgument("attributes 'exclusive' and 'reverse' are not supported");
        }
        Tensor x = node.getInput(0);
        int axis = Shapes.resolveAxis(node.getMath().readConstant(node.getInput(1)), x.getRank());
        List<Tensor> sums = new ArrayList<>();
        for (int index = 0; index < x.shape()[axis]; index++) {
            Tensor term = x.sliceAxis(axis, index, 1, 1);
            sums.add(sums.isEmpty() ? term : node.getMath().add(sums.getLast(), term));
        }
        return sums.isEmpty() ? x : ShapeOperators.concatenateTensors(sums, axis);
    }

    private static Tensor computeSoftmax(Node node, boolean returnsLogarithm) {
        TensorMath math = node.getMath();
        Tensor x = node.getFloatInput(0);
        int axis = node.getAxis(-1, x.getRank());
        Tensor shifted = math.subtract(x, findMaxima(math, x, axis));
        Tensor exponentials = math.applyUnary(Operation.EXP, shifted);
        Tensor sums = math.sumAxes(exponentials, axis);
        return returnsLogarithm
                ? math.subtract(shifted, math.applyUnary(Operation.LOG, sums))
                : math.multiply(exponentials, math.divide(ofFloat(1), sums));
    }

    private static Tensor normalizeLayer(Node node, boolean subtractsMean) {
        node.ignoreAttributes("stash_type");
        TensorMath math = node.getMath();
        Tensor x = node.getFloatInput(0);
        int[] axes = IntStream.range(node.getAxis(-1, x.getRank()), x.getRank()).toArray();
        Tensor centered = subtractsMean ? math.subtract(x, math.averageAxes(x, axes)) : x;
        Tensor variance = math.averageAxes(math.multiply(centered, centered), axes);
        Tensor normalized = math.multiply(centered, math.divide(ofFloat(1), computeDeviation(node, variance)));
        return node.findInput(2) == null
                ? math.multiply(normalized, node.getInput(1))
                : math.multiplyAdd(normalized, node.getInput(1), node.getInput(2));
    }

    private static Tensor normalizeChannels(Node node) {
        node.ignoreAttributes("momentum");
        if (node.getFlag("training_mode", false) || node.getOutputCount() > 1) {
            throw invalidArgument("it is in training mode, where a score depends on the other rows of its batch; call"
                    + " eval() before the export");
        }
        TensorMath math = node.getMath();
        Tensor x = node.getFloatInput(0);
        int[] channelShape = new int[x.getRank() - Shapes.resolveAxis(1, x.getRank())];
        Arrays.fill(channelShape, 1);
        channelShape[0] = x.shape()[1];
        Tensor scale = math.divide(node.getInput(1), computeDeviation(node, node.getInput(4)));
        return math.multiplyAdd(
                math.subtract(x, node.getInput(3).withShape(channelShape)),
                scale.withShape(channelShape),
                node.getInput(2).withShape(channelShape));
    }

    private static Tensor computeDeviation(Node node, Tensor variance) {
        TensorMath math = node.getMath();
        return math.applyUnary(Operation.SQRT, math.add(variance, ofFloat(node.getFloat("epsilon", DEFAULT_EPSILON))));
    }
}
