package io.trimfan.root.api.json;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Writes the same shortest decimal as {@link Float#toString}, without allocating for floats of ordinary magnitude. */
final class FloatFormatter {
    /*
     * As in Giulietti's Schubfach, take the scale k with 10^-k <= ulp < 10^-(k-1). The interval that rounds to the float
     * then holds at least one decimal with k fraction digits, and at most one with fewer. For k <= 12, the product of a
     * float and 10^k is exact in a double (24 + 28 bits), so two multiplications find the shortest decimal.
     */

    /** The length of the longest output, such as {@code -0.000015258793} or {@code -1.17549435E-38}. */
    static final int MAX_LENGTH = 15;

    static final int MIN_EXPONENT = -16;
    static final int MAX_EXPONENT = 19;

    private static final int FRACTION_MASK = (1 << (Float.PRECISION - 1)) - 1;
    private static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> power * 10).limit(13).toArray();
    private static final int[] SCALE_BY_EXPONENT = IntStream.rangeClosed(MIN_EXPONENT, MAX_EXPONENT)
            .map(exponent -> (int) Math.ceil(-Math.log10(Math.ulp(Math.scalb(1f, exponent)))))
            .toArray();

    private FloatFormatter() {}

    /** Writes the finite {@code value} in ASCII at {@code offset}, and returns the offset after it. */
    static int writeFloat(float value, byte[] output, int offset) {
        int bits = Float.floatToRawIntBits(value);
        int exponent = Math.getExponent(value);
        // The rounding interval of a power of two is not symmetric.
        if (exponent < MIN_EXPONENT || exponent > MAX_EXPONENT || (bits & FRACTION_MASK) == 0) {
            return writeText(Float.toString(value), output, offset);
        }
        double magnitude = Math.abs(value);
        int scale = SCALE_BY_EXPONENT[exponent - MIN_EXPONENT];
        double scaled = magnitude * POWERS_OF_TEN[scale - 1];
        double shorter = Math.rint(scaled);
        boolean hasShorter = 2 * Math.abs(shorter - scaled) < Math.ulp(value) * POWERS_OF_TEN[scale - 1];
        int digits = (int) (hasShorter ? shorter * 10 : Math.rint(scaled * 10));
        while (digits % 10 == 0 && scale > 1) {
            digits /= 10;
            scale--;
        }
        int integerDigitCount = 1;
        while (magnitude >= POWERS_OF_TEN[integerDigitCount]) {
            integerDigitCount++;
        }
        // The digits of a positive value overwrite the sign, which avoids an unpredictable branch.
        output[offset] = '-';
        int pointOffset = offset + (bits >>> (Integer.SIZE - 1)) + integerDigitCount;
        output[pointOffset] = '.';
        for (int index = scale; index > 0; index--, digits /= 10) {
            output[pointOffset + index] = (byte) ('0' + digits % 10);
        }
        for (int index = 1; index <= integerDigitCount; index++, digits /= 10) {
            output[pointOffset - index] = (byte) ('0' + digits % 10);
        }
        return pointOffset + 1 + scale;
    }

    /** Writes the ASCII {@code text} at {@code offset}, and returns the offset after it. */
    static int writeText(String text, byte[] output, int offset) {
        for (int index = 0; index < text.length(); index++) {
            output[offset + index] = (byte) text.charAt(index);
        }
        return offset + text.length();
    }
}
