package io.trimfan.bench.generator;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * A feature whose value is a pure function of a row seed (see {@link Dataset#getRowSeed}). Integers are uniform over
 * their type's whole range, and floating-point values over [-1, 1].
 */
public final class GeneratedFeature {
    // Indexes into the feature's random stream. Elements use 0 and above.
    private static final int NULL_INDEX = -1;
    private static final int LENGTH_INDEX = -2;

    private final Feature definition;
    private final long streamOffset;
    private final double nullFraction;
    private final long nullThreshold;
    private final double meanListLength;
    private final double logContinueProbability;

    GeneratedFeature(Feature definition, double nullFraction, double meanListLength) {
        this.definition = definition;
        this.nullFraction = nullFraction;
        this.meanListLength = meanListLength;
        nullThreshold = (long) (nullFraction * 0x1p63);
        streamOffset = Seeds.deriveSeed(0, definition.name());
        logContinueProbability = StrictMath.log(meanListLength / (meanListLength + 1));
    }

    public static List<GeneratedFeature> sortCanonically(Collection<GeneratedFeature> features) {
        return features.stream()
                .sorted(Comparator.comparing(GeneratedFeature::getDefinition, Feature.CANONICAL_ORDER))
                .toList();
    }

    public static Catalog toCatalog(List<GeneratedFeature> features) {
        return Catalog.of(features.stream().map(GeneratedFeature::getDefinition).toList());
    }

    public Feature getDefinition() {
        return definition;
    }

    /** Returns the expected size of a value, as required bytes are defined. */
    public double getMeanRequiredBytes() {
        double valueSize = definition.list()
                ? Integer.BYTES + meanListLength * Long.BYTES
                : definition.getElementCount() * definition.type().getByteWidth();
        return (definition.nullable() ? 1.0 / Byte.SIZE : 0) + (1 - nullFraction) * valueSize;
    }

    public boolean isNull(long rowSeed) {
        return nullThreshold > 0 && toNullBit(getBits(rowSeed, NULL_INDEX)) == 1;
    }

    /** Sets {@code nullBits[row]} to 1 if the value of {@code rowSeeds[row]} is null, and otherwise to 0. */
    public void fillNullBits(long[] rowSeeds, long[] nullBits) {
        fillBits(rowSeeds, NULL_INDEX, nullBits);
        for (int row = 0; row < rowSeeds.length; row++) {
            nullBits[row] = toNullBit(nullBits[row]);
        }
    }

    /** Returns the number of elements of a non-null value. */
    public int getLength(long rowSeed) {
        if (!definition.list()) {
            return definition.getElementCount();
        }
        double uniform = (double) (getBits(rowSeed, LENGTH_INDEX) >>> 11) * 0x1p-53;
        double length = StrictMath.log(1 - uniform) / logContinueProbability;
        return Math.min((int) length, Feature.MAX_LIST_LENGTH);
    }

    /** Returns an element of a bool or integer feature. */
    public long getLong(long rowSeed, int elementIndex) {
        long bits = getBits(rowSeed, elementIndex);
        return definition.type() == ValueType.BOOL ? bits & 1 : bits >> getUnusedBitCount();
    }

    /** Returns an element of a floating-point feature, exactly representable in its type. */
    public double getDouble(long rowSeed, int elementIndex) {
        double value = toDouble(getBits(rowSeed, elementIndex));
        ValueType type = definition.type();
        if (type == ValueType.FLOAT64) {
            return value;
        }
        return type == ValueType.FLOAT32 ? (float) value : Float.float16ToFloat(Float.floatToFloat16((float) value));
    }

    /** Returns an element of any type, rounded to the float32 that a model computes with. */
    public float getFloat(long rowSeed, int elementIndex) {
        return definition.type().isFloatingPoint()
                ? (float) getDouble(rowSeed, elementIndex)
                : (float) getLong(rowSeed, elementIndex);
    }

    /**
     * Sets {@code values[row]} to {@link #getFloat} of {@code rowSeeds[row]}, and overwrites {@code scratch}. Each loop
     * is free of branches, so that the JIT can vectorize it.
     */
    public void fillFloats(long[] rowSeeds, int elementIndex, long[] scratch, float[] values) {
        fillBits(rowSeeds, elementIndex, scratch);
        int rowCount = rowSeeds.length;
        ValueType type = definition.type();
        if (type.isFloatingPoint()) {
            for (int row = 0; row < rowCount; row++) {
                values[row] = (float) toDouble(scratch[row]);
            }
        } else {
            int shift = type == ValueType.BOOL ? 0 : getUnusedBitCount();
            long mask = type == ValueType.BOOL ? 1 : -1;
            for (int row = 0; row < rowCount; row++) {
                values[row] = (float) ((scratch[row] >> shift) & mask);
            }
        }
        if (type == ValueType.FLOAT16) {
            for (int row = 0; row < rowCount; row++) {
                values[row] = Float.float16ToFloat(Float.floatToFloat16(values[row]));
            }
        }
    }

    private long toNullBit(long bits) {
        return ((bits >>> 1) - nullThreshold) >>> (Long.SIZE - 1);
    }

    // Random mantissa bits give [2, 4), without an integer conversion.
    private static double toDouble(long bits) {
        return Double.longBitsToDouble(Double.doubleToRawLongBits(2) | (bits >>> 12)) - 3;
    }

    private int getUnusedBitCount() {
        return Long.SIZE - Byte.SIZE * definition.type().getByteWidth();
    }

    private void fillBits(long[] rowSeeds, int index, long[] bits) {
        for (int row = 0; row < rowSeeds.length; row++) {
            bits[row] = getBits(rowSeeds[row], index);
        }
    }

    private long getBits(long rowSeed, int index) {
        return Seeds.deriveSeed(rowSeed, streamOffset + index);
    }
}
