package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.core.column.WordLayout.COLUMN_SIZE;
import static io.trimfan.core.column.WordLayout.getColumnOffset;
import static io.trimfan.core.column.WordLayout.getShift;
import static io.trimfan.model.vector.Species.FLOATS;
import static io.trimfan.model.vector.Species.INTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.trimfan.core.column.WordLayout;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * The vector loops over one block of word columns. The linear ones equal those of {@link LinearKernels}, and treat a word above
 * {@code maxWord} as null. The loops share no helper method, because C2 allocates the vectors of one that it does not inline.
 */
final class WordKernels {
    // The opcodes of addTrees, a stack machine whose values are columns of leaf values. A selection takes its high
    // operand in the rows where element + addend > bound, with the element in the high bits of an int.

    /** Pushes a selection between two constants. */
    static final int SELECT_LEAVES = 0;

    /** Selects between the top of the stack and the high constant. */
    static final int SELECT_SUBTREE_OR_LEAF = 1;

    /** Pops the high operand, and selects between the new top of the stack and it. */
    static final int SELECT_SUBTREES = 2;

    /** Pops a column, and adds it to the sums. */
    static final int ADD_TREE = 3;

    // The indexes of an instruction's fields after its opcode.
    static final int LOCATION = 1;
    static final int ADDEND = 2;
    static final int BOUND = 3;
    static final int LOW_BITS = 4;
    static final int HIGH_BITS = 5;
    static final int INSTRUCTION_LENGTH = 6;

    private static final int VECTOR_SIZE = Species.BIT_SIZE / Byte.SIZE;

    private WordKernels() {}

    static void addFloat32(
            long block, int[] locations, LinearColumns columns, int from, int to, int maxWord, long sums) {
        IntVector maxWords = IntVector.broadcast(INTS, maxWord);
        for (int column = from; column != to; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, columns.weights[column]);
            FloatVector nullValue = FloatVector.broadcast(FLOATS, columns.nullValues[column]);
            long address = boundAddress(block + getColumnOffset(locations[column]));
            for (int offset = 0; offset < COLUMN_SIZE; offset += VECTOR_SIZE) {
                long sum = boundAddress(sums) + offset;
                IntVector words = IntVector.fromMemorySegment(INTS, ALL, address + offset, LITTLE_ENDIAN);
                words.reinterpretAsFloats()
                        .blend(nullValue, words.compare(GT, maxWords).cast(FLOATS))
                        .mul(weight)
                        .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                        .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
            }
        }
    }

    static void addIntegers(
            long block, int[] locations, LinearColumns columns, int from, int to, int maxWord, long sums) {
        int paddingBitCount = WordLayout.getPaddingBitCount(columns.terms[from].type.getByteWidth());
        IntVector maxWords = IntVector.broadcast(INTS, maxWord);
        for (int column = from; column != to; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, columns.weights[column]);
            FloatVector nullValue = FloatVector.broadcast(FLOATS, columns.nullValues[column]);
            long address = boundAddress(block + getColumnOffset(locations[column]));
            int shift = getShift(locations[column]);
            for (int offset = 0; offset < COLUMN_SIZE; offset += VECTOR_SIZE) {
                long sum = boundAddress(sums) + offset;
                IntVector words = IntVector.fromMemorySegment(INTS, ALL, address + offset, LITTLE_ENDIAN);
                ((FloatVector) words.lanewise(LSHL, shift)
                                .lanewise(ASHR, paddingBitCount)
                                .convert(I2F, 0))
                        .blend(nullValue, words.compare(GT, maxWords).cast(FLOATS))
                        .mul(weight)
                        .add(FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN))
                        .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
            }
        }
    }

    static void addFloat16(
            long block, int[] locations, LinearColumns columns, int from, int to, int maxWord, long sums) {
        IntVector maxWords = IntVector.broadcast(INTS, maxWord);
        for (int column = from; column != to; column++) {
            FloatVector weight = FloatVector.broadcast(FLOATS, columns.weights[column]);
            FloatVector nullValue = FloatVector.broadcast(FLOATS, columns.nullValues[column]);
            long address = boundAddress(block + getColumnOffset(locations[column]));
            int shift = getShift(locations[column]);
            for (int offset = 0; offset < COLUMN_SIZE; offset += VECTOR_SIZE) {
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

    /** Runs the first {@code length} ints of {@code program}. */
    static void addTrees(long block, int[] program, int length, long stack, long sums) {
        long top = stack - COLUMN_SIZE;
        for (int index = 0; index != length; index += INSTRUCTION_LENGTH) {
            IntVector high = IntVector.broadcast(INTS, program[index + HIGH_BITS]);
            int opcode = program[index];
            long column = boundAddress(block + getColumnOffset(program[index + LOCATION]));
            int shift = getShift(program[index + LOCATION]);
            IntVector addend = IntVector.broadcast(INTS, program[index + ADDEND]);
            IntVector bound = IntVector.broadcast(INTS, program[index + BOUND]);
            if (opcode == SELECT_LEAVES) {
                top += COLUMN_SIZE;
                IntVector low = IntVector.broadcast(INTS, program[index + LOW_BITS]);
                for (int offset = 0; offset < COLUMN_SIZE; offset += VECTOR_SIZE) {
                    long target = boundAddress(top) + offset;
                    IntVector words = IntVector.fromMemorySegment(INTS, ALL, column + offset, LITTLE_ENDIAN);
                    low.blend(high, words.lanewise(LSHL, shift).add(addend).compare(GT, bound))
                            .intoMemorySegment(ALL, target, LITTLE_ENDIAN);
                }
            } else if (opcode == SELECT_SUBTREES) {
                top -= COLUMN_SIZE;
                for (int offset = 0; offset < COLUMN_SIZE; offset += VECTOR_SIZE) {
                    long target = boundAddress(top) + offset;
                    IntVector words = IntVector.fromMemorySegment(INTS, ALL, column + offset, LITTLE_ENDIAN);
                    IntVector.fromMemorySegment(INTS, ALL, target, LITTLE_ENDIAN)
                            .blend(
                                    IntVector.fromMemorySegment(INTS, ALL, target + COLUMN_SIZE, LITTLE_ENDIAN),
                                    words.lanewise(LSHL, shift).add(addend).compare(GT, bound))
                            .intoMemorySegment(ALL, target, LITTLE_ENDIAN);
                }
            } else if (opcode == SELECT_SUBTREE_OR_LEAF) {
                for (int offset = 0; offset < COLUMN_SIZE; offset += VECTOR_SIZE) {
                    long target = boundAddress(top) + offset;
                    IntVector words = IntVector.fromMemorySegment(INTS, ALL, column + offset, LITTLE_ENDIAN);
                    IntVector.fromMemorySegment(INTS, ALL, target, LITTLE_ENDIAN)
                            .blend(high, words.lanewise(LSHL, shift).add(addend).compare(GT, bound))
                            .intoMemorySegment(ALL, target, LITTLE_ENDIAN);
                }
            } else {
                for (int offset = 0; offset < COLUMN_SIZE; offset += VECTOR_SIZE) {
                    long sum = boundAddress(sums) + offset;
                    FloatVector.fromMemorySegment(FLOATS, ALL, sum, LITTLE_ENDIAN)
                            .add(FloatVector.fromMemorySegment(FLOATS, ALL, boundAddress(top) + offset, LITTLE_ENDIAN))
                            .intoMemorySegment(ALL, sum, LITTLE_ENDIAN);
                }
                top -= COLUMN_SIZE;
            }
        }
    }
}
