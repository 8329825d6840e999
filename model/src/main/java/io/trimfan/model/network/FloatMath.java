package io.trimfan.model.network;

/**
 * The definitions of {@code exp} and {@code log}. The JDK's vector versions differ between processors, and {@link
 * StrictMath} does not vectorize. These use only operations that IEEE 754 defines exactly, and are within 3 ulp.
 */
public final class FloatMath {
    public static final int MANTISSA_BITS = 23;

    /** The sum of this and a small number is an integer, which is also in the low bits of its mantissa. */
    public static final float ROUNDING_OFFSET = 0x1.8p23f;

    public static final float LOG2_E = (float) (1 / StrictMath.log(2));
    public static final float LN2_HIGH = (float) StrictMath.log(2);
    public static final float LN2_LOW = (float) (StrictMath.log(2) - LN2_HIGH);

    /** Below this, {@code exp} is 0, because some processors are 100 times slower on subnormal numbers. */
    public static final float MIN_EXP_ARGUMENT = -86.5f;

    public static final float MAX_EXP_ARGUMENT = 88.8f;
    public static final int HALF_BITS = Float.floatToRawIntBits(0.5f);
    public static final int SQRT_HALF_BITS = Float.floatToRawIntBits((float) Math.sqrt(0.5));

    private FloatMath() {}

    /** Computes {@code 2 exp(r) * 2^(n - 1)} for {@code x = n ln 2 + r}, with the Taylor series of {@code exp(r)}. */
    static float computeExp(float x) {
        if (x < MIN_EXP_ARGUMENT) {
            return 0;
        }
        if (x > MAX_EXP_ARGUMENT) {
            return Float.POSITIVE_INFINITY;
        }
        float shifted = Math.fma(x, LOG2_E, ROUNDING_OFFSET);
        float n = shifted - ROUNDING_OFFSET;
        float r = Math.fma(n, -LN2_LOW, Math.fma(n, -LN2_HIGH, x));
        float series = Math.fma(r, 2f / 5040, 2f / 720);
        series = Math.fma(series, r, 2f / 120);
        series = Math.fma(series, r, 2f / 24);
        series = Math.fma(series, r, 2f / 6);
        series = Math.fma(series, r, 1);
        series = Math.fma(series, r, 2);
        series = Math.fma(series, r, 2);
        return series * Float.intBitsToFloat((Float.floatToRawIntBits(shifted) << MANTISSA_BITS) + HALF_BITS);
    }

    /** Computes {@code n ln 2 + 2 atanh((m - 1) / (m + 1))} for {@code x = m 2^n}, with the Taylor series of atanh. */
    static float computeLog(float x) {
        if (x < 0) {
            return Float.NaN;
        }
        if (x == 0) {
            return Float.NEGATIVE_INFINITY;
        }
        if (!Float.isFinite(x)) {
            return x;
        }
        boolean isSubnormal = x < Float.MIN_NORMAL;
        int bits = Float.floatToRawIntBits(isSubnormal ? x * (1 << MANTISSA_BITS) : x);
        int exponent = (bits - SQRT_HALF_BITS) >> MANTISSA_BITS;
        float m = Float.intBitsToFloat(bits - (exponent << MANTISSA_BITS));
        float n = exponent - (isSubnormal ? MANTISSA_BITS : 0);
        float s = (m - 1) / (m + 1);
        float square = s * s;
        float series = Math.fma(square, 2f / 9, 2f / 7);
        series = Math.fma(series, square, 2f / 5);
        series = Math.fma(series, square, 2f / 3);
        series = Math.fma(series, square, 2);
        return Math.fma(n, LN2_HIGH, s * series);
    }
}
