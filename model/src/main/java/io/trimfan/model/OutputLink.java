package io.trimfan.model;

import java.util.Locale;

/**
 * Converts a raw score to a prediction: {@code (float) function(scale * rawScore)}. It computes in float64 with
 * {@link StrictMath}, so every CPU returns the same bits.
 */
public record OutputLink(OutputLink.Function function, double scale) {
    public static final OutputLink IDENTITY = of(Function.IDENTITY);
    public static final OutputLink SIGMOID = of(Function.SIGMOID);

    // XGBoost clamps the argument so that its float32 exponential does not overflow.
    private static final double MIN_CLAMPED_SIGMOID_ARGUMENT = -88.7f;

    /** The inverse link functions of the supported objectives. */
    public enum Function {
        IDENTITY,
        SIGMOID,
        CLAMPED_SIGMOID,
        EXP,
        SOFTPLUS,
        SIGNED_SQUARE,
        STEP;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static OutputLink of(Function function) {
        return new OutputLink(function, 1);
    }

    public float apply(double rawScore) {
        double x = scale * rawScore;
        double prediction = switch (function) {
            case IDENTITY -> x;
            case SIGMOID -> computeSigmoid(x);
            case CLAMPED_SIGMOID -> computeSigmoid(Math.max(x, MIN_CLAMPED_SIGMOID_ARGUMENT));
            case EXP -> StrictMath.exp(x);
            case SOFTPLUS -> StrictMath.log1p(StrictMath.exp(x));
            case SIGNED_SQUARE -> x * Math.abs(x);
            case STEP -> x > 0 ? 1 : 0;
        };
        return (float) prediction;
    }

    private static double computeSigmoid(double x) {
        return 1 / (1 + StrictMath.exp(-x));
    }
}
