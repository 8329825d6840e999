package io.trimfan.model.network;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Computes with booleans and their counts as floats, which have vector kernels. PyTorch exports {@code any} and {@code sum} of a
 * mask as operations on int64. Every value here is exact in float32, so no result changes.
 */
final class SmallIntegers {
    private static final long MAX_MAGNITUDE = 1 << 24;

    /** The float operand that equals an integer, and a bound on its magnitude. */
    private record Equivalent(int operand, long maxMagnitude) {}

    private final ProgramBuilder builder;
    private final Map<Integer, Equivalent> equivalentByInteger = new HashMap<>();

    SmallIntegers(ProgramBuilder builder) {
        this.builder = builder;
    }

    /** Returns the integer of a float that is a whole number up to {@code maxMagnitude}, and not -0. */
    int convertFloat(int operand, long maxMagnitude) {
        int integer = builder.applyOperation(Operation.TO_INTEGER, operand, Operands.ZERO);
        if (!builder.isConstant(integer)) {
            equivalentByInteger.put(integer, new Equivalent(operand, maxMagnitude));
        }
        return integer;
    }

    /** Returns the result, or nothing if the operation needs integers. The conversions that no output reads are removed later. */
    OptionalInt tryApply(Operation operation, int a, int b) {
        Equivalent first = operation.getOperandType(0) == ScalarType.INTEGER ? findEquivalent(a) : null;
        if (first == null) {
            return OptionalInt.empty();
        }
        if (operation == Operation.TO_FLOAT || operation == Operation.TO_INT32) {
            return OptionalInt.of(operation == Operation.TO_FLOAT ? first.operand : a);
        }
        Equivalent second = findEquivalent(b);
        if (second == null) {
            return OptionalInt.empty();
        }
        long sumBound = first.maxMagnitude + second.maxMagnitude;
        long extremeBound = Math.max(first.maxMagnitude, second.maxMagnitude);
        return switch (operation) {
            case INTEGER_LESS -> OptionalInt.of(builder.applyOperation(Operation.LESS, first.operand, second.operand));
            case INTEGER_EQUAL ->
                OptionalInt.of(builder.applyOperation(Operation.EQUAL, first.operand, second.operand));
            case INTEGER_ADD -> applyIfExact(Operation.ADD, first, second, sumBound);
            case INTEGER_SUBTRACT -> applyIfExact(Operation.SUBTRACT, first, second, sumBound);
            case INTEGER_MAX -> applyIfExact(Operation.MAX, first, second, extremeBound);
            case INTEGER_MIN -> applyIfExact(Operation.MIN, first, second, extremeBound);
            default -> OptionalInt.empty();
        };
    }

    private OptionalInt applyIfExact(Operation operation, Equivalent first, Equivalent second, long maxMagnitude) {
        return maxMagnitude > MAX_MAGNITUDE
                ? OptionalInt.empty()
                : OptionalInt.of(
                        convertFloat(builder.applyOperation(operation, first.operand, second.operand), maxMagnitude));
    }

    private @Nullable Equivalent findEquivalent(int integer) {
        if (!builder.isConstant(integer)) {
            return equivalentByInteger.get(integer);
        }
        long value = builder.getConstant(integer);
        return value < -MAX_MAGNITUDE || value > MAX_MAGNITUDE
                ? null
                : new Equivalent(Operands.ofFloat((float) value), Math.abs(value));
    }
}
