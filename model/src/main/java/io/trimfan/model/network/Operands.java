package io.trimfan.model.network;

/**
 * The encoding of an operand in an {@code int}: the bits of a float32 literal, or a variable's index in the payload of a
 * negative NaN. So the operands of a weight matrix or an embedding table are simply its values.
 */
public final class Operands {
    public static final int ZERO = ofFloat(0);
    public static final int ONE = ofFloat(1);

    private static final int FIRST_VARIABLE = Float.floatToRawIntBits(Float.NEGATIVE_INFINITY) + 1;

    private Operands() {}

    /** Every NaN becomes the canonical one, which is positive. */
    public static int ofFloat(float value) {
        return Float.floatToIntBits(value);
    }

    static int ofVariable(int variableIndex) {
        return FIRST_VARIABLE + variableIndex;
    }

    public static boolean isLiteral(int operand) {
        return operand < FIRST_VARIABLE || operand >= 0;
    }

    /** Whether {@code operand} is the literal 0 or -0. */
    static boolean isZero(int operand) {
        return operand << 1 == 0;
    }

    public static int getVariableIndex(int operand) {
        return operand - FIRST_VARIABLE;
    }
}
