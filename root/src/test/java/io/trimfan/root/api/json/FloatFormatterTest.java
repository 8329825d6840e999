package io.trimfan.root.api.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloatFormatterTest {
    /** Run with {@code -Dfloat.stride=1} to check every float of the fast path. */
    private static final int STRIDE = Integer.getInteger("float.stride", 211);

    @Test
    void outputEqualsShortestDecimalOfJdk() {
        int firstBits = Float.floatToIntBits(Math.scalb(1f, FloatFormatter.MIN_EXPONENT - 1));
        int lastBits = Float.floatToIntBits(Math.scalb(1f, FloatFormatter.MAX_EXPONENT + 2));

        Stream<Float> mismatches = IntStream.rangeClosed(0, (lastBits - firstBits) / STRIDE)
                .mapToObj(index -> (index % 2 == 0 ? 1 : -1) * Float.intBitsToFloat(firstBits + index * STRIDE))
                .filter(value -> new BigDecimal(formatFloat(value)).compareTo(new BigDecimal(value.toString())) != 0);
        assertThat(mismatches.limit(10)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.0",
                "-0.0",
                "0.73",
                "-0.1",
                "0.5",
                "10.0",
                "9.999999",
                "1000000.0",
                "0.0001",
                "-0.000015258793",
                "1.4E-45",
                "-3.4028235E38"
            })
    void outputIsPlainJsonNumber(String text) {
        assertThat(formatFloat(Float.parseFloat(text))).isEqualTo(text);
    }

    private static String formatFloat(float value) {
        byte[] output = new byte[FloatFormatter.MAX_LENGTH + FloatFormatter.PADDING_SIZE];
        return new String(output, 0, FloatFormatter.writeFloat(value, output, 0), US_ASCII);
    }
}
