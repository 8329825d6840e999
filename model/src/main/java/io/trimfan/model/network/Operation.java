package io.trimfan.model.network;

import static io.trimfan.model.network.ScalarType.FLOAT;
import static io.trimfan.model.network.ScalarType.INTEGER;

import com.google.common.collect.ImmutableList;

/** The scalar operations of a program. A value is an int64, or the bits of a float32. */
public enum Operation {
    ADD(FLOAT, FLOAT, FLOAT),
    SUBTRACT(FLOAT, FLOAT, FLOAT),
    MULTIPLY(FLOAT, FLOAT, FLOAT),
    DIVIDE(FLOAT, FLOAT, FLOAT),
    MULTIPLY_ADD(FLOAT, FLOAT, FLOAT, FLOAT),
    MAX(FLOAT, FLOAT, FLOAT),
    MIN(FLOAT, FLOAT, FLOAT),
    RELU(FLOAT, FLOAT),
    ABS(FLOAT, FLOAT),
    SQRT(FLOAT, FLOAT),
    EXP(FLOAT, FLOAT),
    LOG(FLOAT, FLOAT),
    LESS(FLOAT, FLOAT, FLOAT),
    EQUAL(FLOAT, FLOAT, FLOAT),
    /** The second operand if the first is not 0, and otherwise the third. */
    SELECT(FLOAT, FLOAT, FLOAT, FLOAT),
    REMAINDER(FLOAT, FLOAT, FLOAT),
    POWER(FLOAT, FLOAT, FLOAT),
    FLOOR(FLOAT, FLOAT),
    ROUND(FLOAT, FLOAT),
    SIN(FLOAT, FLOAT),
    COS(FLOAT, FLOAT),
    TO_INTEGER(INTEGER, FLOAT),
    TO_FLOAT(FLOAT, INTEGER),
    INTEGER_ADD(INTEGER, INTEGER, INTEGER),
    INTEGER_SUBTRACT(INTEGER, INTEGER, INTEGER),
    INTEGER_MULTIPLY(INTEGER, INTEGER, INTEGER),
    INTEGER_DIVIDE(INTEGER, INTEGER, INTEGER),
    INTEGER_REMAINDER(INTEGER, INTEGER, INTEGER),
    INTEGER_FLOOR_MOD(INTEGER, INTEGER, INTEGER),
    INTEGER_MAX(INTEGER, INTEGER, INTEGER),
    INTEGER_MIN(INTEGER, INTEGER, INTEGER),
    INTEGER_LESS(FLOAT, INTEGER, INTEGER),
    INTEGER_EQUAL(FLOAT, INTEGER, INTEGER),
    INTEGER_SELECT(INTEGER, FLOAT, INTEGER, INTEGER),
    TO_INT32(INTEGER, INTEGER),
    /** The first operand as an index into an axis whose size is the second. A negative one counts from the end. */
    CHECK_INDEX(INTEGER, INTEGER, INTEGER);

    private final ScalarType resultType;
    private final ImmutableList<ScalarType> operandTypes;

    Operation(ScalarType resultType, ScalarType... operandTypes) {
        this.resultType = resultType;
        this.operandTypes = ImmutableList.copyOf(operandTypes);
    }

    public ScalarType getResultType() {
        return resultType;
    }

    /** An operand that the operation does not read is a float. */
    public ScalarType getOperandType(int operandIndex) {
        return operandIndex < operandTypes.size() ? operandTypes.get(operandIndex) : FLOAT;
    }

    /** Whether the operation has a result for these operands. If not, the candidate is unscored. */
    public boolean isDefined(long a, long b) {
        return switch (this) {
            case TO_INTEGER -> fitsInteger(toFloat(a));
            case INTEGER_DIVIDE, INTEGER_REMAINDER, INTEGER_FLOOR_MOD -> b != 0;
            case CHECK_INDEX -> b > 0 && a >= -b && a < b;
            default -> true;
        };
    }

    /** Requires {@link #isDefined}. */
    public long computeResult(long a, long b, long c) {
        return switch (this) {
            case TO_INTEGER -> (long) toFloat(a);
            case TO_FLOAT -> toBits((float) a);
            case INTEGER_ADD -> a + b;
            case INTEGER_SUBTRACT -> a - b;
            case INTEGER_MULTIPLY -> a * b;
            case INTEGER_DIVIDE -> a / b;
            case INTEGER_REMAINDER -> a % b;
            case INTEGER_FLOOR_MOD -> Math.floorMod(a, b);
            case INTEGER_MAX -> Math.max(a, b);
            case INTEGER_MIN -> Math.min(a, b);
            case INTEGER_LESS -> a < b ? Operands.ONE : Operands.ZERO;
            case INTEGER_EQUAL -> a == b ? Operands.ONE : Operands.ZERO;
            case INTEGER_SELECT -> toFloat(a) != 0 ? b : c;
            case TO_INT32 -> (int) a;
            case CHECK_INDEX -> a < 0 ? a + b : a;
            default -> toBits(computeFloat(toFloat(a), toFloat(b), toFloat(c)));
        };
    }

    private float computeFloat(float a, float b, float c) {
        return switch (this) {
            case ADD -> a + b;
            case SUBTRACT -> a - b;
            case MULTIPLY -> a * b;
            case DIVIDE -> a / b;
            case MULTIPLY_ADD -> Math.fma(a, b, c);
            case MAX -> Math.max(a, b);
            case MIN -> Math.min(a, b);
            case RELU -> a < 0 ? 0 : a;
            case ABS -> Math.abs(a);
            case SQRT -> (float) Math.sqrt(a);
            case EXP -> FloatMath.computeExp(a);
            case LOG -> FloatMath.computeLog(a);
            case LESS -> a < b ? 1 : 0;
            case EQUAL -> a == b ? 1 : 0;
            case SELECT -> a != 0 ? b : c;
            case REMAINDER -> a % b;
            case POWER -> (float) StrictMath.pow(a, b);
            case FLOOR -> (float) Math.floor(a);
            case ROUND -> (float) Math.rint(a);
            case SIN -> (float) StrictMath.sin(a);
            case COS -> (float) StrictMath.cos(a);
            default -> throw new IllegalStateException("operation=%s has an integer operand or result".formatted(this));
        };
    }

    public static boolean fitsInteger(float value) {
        return Math.abs(value) < 0x1p63f;
    }

    public static float toFloat(long bits) {
        return Float.intBitsToFloat((int) bits);
    }

    public static long toBits(float value) {
        return Float.floatToRawIntBits(value);
    }
}
