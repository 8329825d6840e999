package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.core.column.WordLayout.COLUMN_SIZE;
import static io.trimfan.core.column.WordLayout.getColumnOffset;
import static io.trimfan.core.column.WordLayout.getShift;
import static io.trimfan.model.vector.Species.FLOATS;
import static io.trimfan.model.vector.Species.INTS;
import static io.trimfan.model.vector.Species.INT_LANE_COUNT;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.trimfan.core.column.WordLayout;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/**
 * The vector loops over one block of word columns, or over one strip of it. The linear ones equal those of {@link LinearKernels}.
 * The loops share no helper method, because C2 allocates the vectors of one that it does not inline.
 */
final class WordKernels {
    private static final long VECTOR_SIZE = Species.BIT_SIZE / Byte.SIZE;

    /** The bytes of a column whose state stays in registers: four vectors. With eight, C2 often allocates some. */
    static final int STRIP_SIZE = 4 * (int) VECTOR_SIZE;

    // The ints of a split: the offset of its column, and three fields of a MaskTrees.RowSplit.
    static final int ADDEND_INDEX = 1;
    static final int BOUND_INDEX = 2;
    static final int KEPT_LEAVES_INDEX = 3;
    static final int SPLIT_LENGTH = 4;

    // The ints of a set split: the offsets of its columns of bins and of bits, its kept leaves, and a vector of its
    // bitset.
    private static final int BIT_COLUMN_INDEX = 1;
    private static final int SET_KEPT_LEAVES_INDEX = 2;
    private static final int BITSET_INDEX = 3;
    static final int SET_SPLIT_LENGTH = BITSET_INDEX + INT_LANE_COUNT;

    // The ints of a subtree: its index, the start and the end of its splits, and its reachable leaves.
    static final int SPLIT_START_INDEX = 1;
    static final int SPLIT_END_INDEX = 2;
    static final int REACHABLE_LEAVES_INDEX = 3;
    static final int SUBTREE_LENGTH = 4;

    private WordKernels() {}

    /** A null must be its column's null value. With {@code resetsColumns}, every word becomes that after it has been read. */
    static void addFloat32(
            long strip, int[] locations, LinearColumns columns, int from, int to, boolean resetsColumns, long sums) {
        float[] weights = columns.weights;
        float[] nullValues = columns.nullValues;
        long target = boundAddress(sums);
        FloatVector sum0 = FloatVector.fromMemorySegment(FLOATS, ALL, target, LITTLE_ENDIAN);
        FloatVector sum1 = FloatVector.fromMemorySegment(FLOATS, ALL, target + VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sum2 = FloatVector.fromMemorySegment(FLOATS, ALL, target + 2 * VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sum3 = FloatVector.fromMemorySegment(FLOATS, ALL, target + 3 * VECTOR_SIZE, LITTLE_ENDIAN);
        for (int column = from; column != to; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[column]);
            long address = boundAddress(strip + getColumnOffset(locations[column]));
            sum0 = FloatVector.fromMemorySegment(FLOATS, ALL, address, LITTLE_ENDIAN)
                    .mul(weight)
                    .add(sum0);
            sum1 = FloatVector.fromMemorySegment(FLOATS, ALL, address + VECTOR_SIZE, LITTLE_ENDIAN)
                    .mul(weight)
                    .add(sum1);
            sum2 = FloatVector.fromMemorySegment(FLOATS, ALL, address + 2 * VECTOR_SIZE, LITTLE_ENDIAN)
                    .mul(weight)
                    .add(sum2);
            sum3 = FloatVector.fromMemorySegment(FLOATS, ALL, address + 3 * VECTOR_SIZE, LITTLE_ENDIAN)
                    .mul(weight)
                    .add(sum3);
            if (resetsColumns) {
                FloatVector nullValue = FloatVector.broadcast(FLOATS, nullValues[column]);
                nullValue.intoMemorySegment(ALL, address, LITTLE_ENDIAN);
                nullValue.intoMemorySegment(ALL, address + VECTOR_SIZE, LITTLE_ENDIAN);
                nullValue.intoMemorySegment(ALL, address + 2 * VECTOR_SIZE, LITTLE_ENDIAN);
                nullValue.intoMemorySegment(ALL, address + 3 * VECTOR_SIZE, LITTLE_ENDIAN);
            }
        }
        sum0.intoMemorySegment(ALL, target, LITTLE_ENDIAN);
        sum1.intoMemorySegment(ALL, target + VECTOR_SIZE, LITTLE_ENDIAN);
        sum2.intoMemorySegment(ALL, target + 2 * VECTOR_SIZE, LITTLE_ENDIAN);
        sum3.intoMemorySegment(ALL, target + 3 * VECTOR_SIZE, LITTLE_ENDIAN);
    }

    static void addIntegers(long strip, int[] locations, LinearColumns columns, int from, int to, long sums) {
        int paddingBitCount = WordLayout.getPaddingBitCount(columns.terms[from].type.getByteWidth());
        float[] weights = columns.weights;
        long target = boundAddress(sums);
        FloatVector sum0 = FloatVector.fromMemorySegment(FLOATS, ALL, target, LITTLE_ENDIAN);
        FloatVector sum1 = FloatVector.fromMemorySegment(FLOATS, ALL, target + VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sum2 = FloatVector.fromMemorySegment(FLOATS, ALL, target + 2 * VECTOR_SIZE, LITTLE_ENDIAN);
        FloatVector sum3 = FloatVector.fromMemorySegment(FLOATS, ALL, target + 3 * VECTOR_SIZE, LITTLE_ENDIAN);
        for (int column = from; column != to; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, weights[column]);
            long address = boundAddress(strip + getColumnOffset(locations[column]));
            int shift = getShift(locations[column]);
            sum0 = ((FloatVector) IntVector.fromMemorySegment(INTS, ALL, address, LITTLE_ENDIAN)
                            .lanewise(LSHL, shift)
                            .lanewise(ASHR, paddingBitCount)
                            .convert(I2F, 0))
                    .mul(weight)
                    .add(sum0);
            sum1 = ((FloatVector) IntVector.fromMemorySegment(INTS, ALL, address + VECTOR_SIZE, LITTLE_ENDIAN)
                            .lanewise(LSHL, shift)
                            .lanewise(ASHR, paddingBitCount)
                            .convert(I2F, 0))
                    .mul(weight)
                    .add(sum1);
            sum2 = ((FloatVector) IntVector.fromMemorySegment(INTS, ALL, address + 2 * VECTOR_SIZE, LITTLE_ENDIAN)
                            .lanewise(LSHL, shift)
                            .lanewise(ASHR, paddingBitCount)
                            .convert(I2F, 0))
                    .mul(weight)
                    .add(sum2);
            sum3 = ((FloatVector) IntVector.fromMemorySegment(INTS, ALL, address + 3 * VECTOR_SIZE, LITTLE_ENDIAN)
                            .lanewise(LSHL, shift)
                            .lanewise(ASHR, paddingBitCount)
                            .convert(I2F, 0))
                    .mul(weight)
                    .add(sum3);
        }
        sum0.intoMemorySegment(ALL, target, LITTLE_ENDIAN);
        sum1.intoMemorySegment(ALL, target + VECTOR_SIZE, LITTLE_ENDIAN);
        sum2.intoMemorySegment(ALL, target + 2 * VECTOR_SIZE, LITTLE_ENDIAN);
        sum3.intoMemorySegment(ALL, target + 3 * VECTOR_SIZE, LITTLE_ENDIAN);
    }

    /** A null must be {@link WordLayout#NULL_WORD}. */
    static void addNullableBytes(long block, int[] locations, LinearColumns columns, int from, int to, long sums) {
        for (int column = from; column != to; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, columns.weights[column]);
            FloatVector nullValue = FloatVector.broadcast(FLOATS, columns.nullValues[column]);
            long address = boundAddress(block + getColumnOffset(locations[column]));
            for (int offset = 0; offset < COLUMN_SIZE; offset += (int) VECTOR_SIZE) {
                long sum = boundAddress(sums) + offset;
                IntVector words = IntVector.fromMemorySegment(INTS, ALL, address + offset, LITTLE_ENDIAN);
                ((FloatVector) words.lanewise(ASHR, Integer.SIZE - Byte.SIZE).convert(I2F, 0))
                        .blend(nullValue, words.eq(WordLayout.NULL_WORD).cast(FLOATS))
                        .mul(weight)
                        .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                        .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
            }
        }
    }

    /** A word above {@code maxWord} is null. */
    static void addFloat16(
            long block, int[] locations, LinearColumns columns, int from, int to, int maxWord, long sums) {
        IntVector maxWords = IntVector.broadcast(INTS, maxWord);
        for (int column = from; column != to; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, columns.weights[column]);
            FloatVector nullValue = FloatVector.broadcast(FLOATS, columns.nullValues[column]);
            long address = boundAddress(block + getColumnOffset(locations[column]));
            int shift = getShift(locations[column]);
            for (int offset = 0; offset < COLUMN_SIZE; offset += (int) VECTOR_SIZE) {
                long sum = boundAddress(sums) + offset;
                IntVector words = IntVector.fromMemorySegment(INTS, ALL, address + offset, LITTLE_ENDIAN);
                IntVector bits = words.lanewise(LSHL, shift);
                FloatVector normal = bits.lanewise(LSHR, Short.SIZE - LinearKernels.FLOAT16_SHIFT)
                        .and(LinearKernels.FLOAT16_MAGNITUDE_MASK)
                        .add(LinearKernels.FLOAT16_EXPONENT_OFFSET)
                        .reinterpretAsFloats();
                FloatVector subnormal = normal.add(normal).sub(LinearKernels.FLOAT16_MIN_NORMAL);
                normal.reinterpretAsInts()
                        .min(subnormal.reinterpretAsInts())
                        .or(bits.and(Integer.MIN_VALUE))
                        .reinterpretAsFloats()
                        .blend(nullValue, words.compare(GT, maxWords).cast(FLOATS))
                        .mul(weight)
                        .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                        .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
            }
        }
    }

    /** Writes a column of {@code masks} for each subtree from int {@code from}: the leaves that its splits keep in each row. */
    static void applySplits(long block, int[] splits, int[] subtrees, int from, int to, long masks) {
        for (int strip = 0; strip < COLUMN_SIZE; strip += STRIP_SIZE) {
            long columns = boundAddress(block + strip);
            long nextMasks = masks + strip;
            for (int subtree = from; subtree < to; subtree += SUBTREE_LENGTH, nextMasks += COLUMN_SIZE) {
                IntVector leaves0 = IntVector.broadcast(INTS, subtrees[subtree + REACHABLE_LEAVES_INDEX]);
                IntVector leaves1 = leaves0;
                IntVector leaves2 = leaves0;
                IntVector leaves3 = leaves0;

                int end = subtrees[subtree + SPLIT_END_INDEX];
                // With != this is not a counted loop for C2, whose set-up would cost as much as a few splits.
                for (int split = subtrees[subtree + SPLIT_START_INDEX]; split != end; split += SPLIT_LENGTH) {
                    IntVector kept = IntVector.broadcast(INTS, splits[split + KEPT_LEAVES_INDEX]);
                    long column = columns + Integer.toUnsignedLong(splits[split]);
                    IntVector addend = IntVector.broadcast(INTS, splits[split + ADDEND_INDEX]);
                    IntVector bound = IntVector.broadcast(INTS, splits[split + BOUND_INDEX]);
                    leaves0 = leaves0.lanewise(
                            AND,
                            kept,
                            IntVector.fromMemorySegment(INTS, ALL, column, LITTLE_ENDIAN)
                                    .add(addend)
                                    .compare(GT, bound));
                    leaves1 = leaves1.lanewise(
                            AND,
                            kept,
                            IntVector.fromMemorySegment(INTS, ALL, column + VECTOR_SIZE, LITTLE_ENDIAN)
                                    .add(addend)
                                    .compare(GT, bound));
                    leaves2 = leaves2.lanewise(
                            AND,
                            kept,
                            IntVector.fromMemorySegment(INTS, ALL, column + 2 * VECTOR_SIZE, LITTLE_ENDIAN)
                                    .add(addend)
                                    .compare(GT, bound));
                    leaves3 = leaves3.lanewise(
                            AND,
                            kept,
                            IntVector.fromMemorySegment(INTS, ALL, column + 3 * VECTOR_SIZE, LITTLE_ENDIAN)
                                    .add(addend)
                                    .compare(GT, bound));
                }
                long target = boundAddress(nextMasks);
                leaves0.intoMemorySegment(ALL, target, LITTLE_ENDIAN);
                leaves1.intoMemorySegment(ALL, target + VECTOR_SIZE, LITTLE_ENDIAN);
                leaves2.intoMemorySegment(ALL, target + 2 * VECTOR_SIZE, LITTLE_ENDIAN);
                leaves3.intoMemorySegment(ALL, target + 3 * VECTOR_SIZE, LITTLE_ENDIAN);
            }
        }
    }

    /** Clears leaves in the column {@code masks}, for the set splits from int {@code from}; see {@link BinnedInputs}. */
    static void applySetSplits(long binnedColumns, int[] splits, int from, int to, long masks) {
        long target = boundAddress(masks);
        for (int split = from; split != to; split += SET_SPLIT_LENGTH) {
            long bins = boundAddress(binnedColumns + splits[split]);
            long bits = boundAddress(binnedColumns + splits[split + BIT_COLUMN_INDEX]);
            IntVector kept = IntVector.broadcast(INTS, splits[split + SET_KEPT_LEAVES_INDEX]);
            IntVector bitset = IntVector.fromArray(INTS, splits, split + BITSET_INDEX);
            for (int offset = 0; offset < COLUMN_SIZE; offset += (int) VECTOR_SIZE) {
                VectorMask<Integer> isOutside = IntVector.fromMemorySegment(INTS, ALL, bins + offset, LITTLE_ENDIAN)
                        .lanewise(LSHR, Integer.numberOfTrailingZeros(Integer.SIZE))
                        .selectFrom(bitset)
                        .and(IntVector.fromMemorySegment(INTS, ALL, bits + offset, LITTLE_ENDIAN))
                        .eq(0);
                IntVector leaves = IntVector.fromMemorySegment(INTS, ALL, target + offset, LITTLE_ENDIAN);
                leaves.and(kept).blend(leaves, isOutside).intoMemorySegment(ALL, target + offset, LITTLE_ENDIAN);
            }
        }
    }

    /**
     * Adds the value of each row's first leaf in {@code masks}. In the loop of {@link #applySplits}, each lookup's long chain of
     * instructions would follow a mispredicted branch.
     */
    static void addLeaves(long masks, int[] subtrees, int from, int to, long leafValues, long sums) {
        long nextMasks = masks;
        for (int subtree = from; subtree < to; subtree += SUBTREE_LENGTH, nextMasks += COLUMN_SIZE) {
            long column = boundAddress(nextMasks);
            long values = boundAddress(leafValues + (long) subtrees[subtree] * MaskTrees.LEAF_TABLE_SIZE);
            for (int offset = 0; offset < COLUMN_SIZE; offset += (int) VECTOR_SIZE) {
                IntVector leaves = IntVector.fromMemorySegment(INTS, ALL, column + offset, LITTLE_ENDIAN);
                // The exponent of the lowest set bit. AVX2 cannot count zeros.
                IntVector index = leaves.and(leaves.neg())
                        .convert(I2F, 0)
                        .reinterpretAsInts()
                        .lanewise(LSHR, Float.PRECISION - 1);
                IntVector value;
                if (MaskTrees.LEAF_TABLE_SIZE == 2 * VECTOR_SIZE) {
                    value = index.selectFrom(
                            IntVector.fromMemorySegment(INTS, ALL, values, LITTLE_ENDIAN),
                            IntVector.fromMemorySegment(INTS, ALL, values + VECTOR_SIZE, LITTLE_ENDIAN));
                } else {
                    VectorMask<Integer> isOdd = index.and(INT_LANE_COUNT).eq(INT_LANE_COUNT);
                    IntVector low = index.selectFrom(IntVector.fromMemorySegment(INTS, ALL, values, LITTLE_ENDIAN))
                            .blend(
                                    index.selectFrom(IntVector.fromMemorySegment(
                                            INTS, ALL, values + VECTOR_SIZE, LITTLE_ENDIAN)),
                                    isOdd);
                    IntVector high = index.selectFrom(
                                    IntVector.fromMemorySegment(INTS, ALL, values + 2 * VECTOR_SIZE, LITTLE_ENDIAN))
                            .blend(
                                    index.selectFrom(IntVector.fromMemorySegment(
                                            INTS, ALL, values + 3 * VECTOR_SIZE, LITTLE_ENDIAN)),
                                    isOdd);
                    value = low.blend(high, index.and(2 * INT_LANE_COUNT).eq(2 * INT_LANE_COUNT));
                }
                long sum = boundAddress(sums) + offset;
                value.reinterpretAsFloats()
                        .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                        .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
            }
        }
    }
}
