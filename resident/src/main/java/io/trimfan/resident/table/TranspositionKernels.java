package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.boundAddress;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector loops of {@link ElementTransposer}, on a block of {@link #BLOCK_ROW_COUNT} rows. A <em>word column</em> has one
 * 32-bit word of each of those rows. Only permutes of ints are used, which every instruction set has.
 */
final class TranspositionKernels {
    // C2 emits vector instructions only for species that are constants.
    static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.vectorBitSize() > 512 ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;

    static final int LANE_COUNT = INTS.length();
    static final int VECTOR_SIZE = INTS.vectorByteSize();
    static final int BLOCK_ROW_COUNT = 64;
    static final int WORD_COLUMN_SIZE = BLOCK_ROW_COUNT * Integer.BYTES;
    static final int BLOCK_SIZE = BLOCK_ROW_COUNT * VECTOR_SIZE;

    // The smallest species that hold one vector of narrowed ints.
    private static final VectorSpecies<Short> SHORTS =
            VectorSpecies.of(short.class, VectorShape.forBitSize(LANE_COUNT * Short.SIZE));
    private static final VectorSpecies<Byte> BYTES =
            VectorSpecies.of(byte.class, VectorShape.forBitSize(Math.max(LANE_COUNT * Byte.SIZE, 64)));

    private static final IntVector LANES = IntVector.zero(INTS).addIndex(1);
    private static final IntVector EVEN_LANES = LANES.add(LANES);
    private static final IntVector ODD_LANES = EVEN_LANES.add(1);
    private static final IntVector LOW_PAIRS =
            LANES.lanewise(VectorOperators.LSHR, 1).add(LANES.and(1).mul(LANE_COUNT));
    private static final IntVector HIGH_PAIRS = LOW_PAIRS.add(LANE_COUNT / 2);

    // Lane i of a rotation by n selects lane i + n, which selectFrom wraps.
    private static final IntVector ROTATION_1 = LANES.add(1);
    private static final IntVector ROTATION_2 = LANES.add(2);
    private static final IntVector ROTATION_3 = LANES.add(3);
    private static final IntVector ROTATION_4 = LANES.add(4);
    private static final IntVector ROTATION_5 = LANES.add(5);
    private static final IntVector ROTATION_6 = LANES.add(6);
    private static final IntVector ROTATION_7 = LANES.add(7);

    private TranspositionKernels() {}

    /** Reads a vector at {@code offset} in each row, and moves each word whose index is j modulo 4 to quarter j of the target. */
    static void unzipFourWays(long[] rows, int offset, long target) {
        for (int row = 0; row != BLOCK_ROW_COUNT; row += 4) {
            IntVector first = IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row] + offset), LITTLE_ENDIAN);
            IntVector second =
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 1] + offset), LITTLE_ENDIAN);
            IntVector third =
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 2] + offset), LITTLE_ENDIAN);
            IntVector fourth =
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 3] + offset), LITTLE_ENDIAN);
            IntVector lowEven = EVEN_LANES.selectFrom(first, second);
            IntVector lowOdd = ODD_LANES.selectFrom(first, second);
            IntVector highEven = EVEN_LANES.selectFrom(third, fourth);
            IntVector highOdd = ODD_LANES.selectFrom(third, fourth);
            long address = boundAddress(target + (long) row * (VECTOR_SIZE / 4));
            EVEN_LANES.selectFrom(lowEven, highEven).intoMemorySegment(ALL, address, LITTLE_ENDIAN);
            EVEN_LANES.selectFrom(lowOdd, highOdd).intoMemorySegment(ALL, address + BLOCK_SIZE / 4, LITTLE_ENDIAN);
            ODD_LANES.selectFrom(lowEven, highEven).intoMemorySegment(ALL, address + BLOCK_SIZE / 2, LITTLE_ENDIAN);
            ODD_LANES.selectFrom(lowOdd, highOdd).intoMemorySegment(ALL, address + 3L * BLOCK_SIZE / 4, LITTLE_ENDIAN);
        }
    }

    /**
     * Writes the word columns of the 8-lane vectors at {@code offset} in each row. AVX2 has no permute of two vectors. So this
     * rotates row i by i lanes, collects each diagonal with blends, and rotates it back: 14 permutes, where unzipping takes 48.
     */
    static void transposeEightWords(long[] rows, int offset, long target) {
        VectorMask<Integer> hasBit0 = LANES.and(1).eq(1);
        VectorMask<Integer> hasBit1 = LANES.and(2).eq(2);
        VectorMask<Integer> hasBit2 = LANES.and(4).eq(4);
        for (int row = 0; row != BLOCK_ROW_COUNT; row += 8) {
            IntVector a0 = IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row] + offset), LITTLE_ENDIAN);
            IntVector a1 = ROTATION_7.selectFrom(
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 1] + offset), LITTLE_ENDIAN));
            IntVector a2 = ROTATION_6.selectFrom(
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 2] + offset), LITTLE_ENDIAN));
            IntVector a3 = ROTATION_5.selectFrom(
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 3] + offset), LITTLE_ENDIAN));
            IntVector a4 = ROTATION_4.selectFrom(
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 4] + offset), LITTLE_ENDIAN));
            IntVector a5 = ROTATION_3.selectFrom(
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 5] + offset), LITTLE_ENDIAN));
            IntVector a6 = ROTATION_2.selectFrom(
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 6] + offset), LITTLE_ENDIAN));
            IntVector a7 = ROTATION_1.selectFrom(
                    IntVector.fromMemorySegment(INTS, ALL, boundAddress(rows[row + 7] + offset), LITTLE_ENDIAN));
            IntVector b0 = a0.blend(a1, hasBit0);
            IntVector b1 = a1.blend(a2, hasBit0);
            IntVector b2 = a2.blend(a3, hasBit0);
            IntVector b3 = a3.blend(a4, hasBit0);
            IntVector b4 = a4.blend(a5, hasBit0);
            IntVector b5 = a5.blend(a6, hasBit0);
            IntVector b6 = a6.blend(a7, hasBit0);
            IntVector b7 = a7.blend(a0, hasBit0);
            IntVector c0 = b0.blend(b2, hasBit1);
            IntVector c1 = b1.blend(b3, hasBit1);
            IntVector c2 = b2.blend(b4, hasBit1);
            IntVector c3 = b3.blend(b5, hasBit1);
            IntVector c4 = b4.blend(b6, hasBit1);
            IntVector c5 = b5.blend(b7, hasBit1);
            IntVector c6 = b6.blend(b0, hasBit1);
            IntVector c7 = b7.blend(b1, hasBit1);
            long address = boundAddress(target + (long) row * Integer.BYTES);
            c0.blend(c4, hasBit2).intoMemorySegment(ALL, address, LITTLE_ENDIAN);
            ROTATION_1
                    .selectFrom(c7.blend(c3, hasBit2))
                    .intoMemorySegment(ALL, address + WORD_COLUMN_SIZE, LITTLE_ENDIAN);
            ROTATION_2
                    .selectFrom(c6.blend(c2, hasBit2))
                    .intoMemorySegment(ALL, address + 2L * WORD_COLUMN_SIZE, LITTLE_ENDIAN);
            ROTATION_3
                    .selectFrom(c5.blend(c1, hasBit2))
                    .intoMemorySegment(ALL, address + 3L * WORD_COLUMN_SIZE, LITTLE_ENDIAN);
            ROTATION_4
                    .selectFrom(c4.blend(c0, hasBit2))
                    .intoMemorySegment(ALL, address + 4L * WORD_COLUMN_SIZE, LITTLE_ENDIAN);
            ROTATION_5
                    .selectFrom(c3.blend(c7, hasBit2))
                    .intoMemorySegment(ALL, address + 5L * WORD_COLUMN_SIZE, LITTLE_ENDIAN);
            ROTATION_6
                    .selectFrom(c2.blend(c6, hasBit2))
                    .intoMemorySegment(ALL, address + 6L * WORD_COLUMN_SIZE, LITTLE_ENDIAN);
            ROTATION_7
                    .selectFrom(c1.blend(c5, hasBit2))
                    .intoMemorySegment(ALL, address + 7L * WORD_COLUMN_SIZE, LITTLE_ENDIAN);
        }
    }

    /** Turns {@code wordCount} word columns into columns of bytes, {@code stride} apart. The next methods are alike. */
    static void writeBytes(long source, int wordCount, long target, long stride) {
        for (int column = 0; column != wordCount * Integer.BYTES; column++) {
            long words = boundAddress(source + (long) (column >>> 2) * WORD_COLUMN_SIZE);
            long values = boundAddress(target + column * stride);
            for (int row = 0; row < BLOCK_ROW_COUNT; row += LANE_COUNT) {
                IntVector.fromMemorySegment(INTS, ALL, words + (long) row * Integer.BYTES, LITTLE_ENDIAN)
                        .lanewise(VectorOperators.LSHR, column * Byte.SIZE)
                        .convertShape(VectorOperators.I2B, BYTES, 0)
                        .intoMemorySegment(ALL, values + row, LITTLE_ENDIAN);
            }
        }
    }

    static void writeShorts(long source, int wordCount, long target, long stride) {
        for (int column = 0; column != wordCount * 2; column++) {
            long words = boundAddress(source + (long) (column >>> 1) * WORD_COLUMN_SIZE);
            long values = boundAddress(target + column * stride);
            for (int row = 0; row < BLOCK_ROW_COUNT; row += LANE_COUNT) {
                IntVector.fromMemorySegment(INTS, ALL, words + (long) row * Integer.BYTES, LITTLE_ENDIAN)
                        .lanewise(VectorOperators.LSHR, column * Short.SIZE)
                        .convertShape(VectorOperators.I2S, SHORTS, 0)
                        .intoMemorySegment(ALL, values + (long) row * Short.BYTES, LITTLE_ENDIAN);
            }
        }
    }

    static void writeInts(long source, int wordCount, long target, long stride) {
        for (int column = 0; column != wordCount; column++) {
            long words = boundAddress(source + (long) column * WORD_COLUMN_SIZE);
            long values = boundAddress(target + column * stride);
            for (int offset = 0; offset < WORD_COLUMN_SIZE; offset += VECTOR_SIZE) {
                IntVector.fromMemorySegment(INTS, ALL, words + offset, LITTLE_ENDIAN)
                        .intoMemorySegment(ALL, values + offset, LITTLE_ENDIAN);
            }
        }
    }

    static void writeLongs(long source, int wordCount, long target, long stride) {
        for (int column = 0; column != wordCount / 2; column++) {
            long words = boundAddress(source + 2L * column * WORD_COLUMN_SIZE);
            long values = boundAddress(target + column * stride);
            for (int offset = 0; offset < WORD_COLUMN_SIZE; offset += VECTOR_SIZE) {
                IntVector low = IntVector.fromMemorySegment(INTS, ALL, words + offset, LITTLE_ENDIAN);
                IntVector high =
                        IntVector.fromMemorySegment(INTS, ALL, words + WORD_COLUMN_SIZE + offset, LITTLE_ENDIAN);
                long address = values + 2L * offset;
                LOW_PAIRS.selectFrom(low, high).intoMemorySegment(ALL, address, LITTLE_ENDIAN);
                HIGH_PAIRS.selectFrom(low, high).intoMemorySegment(ALL, address + VECTOR_SIZE, LITTLE_ENDIAN);
            }
        }
    }
}
