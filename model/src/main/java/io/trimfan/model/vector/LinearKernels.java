package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.model.vector.Species.FLOATS;
import static io.trimfan.model.vector.Species.INTS;
import static io.trimfan.model.vector.Species.INT_LANE_COUNT;
import static io.trimfan.model.vector.Species.NARROW_BYTES;
import static io.trimfan.model.vector.Species.NARROW_SHORTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.NativeMemory;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The vector loops of linear models. Each computes {@code sums[row] += weights[column] * values[row]} for a range of a
 * tile's columns. They round {@code rowCount} up to steps of 64, each of which C2 unrolls fully. With {@code !=} the loops
 * over steps are not counted loops, whose pre-loop and post-loop would cost as much as a small tile.
 */
final class LinearKernels {
    private static final int STEP_SIZE = Long.SIZE * Float.BYTES;

    // Only AVX-512 expands in one instruction, and Vector.expand has no NEON implementation at all.
    private static final boolean EXPANDS_BY_TABLE = INT_LANE_COUNT <= Byte.SIZE;

    /** For each combination of one vector's presence bits: the index of each lane's value, or -1 if it is null. */
    private static final int[] EXPANSION_TABLE = new int[EXPANDS_BY_TABLE ? (1 << INT_LANE_COUNT) * INT_LANE_COUNT : 0];

    static final int FLOAT16_SHIFT = 13;
    static final int FLOAT16_MAGNITUDE_MASK = 0x7fff << FLOAT16_SHIFT;
    static final int FLOAT16_EXPONENT_OFFSET = (127 - 15) << 23;
    static final float FLOAT16_MIN_NORMAL = 0x1p-14f;

    static {
        for (int index = 0; index < EXPANSION_TABLE.length; index++) {
            int presence = index / INT_LANE_COUNT;
            int laneBit = 1 << (index % INT_LANE_COUNT);
            EXPANSION_TABLE[index] = (presence & laneBit) == 0 ? -1 : Integer.bitCount(presence & (laneBit - 1));
        }
    }

    private LinearKernels() {}

    static void addFloat32(long[] addresses, float[] weights, int fromColumn, int toColumn, long sums, int rowCount) {
        long sumsEnd = sums + (long) ((rowCount + Long.SIZE - 1) & -Long.SIZE) * Float.BYTES;
        for (int column = fromColumn; column < toColumn; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[column]);
            long address = addresses[column];
            for (long step = sums; step != sumsEnd; step += STEP_SIZE, address += Long.SIZE * Float.BYTES) {
                long values = boundAddress(address);
                for (int row = 0; row < Long.SIZE; row += INT_LANE_COUNT) {
                    long sum = boundAddress(step) + (long) row * Float.BYTES;

                    FloatVector.fromMemorySegment(FLOATS, ALL, values + (long) row * Float.BYTES, LITTLE_ENDIAN)
                            .mul(weight)
                            .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                            .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
                }
            }
        }
    }

    static void addInt32(long[] addresses, float[] weights, int fromColumn, int toColumn, long sums, int rowCount) {
        long sumsEnd = sums + (long) ((rowCount + Long.SIZE - 1) & -Long.SIZE) * Float.BYTES;
        for (int column = fromColumn; column < toColumn; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[column]);
            long address = addresses[column];
            for (long step = sums; step != sumsEnd; step += STEP_SIZE, address += Long.SIZE * Float.BYTES) {
                long values = boundAddress(address);
                for (int row = 0; row < Long.SIZE; row += INT_LANE_COUNT) {
                    long sum = boundAddress(step) + (long) row * Float.BYTES;

                    IntVector ints =
                            IntVector.fromMemorySegment(INTS, ALL, values + (long) row * Float.BYTES, LITTLE_ENDIAN);
                    ((FloatVector) ints.convert(VectorOperators.I2F, 0))
                            .mul(weight)
                            .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                            .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
                }
            }
        }
    }

    static void addInt8(long[] addresses, float[] weights, int fromColumn, int toColumn, long sums, int rowCount) {
        long sumsEnd = sums + (long) ((rowCount + Long.SIZE - 1) & -Long.SIZE) * Float.BYTES;
        for (int column = fromColumn; column < toColumn; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[column]);
            long address = addresses[column];
            for (long step = sums; step != sumsEnd; step += STEP_SIZE, address += Long.SIZE * Byte.BYTES) {
                long values = boundAddress(address);
                for (int row = 0; row < Long.SIZE; row += INT_LANE_COUNT) {
                    long sum = boundAddress(step) + (long) row * Float.BYTES;

                    ByteVector bytes = ByteVector.fromMemorySegment(
                            NARROW_BYTES, ALL, values + (long) row * Byte.BYTES, LITTLE_ENDIAN);
                    ((FloatVector) bytes.convertShape(VectorOperators.B2F, FLOATS, 0))
                            .mul(weight)
                            .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                            .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
                }
            }
        }
    }

    /** Converts finite values exactly with integer operations, because the Vector API has no float16 conversion. */
    static void addFloat16(long[] addresses, float[] weights, int fromColumn, int toColumn, long sums, int rowCount) {
        long sumsEnd = sums + (long) ((rowCount + Long.SIZE - 1) & -Long.SIZE) * Float.BYTES;
        for (int column = fromColumn; column < toColumn; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[column]);
            long address = addresses[column];
            for (long step = sums; step != sumsEnd; step += STEP_SIZE, address += Long.SIZE * Short.BYTES) {
                long values = boundAddress(address);
                for (int row = 0; row < Long.SIZE; row += INT_LANE_COUNT) {
                    long sum = boundAddress(step) + (long) row * Float.BYTES;

                    ShortVector shorts = ShortVector.fromMemorySegment(
                            NARROW_SHORTS, ALL, values + (long) row * Short.BYTES, LITTLE_ENDIAN);
                    IntVector bits = (IntVector) shorts.convertShape(VectorOperators.S2I, INTS, 0);
                    FloatVector normal = bits.lanewise(VectorOperators.LSHL, FLOAT16_SHIFT)
                            .and(FLOAT16_MAGNITUDE_MASK)
                            .add(FLOAT16_EXPONENT_OFFSET)
                            .reinterpretAsFloats();
                    // This is less than normal only for a subnormal input. Rescaling by multiplication would be
                    // shorter, but has subnormal float32 operands, which some CPUs handle in microcode.
                    FloatVector subnormal = normal.add(normal).sub(FLOAT16_MIN_NORMAL);
                    normal.reinterpretAsInts()
                            .min(subnormal.reinterpretAsInts())
                            .or(bits.and(Integer.MIN_VALUE))
                            .reinterpretAsFloats()
                            .mul(weight)
                            .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                            .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
                }
            }
        }
    }

    /** Reads columns that hold only the rows whose presence bit is set. The other rows take the column's null value. */
    static void addNullableFloat32(
            long[] addresses,
            long[] presenceBitAddresses,
            float[] nullValues,
            float[] weights,
            int fromColumn,
            int toColumn,
            long sums,
            int rowCount) {
        long sumsEnd = sums + (long) ((rowCount + Long.SIZE - 1) & -Long.SIZE) * Float.BYTES;
        for (int column = fromColumn; column < toColumn; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[column]);
            FloatVector nullProducts = weight.mul(nullValues[column]);
            long bitAddress = presenceBitAddresses[column];
            long address = addresses[column];
            for (long step = sums; step != sumsEnd; step += STEP_SIZE, bitAddress += Long.SIZE) {
                long presence = NativeMemory.getBits(bitAddress);
                address = boundAddress(address);
                for (int row = 0; row < Long.SIZE; row += INT_LANE_COUNT) {
                    long sum = boundAddress(step) + (long) row * Float.BYTES;
                    int laneBits = (int) (presence >>> row) & ((1 << INT_LANE_COUNT) - 1);
                    FloatVector packed = FloatVector.fromMemorySegment(FLOATS, ALL, address, LITTLE_ENDIAN)
                            .mul(weight);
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
                    products.add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                            .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
                    address += (long) (char) Integer.bitCount(laneBits) * Float.BYTES;
                }
            }
        }
    }
}
