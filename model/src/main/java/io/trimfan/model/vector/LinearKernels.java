package io.trimfan.model.vector;

import static io.trimfan.model.vector.Species.FLOATS;
import static io.trimfan.model.vector.Species.INTS;
import static io.trimfan.model.vector.Species.INT_LANE_COUNT;
import static io.trimfan.model.vector.Species.NARROW_BYTES;
import static io.trimfan.model.vector.Species.NARROW_SHORTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/** The vector loops of linear models. Each rounds its count up to whole vectors, so all operands must be padded. */
final class LinearKernels {
    private static final int[] LANE_BITS =
            IntStream.range(0, INT_LANE_COUNT).map(lane -> 1 << lane).toArray();

    private static final int FLOAT16_SHIFT = 13;
    private static final int FLOAT16_MAGNITUDE_MASK = 0x7fff << FLOAT16_SHIFT;
    private static final int FLOAT16_EXPONENT_OFFSET = (127 - 15) << 23;
    private static final float FLOAT16_MIN_NORMAL = 0x1p-14f;

    private LinearKernels() {}

    /** Computes {@code sums[row] += weight * values[row]}. */
    static void addProducts(float[] values, float weight, float[] sums, int rowCount) {
        FloatVector weights = FloatVector.broadcast(FLOATS, weight);
        for (int row = 0; row < rowCount; row += INT_LANE_COUNT) {
            FloatVector products = FloatVector.fromArray(FLOATS, values, row).mul(weights);
            FloatVector.fromArray(FLOATS, sums, row).add(products).intoArray(sums, row);
        }
    }

    /**
     * Like {@link #addProducts}, but {@code values} holds only the rows whose {@code presence} bit is set. The other
     * rows take {@code nullValue}.
     */
    static void addNullableProducts(
            float[] values, long[] presence, float nullValue, float weight, float[] sums, int rowCount) {
        FloatVector weights = FloatVector.broadcast(FLOATS, weight);
        IntVector nullValues = IntVector.broadcast(INTS, Float.floatToRawIntBits(nullValue));
        IntVector laneBits = IntVector.fromArray(INTS, LANE_BITS, 0);
        IntVector lowerLaneBits = laneBits.sub(1);
        int valueIndex = 0;
        for (int row = 0; row < rowCount; row += INT_LANE_COUNT) {
            int presenceBits = (int) (presence[row >>> 6] >>> row) & ((1 << INT_LANE_COUNT) - 1);
            // A lane's value index is the number of non-null lanes below it. Vector.expand does the same, but has no
            // NEON implementation.
            IntVector bits = IntVector.broadcast(INTS, presenceBits);
            FloatVector expanded = bits.and(lowerLaneBits)
                    .lanewise(VectorOperators.BIT_COUNT)
                    .selectFrom(
                            FloatVector.fromArray(FLOATS, values, valueIndex).reinterpretAsInts())
                    .blend(nullValues, bits.and(laneBits).eq(0))
                    .reinterpretAsFloats();
            FloatVector.fromArray(FLOATS, sums, row).add(expanded.mul(weights)).intoArray(sums, row);
            valueIndex += Integer.bitCount(presenceBits);
        }
    }

    static void convertInt8(MemorySegment segment, long offset, float[] values, int count) {
        for (int index = 0; index < count; index += INT_LANE_COUNT) {
            ByteVector bytes = ByteVector.fromMemorySegment(NARROW_BYTES, segment, offset + index, LITTLE_ENDIAN);
            ((FloatVector) bytes.convertShape(VectorOperators.B2F, FLOATS, 0)).intoArray(values, index);
        }
    }

    /** Converts finite float16 values exactly. The Vector API has no such conversion. */
    static void convertFloat16(MemorySegment segment, long offset, float[] values, int count) {
        for (int index = 0; index < count; index += INT_LANE_COUNT) {
            ShortVector shorts = ShortVector.fromMemorySegment(
                    NARROW_SHORTS, segment, offset + (long) index * Short.BYTES, LITTLE_ENDIAN);
            IntVector bits = (IntVector) shorts.convertShape(VectorOperators.S2I, INTS, 0);
            FloatVector normal = bits.lanewise(VectorOperators.LSHL, FLOAT16_SHIFT)
                    .and(FLOAT16_MAGNITUDE_MASK)
                    .add(FLOAT16_EXPONENT_OFFSET)
                    .reinterpretAsFloats();
            // This is less than normal only for a subnormal input. Rescaling by multiplication would be shorter, but
            // its float32 subnormal operands take a microcode assist on Intel CPUs.
            FloatVector subnormal = normal.add(normal).sub(FLOAT16_MIN_NORMAL);
            normal.reinterpretAsInts()
                    .min(subnormal.reinterpretAsInts())
                    .or(bits.and(Integer.MIN_VALUE))
                    .reinterpretAsFloats()
                    .intoArray(values, index);
        }
    }
}
