package io.trimfan.model.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FloatMathTest {
    @Test
    void expIsWithinThreeUlp() {
        assertWithinThreeUlp(FloatMath::computeExp, x -> x < FloatMath.MIN_EXP_ARGUMENT ? 0 : StrictMath.exp(x));
    }

    @Test
    void logIsWithinThreeUlp() {
        assertWithinThreeUlp(FloatMath::computeLog, StrictMath::log);
    }

    private static void assertWithinThreeUlp(UnaryOperator<Float> function, DoubleUnaryOperator exactFunction) {
        Stream<Float> arguments = Stream.concat(
                Stream.of(
                        0f, -0f, 1f, 88.72f, 88.73f, Float.MIN_VALUE, Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY),
                Stream.iterate(0L, bits -> bits < 1L << 32, bits -> bits + 9973).map(Operation::toFloat));
        assertThat(arguments.filter(x -> {
                    double exact = exactFunction.applyAsDouble(x);
                    float actual = function.apply(x);
                    return Float.isFinite((float) exact)
                            ? !Float.isFinite(actual) || Math.abs(actual - exact) > 3 * Math.ulp((float) exact)
                            : Float.compare(actual, (float) exact) != 0;
                }))
                .isEmpty();
    }
}
