package io.trimfan.model.importer;

/**
 * Returns the same bits as {@code logf} in glibc 2.28 and later, from which XGBoost on Linux gets its base margin.
 *
 * <p>That function is not correctly rounded, so {@code (float) Math.log(x)} can differ in the last bit, and with it
 * every raw score of a model; see journal/model-import.md. The algorithm and its constants are those of Arm Optimized
 * Routines (MIT license), which glibc and musl both use.
 */
final class GlibcMath {
    // The argument is reduced to [0.699, 1.398), which is divided into 16 intervals.
    private static final int REDUCED_RANGE_START_BITS = 0x3f330000;
    private static final int MANTISSA_BITS = 23;
    private static final int INTERVAL_BITS = 4;
    private static final double LN_2 = 0x1.62e42fefa39efp-1;

    // Coefficients of r^2, r^3 and r^4 in the approximation of log(1 + r).
    private static final double C2 = -0x1.ffffef20a4123p-2;
    private static final double C3 = 0x1.5575b0be00b6ap-2;
    private static final double C4 = -0x1.00ea348b88334p-2;

    private record Interval(double inverseCenter, double logCenter) {}

    private static final Interval[] INTERVALS = {
        new Interval(0x1.661ec79f8f3bep+0, -0x1.57bf7808caadep-2),
        new Interval(0x1.571ed4aaf883dp+0, -0x1.2bef0a7c06ddbp-2),
        new Interval(0x1.49539f0f010bp+0, -0x1.01eae7f513a67p-2),
        new Interval(0x1.3c995b0b80385p+0, -0x1.b31d8a68224e9p-3),
        new Interval(0x1.30d190c8864a5p+0, -0x1.6574f0ac07758p-3),
        new Interval(0x1.25e227b0b8eap+0, -0x1.1aa2bc79c81p-3),
        new Interval(0x1.1bb4a4a1a343fp+0, -0x1.a4e76ce8c0e5ep-4),
        new Interval(0x1.12358f08ae5bap+0, -0x1.1973c5a611cccp-4),
        new Interval(0x1.0953f419900a7p+0, -0x1.252f438e10c1ep-5),
        new Interval(1, 0),
        new Interval(0x1.e608cfd9a47acp-1, 0x1.aa5aa5df25984p-5),
        new Interval(0x1.ca4b31f026aap-1, 0x1.c5e53aa362eb4p-4),
        new Interval(0x1.b2036576afce6p-1, 0x1.526e57720db08p-3),
        new Interval(0x1.9c2d163a1aa2dp-1, 0x1.bc2860d22477p-3),
        new Interval(0x1.886e6037841edp-1, 0x1.1058bc8a07ee1p-2),
        new Interval(0x1.767dcf5534862p-1, 0x1.4043057b6ee09p-2),
    };

    private GlibcMath() {}

    /** Returns the natural logarithm of {@code x}, which must be positive, finite and normal. */
    static float logf(float x) {
        int offsetBits = Float.floatToRawIntBits(x) - REDUCED_RANGE_START_BITS;
        int exponent = offsetBits >> MANTISSA_BITS;
        Interval interval = INTERVALS[(offsetBits >>> (MANTISSA_BITS - INTERVAL_BITS)) % INTERVALS.length];
        double r = Math.scalb((double) x, -exponent) * interval.inverseCenter() - 1;
        double rSquared = r * r;
        double linearPart = interval.logCenter() + exponent * LN_2 + r;
        return (float) ((C4 * rSquared + (C3 * r + C2)) * rSquared + linearPart);
    }
}
