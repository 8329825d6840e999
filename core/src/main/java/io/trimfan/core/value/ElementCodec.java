package io.trimfan.core.value;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import java.math.BigDecimal;

/**
 * Converts between numbers and <em>encoded elements</em>: the stored bits of one element, sign-extended to a long.
 * Every input format converts here. Integer types take only exact values. Floating-point types round to the nearest
 * value, ties to even, and refuse what is not finite afterwards.
 */
public final class ElementCodec {
    private static final int MAX_TEXT_LENGTH = 1_000;
    private static final int FLOAT16_EXPONENT_MASK = 0x7C00;
    private static final CharMatcher DECIMAL_CHARACTERS =
            CharMatcher.inRange('0', '9').or(CharMatcher.anyOf("+-.eE"));

    private ElementCodec() {}

    public static long encodeLong(Feature feature, long value) {
        return switch (feature.type()) {
            case BOOL -> checkRange(feature, value, 0, 1);
            case INT8 -> checkRange(feature, value, Byte.MIN_VALUE, Byte.MAX_VALUE);
            case INT32 -> checkRange(feature, value, Integer.MIN_VALUE, Integer.MAX_VALUE);
            case INT64 -> value;
            case FLOAT32 -> Float.floatToRawIntBits((float) value);
            case FLOAT16, FLOAT64 -> encodeDouble(feature, (double) value);
            case STRING -> throw createRangeError(feature, value);
        };
    }

    /** An integer type refuses a double from 2^53, which may already have lost digits. */
    public static long encodeDouble(Feature feature, double value) {
        switch (feature.type()) {
            case BOOL, INT8, INT32, INT64 -> {
                if (!mayBeRoundedInteger(value, ValueType.FLOAT64) && value == Math.rint(value)) {
                    return encodeLong(feature, (long) value);
                }
            }
            case FLOAT16 -> {
                short bits = Float.floatToFloat16(roundToOdd(value));
                if ((bits & FLOAT16_EXPONENT_MASK) != FLOAT16_EXPONENT_MASK) {
                    return bits;
                }
            }
            case FLOAT32 -> {
                if (Float.isFinite((float) value)) {
                    return Float.floatToRawIntBits((float) value);
                }
            }
            case FLOAT64 -> {
                if (Double.isFinite(value)) {
                    return Double.doubleToRawLongBits(value);
                }
            }
            case STRING -> {}
        }
        throw createRangeError(feature, value);
    }

    /**
     * Encodes a decimal number, or {@code true} or {@code false} for a bool. Integers never pass through a double.
     * Floating-point text always does, as it does in the Python code that trains the models.
     */
    public static long encodeText(Feature feature, String text) {
        if (feature.type() == ValueType.BOOL
                && (Ascii.equalsIgnoreCase(text, "true") || Ascii.equalsIgnoreCase(text, "t"))) {
            return 1;
        }
        if (feature.type() == ValueType.BOOL
                && (Ascii.equalsIgnoreCase(text, "false") || Ascii.equalsIgnoreCase(text, "f"))) {
            return 0;
        }
        if (text.length() > MAX_TEXT_LENGTH || !DECIMAL_CHARACTERS.matchesAllOf(text)) {
            throw createRangeError(feature, "'" + text + "'");
        }
        try {
            return feature.type().isFloatingPoint()
                    ? encodeDouble(feature, Double.parseDouble(text))
                    : encodeLong(feature, parseInteger(feature, text));
        } catch (NumberFormatException | ArithmeticException e) {
            throw createRangeError(feature, "'" + text + "'");
        }
    }

    private static long parseInteger(Feature feature, String text) {
        BigDecimal value = new BigDecimal(text);
        long integer = value.longValueExact();
        if (IntegerText.mayBeRounded(text, value)) {
            throw invalidArgument(
                    "value '%.100s' of feature '%s' is a floating-point number that may have lost digits; export the"
                            + " column from its source as integers, with every digit and no point or exponent",
                    text, feature.name());
        }
        return integer;
    }

    /** Whether the floating-point type {@code sourceType} rounds more than one integer to {@code value}. */
    public static boolean mayBeRoundedInteger(double value, ValueType sourceType) {
        return Math.abs(value)
                >= switch (sourceType) {
                    case FLOAT16 -> 0x1p11;
                    case FLOAT32 -> 0x1p24;
                    default -> 0x1p53;
                };
    }

    /** Refuses a {@code value} of the floating-point type {@code sourceType} if it may be an integer feature's, rounded. */
    public static void checkPrecision(Feature feature, double value, ValueType sourceType) {
        if (!feature.type().isFloatingPoint() && mayBeRoundedInteger(value, sourceType)) {
            throw invalidArgument(
                    "value %s of feature '%s' is a %s number that may have lost digits; export the"
                            + " column from its source as integers",
                    value, feature.name(), sourceType);
        }
    }

    /** Whether {@code value} stands for null: only a NaN in a nullable scalar does. */
    public static boolean isNull(Feature feature, double value) {
        return Double.isNaN(value) && feature.nullable() && feature.isScalar();
    }

    public static boolean isNull(Feature feature, String text) {
        return Ascii.equalsIgnoreCase(text, "NaN") && isNull(feature, Double.NaN);
    }

    /** Checks that a value of {@code feature} may have {@code length} elements. */
    public static void checkLength(Feature feature, int length) {
        if (feature.isVariableLength() && length > feature.getMaxLength()) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "feature '%s' has a %s of more than %d %s",
                    feature.name(),
                    feature.list() ? "list" : "string",
                    feature.getMaxLength(),
                    feature.list() ? "IDs" : "UTF-8 bytes");
        }
        if (length < 0 || (!feature.isVariableLength() && length != feature.getElementCount())) {
            throw invalidArgument(
                    "feature '%s' has %d elements, expected %s",
                    feature.name(), length, feature.isVariableLength() ? "0 or more" : feature.getElementCount());
        }
    }

    public static void checkNullable(Feature feature) {
        if (!feature.nullable()) {
            throw invalidArgument("feature '%s' is null, but is not nullable", feature.name());
        }
    }

    public static double decodeDouble(ValueType type, long element) {
        return switch (type) {
            case BOOL, INT8, INT32, INT64 -> (double) element;
            case FLOAT16 -> Float.float16ToFloat((short) element);
            case FLOAT32 -> Float.intBitsToFloat((int) element);
            case FLOAT64 -> Double.longBitsToDouble(element);
            case STRING -> throw new IllegalArgumentException("type=string has no numeric value");
        };
    }

    // Rounding to nearest twice can create a tie that the double did not have. An odd float is never a float16 tie.
    private static float roundToOdd(double value) {
        float nearest = (float) value;
        if (nearest == value || (Float.floatToRawIntBits(nearest) & 1) != 0) {
            return nearest;
        }
        return Math.nextAfter(nearest, value);
    }

    private static long checkRange(Feature feature, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw createRangeError(feature, value);
        }
        return value;
    }

    private static TrimfanException createRangeError(Feature feature, Object value) {
        String expected = switch (feature.type()) {
            case BOOL -> "true, false, 0 or 1";
            case INT8 -> "an integer from -128 to 127";
            case INT32 -> "an integer from -2147483648 to 2147483647";
            case INT64 -> "a signed 64-bit integer, below 2^53 if given as a floating-point number";
            case FLOAT16 -> "a finite number from -65504 to 65504";
            case FLOAT32 -> "a finite number from -3.4e38 to 3.4e38";
            case FLOAT64 -> "a finite number";
            case STRING -> "a string";
        };
        return invalidArgument(
                "value %.100s does not fit feature '%s' of type %s, expected %s",
                value, feature.name(), feature.type(), expected);
    }
}
