package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.onnx.ElementType.FLOAT32;
import static io.trimfan.model.onnx.TensorMath.ofFloat;

import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The arithmetic, comparison and logical operators. */
final class ElementOperators {
    private static final int MAX_MULTIPLIED_EXPONENT = 8;

    private ElementOperators() {}

    /** Returns null if the node has another operator. */
    static @Nullable Tensor traceNode(Node node) {
        TensorMath math = node.getMath();
        return switch (node.getOperator()) {
            case "Add", "Sum" -> combineInputs(node, math::add);
            case "Sub" -> combineInputs(node, math::subtract);
            case "Mul", "And" -> combineInputs(node, math::multiply);
            case "Div" -> combineInputs(node, math::divide);
            case "Max", "Or" -> combineInputs(node, math::max);
            case "Min" -> combineInputs(node, math::min);
            case "Mean" -> math.divide(combineInputs(node, math::add), ofFloat(node.getInputCount()));
            case "Mod" -> computeModulus(node);
            case "Pow" -> computePower(math, node.getInput(0), math.castTensor(node.getInput(1), FLOAT32));
            case "Clip" -> clipInput(node);
            case "Neg" -> math.negate(node.getInput(0));
            case "Abs" -> math.abs(node.getInput(0));
            case "Sign" -> computeSign(math, node.getInput(0));
            case "Reciprocal" -> math.divide(ofFloat(1), node.getInput(0));
            case "Sqrt" -> math.applyUnary(Operation.SQRT, node.getInput(0));
            case "Exp" -> math.applyUnary(Operation.EXP, node.getInput(0));
            case "Log" -> math.applyUnary(Operation.LOG, node.getInput(0));
            case "Sin" -> math.applyUnary(Operation.SIN, node.getInput(0));
            case "Cos" -> math.applyUnary(Operation.COS, node.getInput(0));
            case "Round" -> math.applyUnary(Operation.ROUND, node.getInput(0));
            case "Floor" -> math.applyUnary(Operation.FLOOR, node.getInput(0));
            case "Ceil" -> math.negate(math.applyUnary(Operation.FLOOR, math.negate(node.getInput(0))));
            case "Equal" -> math.compareEqual(node.getInput(0), node.getInput(1));
            case "Less" -> math.compareLess(node.getInput(0), node.getInput(1));
            case "Greater" -> math.compareLess(node.getInput(1), node.getInput(0));
            case "LessOrEqual" -> compareLessOrEqual(math, node.getInput(0), node.getInput(1));
            case "GreaterOrEqual" -> compareLessOrEqual(math, node.getInput(1), node.getInput(0));
            case "Not" -> math.invertCondition(node.getInput(0));
            case "Xor" -> math.invertCondition(math.compareEqual(node.getInput(0), node.getInput(1)));
            case "IsNaN" -> math.invertCondition(math.compareEqual(node.getInput(0), node.getInput(0)));
            case "IsInf" -> detectInfinity(node);
            case "Where" -> math.selectElements(node.getInput(0), node.getInput(1), node.getInput(2));
            case "Cast" -> castInput(node, ElementType.of(node.getInteger("to")));
            case "CastLike" -> castInput(node, node.getInput(1).type());
            default -> null;
        };
    }

    private static Tensor combineInputs(Node node, BinaryOperator<Tensor> operator) {
        return node.getVariadicInputs().stream().reduce(operator).orElseThrow();
    }

    private static Tensor computeModulus(Node node) {
        Tensor dividend = node.getInput(0);
        boolean truncates = node.getFlag("fmod", false);
        if (!truncates && !dividend.type().isInteger()) {
            throw invalidArgument("attribute 'fmod' is 0, expected 1 for type %s", dividend.type());
        }
        Operation integerOperation = truncates ? Operation.INTEGER_REMAINDER : Operation.INTEGER_FLOOR_MOD;
        return node.getMath().applyBinary(Operation.REMAINDER, integerOperation, dividend, node.getInput(1));
    }

    private static Tensor computePower(TensorMath math, Tensor base, Tensor exponent) {
        boolean isLiteral = exponent.getSize() == 1 && Operands.isLiteral(exponent.operands()[0]);
        float value = isLiteral ? Operation.toFloat(exponent.operands()[0]) : Float.NaN;
        if (value >= 1 && value <= MAX_MULTIPLIED_EXPONENT && value % 1 == 0) {
            Tensor power = base;
            for (int factorCount = 1; factorCount < value; factorCount++) {
                power = math.multiply(power, base);
            }
            return power.broadcastTo(Shapes.broadcastShapes(base.shape(), exponent.shape()));
        }
        return math.applyBinary(Operation.POWER, Operation.POWER, base.requireType(FLOAT32), exponent);
    }

    private static Tensor clipInput(Node node) {
        TensorMath math = node.getMath();
        Tensor clipped = node.findInput(1) == null ? node.getInput(0) : math.max(node.getInput(0), node.getInput(1));
        return node.findInput(2) == null ? clipped : math.min(clipped, node.getInput(2));
    }

    private static Tensor computeSign(TensorMath math, Tensor x) {
        Tensor zero = math.ofNumber(x.type(), 0);
        return math.selectElements(
                math.compareLess(zero, x),
                math.ofNumber(x.type(), 1),
                math.selectElements(math.compareLess(x, zero), math.ofNumber(x.type(), -1), x));
    }

    private static Tensor compareLessOrEqual(TensorMath math, Tensor a, Tensor b) {
        return math.add(math.compareLess(a, b), math.compareEqual(a, b));
    }

    private static Tensor detectInfinity(Node node) {
        TensorMath math = node.getMath();
        Tensor x = node.getInput(0);
        // Nothing equals NaN.
        float negative = node.getFlag("detect_negative", true) ? Float.NEGATIVE_INFINITY : Float.NaN;
        float positive = node.getFlag("detect_positive", true) ? Float.POSITIVE_INFINITY : Float.NaN;
        return math.add(math.compareEqual(x, ofFloat(negative)), math.compareEqual(x, ofFloat(positive)));
    }

    private static Tensor castInput(Node node, ElementType type) {
        node.ignoreAttributes("saturate", "round_mode");
        return node.getMath().castTensor(node.getInput(0), type);
    }
}
