package io.trimfan.root.api.json;

import io.trimfan.core.Bytes;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Writes the same shortest decimal as {@link Float#toString}, without allocating for floats of ordinary magnitude. */
final class FloatFormatter {
    /*
     * As in Giulietti's Schubfach, take the scale k with 10^-k <= ulp < 10^-(k-1). The interval that rounds to the float
     * then holds at least one decimal with k fraction digits, and at most one with fewer. For k <= 12, the product of a
     * float and 10^k is exact in a long: the significand times 5^k (24 + 28 bits), shifted.
     */

    /** The length of the longest output, such as {@code -0.000015258793} or {@code -1.17549435E-38}. */
    static final int MAX_LENGTH = 15;

    /** How many bytes after its output a call may overwrite. */
    static final int PADDING_SIZE = 2 * Long.BYTES;

    static final int MIN_EXPONENT = -16;
    static final int MAX_EXPONENT = 19;

    private static final int FRACTION_MASK = (1 << (Float.PRECISION - 1)) - 1;
    private static final int MAX_SCALE = 12;
    private static final long ZERO_CHARACTERS = 0x3030_3030_3030_3030L;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(MAX_SCALE + 1).toArray();
    private static final long[] POWERS_OF_FIVE =
            LongStream.iterate(1, power -> power * 5).limit(MAX_SCALE).toArray();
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
        int scale = SCALE_BY_EXPONENT[exponent - MIN_EXPONENT];
        int significand = (bits & FRACTION_MASK) | (FRACTION_MASK + 1);
        int shift = Float.PRECISION - exponent - scale;
        long ulp = POWERS_OF_FIVE[scale - 1];
        long scaled = significand * ulp;
        long shorter = shiftRounding(scaled, shift);
        // All ones if the shorter decimal rounds to the value. A branch would be mispredicted for every other score.
        long shorterMask = (2 * Math.abs((shorter << shift) - scaled) - ulp) >> (Long.SIZE - 1);
        long digits = ((shorter * 10) & shorterMask) | (shiftRounding(scaled * 5, shift - 1) & ~shorterMask);
        int integerPart = (int) ((long) significand >> (Float.PRECISION - 1 - exponent));
        long fraction = digits * POWERS_OF_TEN[MAX_SCALE - scale] - integerPart * POWERS_OF_TEN[MAX_SCALE];
        // The digits of a positive value overwrite the sign. No step has an unpredictable branch.
        output[offset] = '-';
        int pointOffset = writeInteger(integerPart, output, offset + (bits >>> (Integer.SIZE - 1)));
        output[pointOffset] = '.';
        return writeFraction(fraction, output, pointOffset + 1);
    }

    /** Divides by a power of two, and rounds ties to even. */
    private static long shiftRounding(long value, int shift) {
        return (value + (1L << (shift - 1)) - 1 + ((value >> shift) & 1)) >> shift;
    }

    private static int writeInteger(int value, byte[] output, int offset) {
        long digits = splitDigits(value);
        int leadingZeroCount = Long.numberOfTrailingZeros(digits | (1L << (Long.SIZE - Byte.SIZE))) / Byte.SIZE;
        Bytes.setLong(output, offset, (digits | ZERO_CHARACTERS) >>> (Byte.SIZE * leadingZeroCount));
        return offset + Long.BYTES - leadingZeroCount;
    }

    /** Writes {@code value} as {@link #MAX_SCALE} digits, less the trailing zeros after the first digit. */
    private static int writeFraction(long value, byte[] output, int offset) {
        long head = splitDigits((int) (value / 10_000));
        long tail = splitDigits((int) (value % 10_000)) >>> Integer.SIZE;
        Bytes.setLong(output, offset, head | ZERO_CHARACTERS);
        Bytes.setLong(output, offset + Long.BYTES, tail | ZERO_CHARACTERS);
        int tailZeroCount = Long.numberOfLeadingZeros(tail) / Byte.SIZE;
        // The head's zeros are trailing only if all 8 bytes of the tail are zeros.
        int headZeroCount = tailZeroCount / Long.BYTES * (Long.numberOfLeadingZeros(head | 1) / Byte.SIZE);
        return offset + 2 * Long.BYTES - tailZeroCount - headZeroCount;
    }

    /** Returns the 8 decimal digits of {@code value}, the first in the lowest byte. Each step divides all lanes by one multiplication. */
    private static long splitDigits(int value) {
        long quads = (value / 10_000) | ((long) (value % 10_000) << Integer.SIZE);
        long hundreds = ((quads * 10_486) >>> 20) & 0x7F_0000_007FL;
        long pairs = hundreds | ((quads - 100 * hundreds) << Short.SIZE);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | ((pairs - 10 * tens) << Byte.SIZE);
    }

    /** Writes the ASCII {@code text} at {@code offset}, and returns the offset after it. */
    static int writeText(String text, byte[] output, int offset) {
        for (int index = 0; index < text.length(); index++) {
            output[offset + index] = (byte) text.charAt(index);
        }
        return offset + text.length();
    }
}
