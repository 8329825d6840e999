package io.trimfan.model.vector;

import static io.trimfan.model.vector.Species.FLOATS;
import static io.trimfan.model.vector.Species.INTS;
import static io.trimfan.model.vector.Species.INT_LANE_COUNT;
import static io.trimfan.model.vector.Species.NARROW_BYTES;
import static io.trimfan.model.vector.Species.NARROW_SHORTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The vector loops of linear models. Each computes {@code sums[row] += weight * column[row]} for the column at {@code
 * offset}. There are no scalar tail loops.
 */
final class LinearKernels {
    /** The number of elements that a kernel may access after the end of a column, its presence bits and the sums. */
    static final int PADDING_COUNT = Long.SIZE;

    // Only AVX-512 expands in one instruction, and Vector.expand has no NEON implementation at all.
    private static final boolean EXPANDS_BY_TABLE = INT_LANE_COUNT <= Byte.SIZE;

    /** For each combination of one vector's presence bits: the index of each lane's value, or -1 if it is null. */
    private static final int[] EXPANSION_TABLE = new int[EXPANDS_BY_TABLE ? (1 << INT_LANE_COUNT) * INT_LANE_COUNT : 0];

    /** The rows per read of presence bits: one vector, but whole bytes, so that all reads have the same shift. */
    private static final int PRESENCE_STEP = Math.max(INT_LANE_COUNT, Byte.SIZE);

    private static final int FLOAT16_SHIFT = 13;
    private static final int FLOAT16_MAGNITUDE_MASK = 0x7fff << FLOAT16_SHIFT;
    private static final int FLOAT16_EXPONENT_OFFSET = (127 - 15) << 23;
    private static final float FLOAT16_MIN_NORMAL = 0x1p-14f;

    static {
        for (int index = 0; index < EXPANSION_TABLE.length; index++) {
            int presence = index / INT_LANE_COUNT;
            int laneBit = 1 << (index % INT_LANE_COUNT);
            EXPANSION_TABLE[index] = (presence & laneBit) == 0 ? -1 : Integer.bitCount(presence & (laneBit - 1));
        }
    }

    private LinearKernels() {}

    static void addFloat32(
            MemorySegment columnSegment, long offset, float weight, MemorySegment sumSegment, int rowCount) {
        MemorySegment column = NativeSegments.TYPE.cast(columnSegment);
        MemorySegment sums = NativeSegments.TYPE.cast(sumSegment);
        FloatVector weights = FloatVector.broadcast(FLOATS, weight);
        for (int row = 0; row < rowCount; row += INT_LANE_COUNT) {
            long sumOffset = (long) row * Float.BYTES;
            FloatVector.fromMemorySegment(FLOATS, column, offset + sumOffset, LITTLE_ENDIAN)
                    .mul(weights)
                    .add(FloatVector.fromMemorySegment(FLOATS, sums, sumOffset, LITTLE_ENDIAN))
                    .intoMemorySegment(sums, sumOffset, LITTLE_ENDIAN);
        }
    }

    static void addInt8(
            MemorySegment columnSegment, long offset, float weight, MemorySegment sumSegment, int rowCount) {
        MemorySegment column = NativeSegments.TYPE.cast(columnSegment);
        MemorySegment sums = NativeSegments.TYPE.cast(sumSegment);
        FloatVector weights = FloatVector.broadcast(FLOATS, weight);
        for (int row = 0; row < rowCount; row += INT_LANE_COUNT) {
            long sumOffset = (long) row * Float.BYTES;
            ByteVector bytes = ByteVector.fromMemorySegment(NARROW_BYTES, column, offset + row, LITTLE_ENDIAN);
            ((FloatVector) bytes.convertShape(VectorOperators.B2F, FLOATS, 0))
                    .mul(weights)
                    .add(FloatVector.fromMemorySegment(FLOATS, sums, sumOffset, LITTLE_ENDIAN))
                    .intoMemorySegment(sums, sumOffset, LITTLE_ENDIAN);
        }
    }

    /** Converts finite values exactly with integer operations, because the Vector API has no float16 conversion. */
    static void addFloat16(
            MemorySegment columnSegment, long offset, float weight, MemorySegment sumSegment, int rowCount) {
        MemorySegment column = NativeSegments.TYPE.cast(columnSegment);
        MemorySegment sums = NativeSegments.TYPE.cast(sumSegment);
        FloatVector weights = FloatVector.broadcast(FLOATS, weight);
        for (int row = 0; row < rowCount; row += INT_LANE_COUNT) {
            long sumOffset = (long) row * Float.BYTES;
            ShortVector shorts = ShortVector.fromMemorySegment(
                    NARROW_SHORTS, column, offset + (long) row * Short.BYTES, LITTLE_ENDIAN);
            IntVector bits = (IntVector) shorts.convertShape(VectorOperators.S2I, INTS, 0);
            FloatVector normal = bits.lanewise(VectorOperators.LSHL, FLOAT16_SHIFT)
                    .and(FLOAT16_MAGNITUDE_MASK)
                    .add(FLOAT16_EXPONENT_OFFSET)
                    .reinterpretAsFloats();
            // This is less than normal only for a subnormal input. Rescaling by multiplication would be shorter, but
            // has subnormal float32 operands, which some CPUs handle in microcode.
            FloatVector subnormal = normal.add(normal).sub(FLOAT16_MIN_NORMAL);
            normal.reinterpretAsInts()
                    .min(subnormal.reinterpretAsInts())
                    .or(bits.and(Integer.MIN_VALUE))
                    .reinterpretAsFloats()
                    .mul(weights)
                    .add(FloatVector.fromMemorySegment(FLOATS, sums, sumOffset, LITTLE_ENDIAN))
                    .intoMemorySegment(sums, sumOffset, LITTLE_ENDIAN);
        }
    }

    /**
     * Reads a column that holds only the rows whose bit is set in {@code presenceSegment}, counting from {@code
     * firstBit}. The other rows take {@code nullValue}.
     */
    static void addNullableFloat32(
            MemorySegment columnSegment,
            long offset,
            MemorySegment presenceSegment,
            long firstBit,
            float nullValue,
            float weight,
            MemorySegment sumSegment,
            int rowCount) {
        MemorySegment column = NativeSegments.TYPE.cast(columnSegment);
        MemorySegment sums = NativeSegments.TYPE.cast(sumSegment);
        FloatVector weights = FloatVector.broadcast(FLOATS, weight);
        FloatVector nullProducts = weights.mul(nullValue);
        MemorySegment presence = NativeSegments.TYPE.cast(presenceSegment);
        long presenceOffset = firstBit >>> 3;
        int shift = (int) firstBit & (Byte.SIZE - 1);
        long valueOffset = offset;
        for (int step = 0; step < (rowCount + PRESENCE_STEP - 1) / PRESENCE_STEP; step++) {
            int stepBits = presence.get(Elements.INT, presenceOffset + (long) step * (PRESENCE_STEP / Byte.SIZE));
            for (int bit = 0; bit < PRESENCE_STEP; bit += INT_LANE_COUNT) {
                int laneBits = (stepBits >>> (shift + bit)) & ((1 << INT_LANE_COUNT) - 1);
                FloatVector packed = FloatVector.fromMemorySegment(FLOATS, column, valueOffset, LITTLE_ENDIAN)
                        .mul(weights);
                FloatVector products;
                if (EXPANDS_BY_TABLE) {
                    IntVector indexes = IntVector.fromArray(INTS, EXPANSION_TABLE, laneBits * INT_LANE_COUNT);
                    products = indexes.selectFrom(packed.reinterpretAsInts())
                            .blend(nullProducts.reinterpretAsInts(), indexes.lt(0))
                            .reinterpretAsFloats();
                } else {
                    VectorMask<Float> present = VectorMask.fromLong(FLOATS, laneBits);
                    products = nullProducts.blend(packed.expand(present), present);
                }
                long sumOffset = ((long) step * PRESENCE_STEP + bit) * Float.BYTES;
                products.add(FloatVector.fromMemorySegment(FLOATS, sums, sumOffset, LITTLE_ENDIAN))
                        .intoMemorySegment(sums, sumOffset, LITTLE_ENDIAN);
                valueOffset += (long) Integer.bitCount(laneBits) * Float.BYTES;
            }
        }
    }
}
