package io.trimfan.core.value;

import com.google.common.base.CharMatcher;
import io.trimfan.core.feature.ValueType;
import java.math.BigDecimal;

/** Decides whether the text of a whole number still has all the digits of the integer that it came from. */
final class IntegerText {
    private static final CharMatcher FLOATING_POINT_CHARACTERS = CharMatcher.anyOf(".eE");

    /** From here, spreadsheets round to 6 digits, as in {@code 1.23457E+11}. */
    private static final double MIN_SPREADSHEET_ROUNDING = 1e11;

    /** From here, {@code %g} of C, awk and Python rounds to 6 digits, as in {@code 1.23457e+06}. */
    private static final double MIN_PRINTF_ROUNDING = 1e6;

    private IntegerText() {}

    /** {@code value} is the exact value of {@code text}. */
    static boolean mayBeRounded(String text, BigDecimal value) {
        if (FLOATING_POINT_CHARACTERS.matchesNoneOf(text)) {
            return false;
        }
        double magnitude = Math.abs(value.doubleValue());
        // Java's 1.2345E7 is exact. printf always signs the exponent, and writes 1,000,004 as 1e+06.
        boolean resemblesPrintf = text.indexOf('+', 1) > 0;
        boolean omitsDigits = value.scale() < 0;
        return ElementCodec.mayBeRoundedInteger(magnitude, ValueType.FLOAT64)
                || (omitsDigits && magnitude >= (resemblesPrintf ? MIN_PRINTF_ROUNDING : MIN_SPREADSHEET_ROUNDING));
    }
}
