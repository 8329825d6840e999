package io.trimfan.model.onnx;

import static io.trimfan.model.onnx.TensorMath.ofFloat;

import io.trimfan.model.network.Operation;
import org.jspecify.annotations.Nullable;

/** The activation functions. These formulas are part of the arithmetic of published versions, and must not change. */
final class ActivationOperators {
    /** A minimax fit of {@code log(1 - erf(x)) / x} on [0, 4], from the highest power. Its erf is within 1.6e-8. */
    private static final float[] ERF_COEFFICIENTS = {
        -3.1441738e-05f,
        0.00030881335f,
        -0.0010324328f,
        -0.0005368901f,
        0.01958393f,
        -0.1029196f,
        -0.63659775f,
        -1.1283803f
    };

    private static final float MAX_ERF_ARGUMENT = 4;

    private ActivationOperators() {}

    /** Returns null if the node has another operator. */
    static @Nullable Tensor traceNode(Node node) {
        TensorMath math = node.getMath();
        return switch (node.getOperator()) {
            case "Relu" -> math.applyUnary(Operation.RELU, node.getInput(0));
            case "LeakyRelu" -> scaleNegatives(math, node.getInput(0), ofFloat(node.getFloat("alpha", 0.01f)));
            case "PRelu" -> scaleNegatives(math, node.getInput(0), node.getInput(1));
            case "Elu" -> computeElu(math, node.getInput(0), node.getFloat("alpha", 1));
            case "Selu" ->
                math.multiply(
                        computeElu(math, node.getInput(0), node.getFloat("alpha", 1.6732632f)),
                        ofFloat(node.getFloat("gamma", 1.050701f)));
            case "Sigmoid" -> computeSigmoid(math, node.getInput(0));
            case "HardSigmoid" ->
                computeHardSigmoid(math, node.getInput(0), node.getFloat("alpha", 0.2f), node.getFloat("beta", 0.5f));
            case "HardSwish" ->
                math.multiply(node.getInput(0), computeHardSigmoid(math, node.getInput(0), 1f / 6, 0.5f));
            case "Tanh" -> computeTanh(math, node.getInput(0));
            case "Softplus" -> computeSoftplus(math, node.getInput(0));
            case "Softsign" -> math.divide(node.getInput(0), math.add(math.abs(node.getInput(0)), ofFloat(1)));
            case "Mish" -> math.multiply(node.getInput(0), computeTanh(math, computeSoftplus(math, node.getInput(0))));
            case "Erf" -> computeErf(math, node.getInput(0));
            case "Gelu" ->
                node.getChoice("approximate", "none", "tanh").equals("none")
                        ? computeGelu(math, node.getInput(0))
                        : approximateGelu(math, node.getInput(0));
            default -> null;
        };
    }

    private static Tensor selectBySign(TensorMath math, Tensor x, Tensor ifNegative, Tensor otherwise) {
        return math.selectElements(math.compareLess(x, ofFloat(0)), ifNegative, otherwise);
    }

    private static Tensor scaleNegatives(TensorMath math, Tensor x, Tensor slope) {
        return selectBySign(math, x, math.multiply(x, slope), x);
    }

    private static Tensor computeElu(TensorMath math, Tensor x, float alpha) {
        return selectBySign(
                math, x, math.multiplyAdd(math.applyUnary(Operation.EXP, x), ofFloat(alpha), ofFloat(-alpha)), x);
    }

    private static Tensor computeSigmoid(TensorMath math, Tensor x) {
        return math.divide(ofFloat(1), math.add(math.applyUnary(Operation.EXP, math.negate(x)), ofFloat(1)));
    }

    private static Tensor computeHardSigmoid(TensorMath math, Tensor x, float alpha, float beta) {
        return math.min(
                math.applyUnary(Operation.RELU, math.multiplyAdd(x, ofFloat(alpha), ofFloat(beta))), ofFloat(1));
    }

    private static Tensor computeTanh(TensorMath math, Tensor x) {
        Tensor denominator = math.add(math.applyUnary(Operation.EXP, math.add(x, x)), ofFloat(1));
        return math.subtract(ofFloat(1), math.divide(ofFloat(2), denominator));
    }

    private static Tensor computeSoftplus(TensorMath math, Tensor x) {
        Tensor sum = math.add(math.applyUnary(Operation.EXP, math.negate(math.abs(x))), ofFloat(1));
        return math.add(math.applyUnary(Operation.RELU, x), math.applyUnary(Operation.LOG, sum));
    }

    /** Returns {@code 1 - erf(magnitude)}. */
    private static Tensor computeErfComplement(TensorMath math, Tensor magnitude) {
        Tensor argument = math.min(magnitude, ofFloat(MAX_ERF_ARGUMENT));
        Tensor polynomial = ofFloat(ERF_COEFFICIENTS[0]);
        for (int index = 1; index < ERF_COEFFICIENTS.length; index++) {
            polynomial = math.multiplyAdd(polynomial, argument, ofFloat(ERF_COEFFICIENTS[index]));
        }
        return math.applyUnary(Operation.EXP, math.multiply(polynomial, magnitude));
    }

    private static Tensor computeErf(TensorMath math, Tensor x) {
        Tensor magnitude = math.subtract(ofFloat(1), computeErfComplement(math, math.abs(x)));
        return selectBySign(math, x, math.negate(magnitude), magnitude);
    }

    /** Computes {@code relu(x) - |x| / 2 * (1 - erf(|x| / sqrt(2)))}, which needs no selection by sign. */
    private static Tensor computeGelu(TensorMath math, Tensor x) {
        Tensor magnitude = math.abs(x);
        Tensor complement = computeErfComplement(math, math.multiply(magnitude, ofFloat((float) Math.sqrt(0.5))));
        return math.multiplyAdd(
                math.multiply(magnitude, ofFloat(-0.5f)), complement, math.applyUnary(Operation.RELU, x));
    }

    /** Computes {@code x / 2 * (1 + tanh(y))} as {@code x * sigmoid(2 y)}. */
    private static Tensor approximateGelu(TensorMath math, Tensor x) {
        double scale = 2 * Math.sqrt(2 / Math.PI);
        Tensor factor =
                math.multiplyAdd(math.multiply(x, x), ofFloat((float) (0.044715 * scale)), ofFloat((float) scale));
        return math.multiply(x, computeSigmoid(math, math.multiply(x, factor)));
    }
}
