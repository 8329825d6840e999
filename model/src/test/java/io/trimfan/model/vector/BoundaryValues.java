package io.trimfan.model.vector;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.tree.InputEncoding;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/** Seeded values at and next to the limits of each type, zero, subnormals, and the ties of conversions to float. */
final class BoundaryValues {
    private static final double[] FLOAT_MAGNITUDES = {
        0,
        Float.MIN_NORMAL,
        InputEncoding.ZERO_THRESHOLD,
        0.5,
        1,
        1 + 0x1p-24,
        64,
        Float.MAX_VALUE,
        1e300,
        Double.MAX_VALUE
    };
    private static final long[] INTEGER_MAGNITUDES = {
        0, 64, (1 << 24) + 1, (1L << 53) + 1, (1L << 60) + (1L << 36), Long.MAX_VALUE - 1
    };

    private static final long[] STRING_LENGTHS = {0, 8, 16, 300};

    private final SplittableRandom random;

    BoundaryValues(long seed) {
        random = new SplittableRandom(seed);
    }

    FeatureValue generateValue(Feature feature) {
        if (feature.nullable() && random.nextInt(4) == 0) {
            return FeatureValue.NULL;
        }
        if (feature.isString()) {
            return FeatureValue.ofString(feature, generateString());
        }
        int length = feature.list() ? random.nextInt(4) : feature.getElementCount();
        return FeatureValue.ofEncoded(feature, length, _ -> generateBits(feature.type()));
    }

    /** The strings differ only in length or in their last byte, next to the word boundaries of the hash function. */
    private String generateString() {
        int length = (int) selectNeighbor(STRING_LENGTHS, Feature.MAX_STRING_SIZE);
        return length == 0 ? "" : "\0".repeat(length - 1) + (char) random.nextInt(2);
    }

    private long generateBits(ValueType type) {
        DoubleStream floats = DoubleStream.of(FLOAT_MAGNITUDES);
        long magnitude = switch (type) {
            case BOOL -> random.nextInt(2);
            case INT8 -> selectNeighbor(INTEGER_MAGNITUDES, Byte.MAX_VALUE);
            case INT32 -> selectNeighbor(INTEGER_MAGNITUDES, Integer.MAX_VALUE);
            case INT64 -> selectNeighbor(INTEGER_MAGNITUDES, Long.MAX_VALUE);
            case FLOAT16 -> selectNeighbor(new long[] {0, 0x400, 0x3c00, 0x7bff}, 0x7bff);
            case FLOAT32 ->
                selectNeighbor(
                        floats.mapToLong(value -> Float.floatToIntBits((float) value))
                                .toArray(),
                        Float.floatToIntBits(Float.MAX_VALUE));
            case FLOAT64 ->
                selectNeighbor(
                        floats.mapToLong(Double::doubleToLongBits).toArray(),
                        Double.doubleToLongBits(Double.MAX_VALUE));
            case STRING -> throw new IllegalArgumentException("type=string has no independent elements");
        };
        if (type == ValueType.BOOL || random.nextBoolean()) {
            return magnitude;
        }
        return type.isFloatingPoint() ? magnitude | (-1L << (type.getByteWidth() * Byte.SIZE - 1)) : ~magnitude;
    }

    private long selectNeighbor(long[] magnitudes, long maxMagnitude) {
        return Math.clamp(magnitudes[random.nextInt(magnitudes.length)] + random.nextInt(-1, 2), 0, maxMagnitude);
    }
}
