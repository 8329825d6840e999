package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.onnx.ElementType.BOOL;
import static io.trimfan.model.onnx.ElementType.FLOAT32;
import static io.trimfan.model.onnx.ElementType.INT32;
import static io.trimfan.model.onnx.ElementType.INT64;

import com.google.common.primitives.Ints;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.ProgramBuilder;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Applies a program's scalar operations to tensors, with broadcasting. The methods select the operation by type. */
final class TensorMath {
    private static final Tensor UNUSED = ofFloat(0);

    private final ProgramBuilder builder;

    TensorMath(ProgramBuilder builder) {
        this.builder = builder;
    }

    ProgramBuilder getBuilder() {
        return builder;
    }

    static Tensor ofFloat(float value) {
        return Tensor.ofScalar(FLOAT32, Operands.ofFloat(value));
    }

    /** Returns a scalar of any type. */
    Tensor ofNumber(ElementType type, long value) {
        return Tensor.ofScalar(type, type.isInteger() ? builder.addInteger(value) : Operands.ofFloat((float) value));
    }

    Tensor ofIntegers(long... values) {
        return Tensor.generateTensor(INT64, new int[] {values.length}, index -> builder.addInteger(values[index]));
    }

    Tensor requireConstant(Tensor tensor) {
        if (!Arrays.stream(tensor.operands()).allMatch(builder::isConstant)) {
            throw invalidArgument("a shape, range or condition depends on feature values, expected a constant");
        }
        return tensor;
    }

    /** Returns the integers or booleans of a tensor that must not depend on a feature. */
    long[] readConstants(Tensor tensor) {
        if (tensor.type() == FLOAT32) {
            throw invalidArgument("an input has type float32, expected integers");
        }
        return Arrays.stream(castTensor(requireConstant(tensor), INT64).operands())
                .mapToLong(builder::getConstant)
                .toArray();
    }

    long readConstant(Tensor tensor) {
        return readConstants(tensor.withShape(1))[0];
    }

    /** Applies an operation from floats to a float. */
    Tensor applyUnary(Operation operation, Tensor x) {
        return applyOperation(FLOAT32, operation, x.requireType(FLOAT32), UNUSED, UNUSED);
    }

    /** Applies one of two operations to tensors of the same type, which the result also has. */
    Tensor applyBinary(Operation floatOperation, Operation integerOperation, Tensor a, Tensor b) {
        Operation operation = a.type().isInteger() ? integerOperation : floatOperation;
        return wrapOverflow(applyOperation(a.type(), operation, a, b.requireType(a.type()), UNUSED));
    }

    Tensor add(Tensor a, Tensor b) {
        return applyBinary(Operation.ADD, Operation.INTEGER_ADD, a, b);
    }

    Tensor subtract(Tensor a, Tensor b) {
        return applyBinary(Operation.SUBTRACT, Operation.INTEGER_SUBTRACT, a, b);
    }

    Tensor multiply(Tensor a, Tensor b) {
        return applyBinary(Operation.MULTIPLY, Operation.INTEGER_MULTIPLY, a, b);
    }

    Tensor divide(Tensor a, Tensor b) {
        return applyBinary(Operation.DIVIDE, Operation.INTEGER_DIVIDE, a, b);
    }

    Tensor negate(Tensor x) {
        return multiply(x, ofNumber(x.type(), -1));
    }

    Tensor max(Tensor a, Tensor b) {
        return applyBinary(Operation.MAX, Operation.INTEGER_MAX, a, b);
    }

    Tensor min(Tensor a, Tensor b) {
        return applyBinary(Operation.MIN, Operation.INTEGER_MIN, a, b);
    }

    Tensor abs(Tensor x) {
        return x.type().isInteger() ? max(x, negate(x)) : applyUnary(Operation.ABS, x);
    }

    /** Returns {@code a * b + c} of floats, rounded once. */
    Tensor multiplyAdd(Tensor a, Tensor b, Tensor c) {
        return applyOperation(
                FLOAT32,
                Operation.MULTIPLY_ADD,
                a.requireType(FLOAT32),
                b.requireType(FLOAT32),
                c.requireType(FLOAT32));
    }

    Tensor compareLess(Tensor a, Tensor b) {
        Operation operation = a.type().isInteger() ? Operation.INTEGER_LESS : Operation.LESS;
        return applyOperation(BOOL, operation, a, b.requireType(a.type()), UNUSED);
    }

    Tensor compareEqual(Tensor a, Tensor b) {
        Operation operation = a.type().isInteger() ? Operation.INTEGER_EQUAL : Operation.EQUAL;
        return applyOperation(BOOL, operation, a, b.requireType(a.type()), UNUSED);
    }

    Tensor invertCondition(Tensor condition) {
        return subtract(ofNumber(BOOL, 1), condition);
    }

    Tensor selectElements(Tensor condition, Tensor ifTrue, Tensor ifFalse) {
        ElementType type = ifTrue.type();
        Operation operation = type.isInteger() ? Operation.INTEGER_SELECT : Operation.SELECT;
        return applyOperation(type, operation, condition.requireType(BOOL), ifTrue, ifFalse.requireType(type));
    }

    Tensor castTensor(Tensor x, ElementType type) {
        if (x.type() == type) {
            return x;
        }
        if (type == BOOL) {
            return invertCondition(compareEqual(x, ofNumber(x.type(), 0)));
        }
        if (x.type() == BOOL && type.isInteger()) {
            return Tensor.generateTensor(type, x.shape(), index -> builder.convertBoolean(x.operands()[index]));
        }
        if (x.type().isInteger() == type.isInteger()) {
            return wrapOverflow(x.withType(type));
        }
        return wrapOverflow(
                applyOperation(type, type.isInteger() ? Operation.TO_INTEGER : Operation.TO_FLOAT, x, UNUSED, UNUSED));
    }

    /** Reduces {@code axes}, which the result keeps with a dimension of 1. */
    Tensor reduceAxes(Operation floatOperation, Operation integerOperation, Tensor x, int... axes) {
        int[] sortedAxes = Arrays.stream(axes).sorted().toArray();
        int[] shape = x.shape().clone();
        Arrays.stream(axes).forEach(axis -> shape[axis] = 1);
        int termCount = Shapes.countElements(Shapes.selectAxes(x.shape(), axes));
        if (termCount == 0) {
            throw invalidArgument("it reduces an empty axis of shape %s", Arrays.toString(x.shape()));
        }
        Tensor grouped = x.transposeAxes(Ints.concat(Shapes.listOtherAxes(axes, x.getRank()), sortedAxes));
        int[][] termLists = IntStream.range(0, Shapes.countElements(shape))
                .mapToObj(index -> grouped.copyPart(index, termCount))
                .toArray(int[][]::new);
        Operation operation = x.type().isInteger() ? integerOperation : floatOperation;
        return wrapOverflow(new Tensor(x.type(), shape, builder.reduceTerms(operation, termLists)));
    }

    Tensor sumAxes(Tensor x, int... axes) {
        return reduceAxes(Operation.ADD, Operation.INTEGER_ADD, x, axes);
    }

    Tensor averageAxes(Tensor x, int... axes) {
        return divide(sumAxes(x, axes), ofNumber(x.type(), Shapes.countElements(Shapes.selectAxes(x.shape(), axes))));
    }

    private Tensor wrapOverflow(Tensor x) {
        return x.type() == INT32 ? applyOperation(INT32, Operation.TO_INT32, x, UNUSED, UNUSED) : x;
    }

    private Tensor applyOperation(ElementType resultType, Operation operation, Tensor a, Tensor b, Tensor c) {
        int[] shape = Shapes.broadcastShapes(Shapes.broadcastShapes(a.shape(), b.shape()), c.shape());
        int[] first = a.broadcastTo(shape).operands();
        int[] second = b.broadcastTo(shape).operands();
        int[] third = c.broadcastTo(shape).operands();
        return Tensor.generateTensor(
                resultType,
                shape,
                index -> builder.applyOperation(operation, first[index], second[index], third[index]));
    }
}
