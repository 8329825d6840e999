package io.trimfan.model.network.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.model.network.FloatMath.HALF_BITS;
import static io.trimfan.model.network.FloatMath.LN2_HIGH;
import static io.trimfan.model.network.FloatMath.LN2_LOW;
import static io.trimfan.model.network.FloatMath.LOG2_E;
import static io.trimfan.model.network.FloatMath.MANTISSA_BITS;
import static io.trimfan.model.network.FloatMath.MAX_EXP_ARGUMENT;
import static io.trimfan.model.network.FloatMath.MIN_EXP_ARGUMENT;
import static io.trimfan.model.network.FloatMath.ROUNDING_OFFSET;
import static io.trimfan.model.network.FloatMath.SQRT_HALF_BITS;
import static io.trimfan.model.network.vector.Workspace.FLOATS;
import static io.trimfan.model.network.vector.Workspace.FLOAT_SLOT_SIZE;
import static io.trimfan.model.network.vector.Workspace.VECTOR_SIZE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector forms of {@link Operation}. {@code code} has four offsets from {@code base} per instruction: the result and three
 * operands. Instructions run in order, and a result may replace an operand.
 */
final class ElementKernels {
    static final int INSTRUCTION_LENGTH = 4;

    /** C2 does not narrow two int64 lanes on every processor. */
    static final boolean COMPARES_INTEGERS = VECTOR_SIZE > 2 * Long.BYTES;

    private static final VectorSpecies<Long> LONGS = FLOATS.withLanes(long.class);
    private static final VectorSpecies<Integer> HALF_INTS =
            VectorSpecies.of(int.class, VectorShape.forBitSize(FLOATS.vectorBitSize() / 2));
    private static final int ROUNDING_OFFSET_BITS = Float.floatToRawIntBits(ROUNDING_OFFSET);

    private ElementKernels() {}

    static void applyArithmetic(Operation operation, long base, int[] code) {
        for (int index = 0; index < code.length; index += INSTRUCTION_LENGTH) {
            long resultSlot = boundAddress(base + code[index]);
            long slotA = boundAddress(base + code[index + 1]);
            long slotB = boundAddress(base + code[index + 2]);
            for (int offset = 0; offset < FLOAT_SLOT_SIZE; offset += VECTOR_SIZE) {
                long result = resultSlot + offset;
                FloatVector a = FloatVector.fromMemorySegment(FLOATS, ALL, slotA + offset, LITTLE_ENDIAN);
                FloatVector b = FloatVector.fromMemorySegment(FLOATS, ALL, slotB + offset, LITTLE_ENDIAN);
                // Each case stores its own vector, because C2 may allocate one that several branches assign.
                switch (operation) {
                    case ADD -> a.add(b).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case SUBTRACT -> a.sub(b).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case MULTIPLY -> a.mul(b).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case DIVIDE -> a.div(b).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case MAX -> a.max(b).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case MIN -> a.min(b).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case ABS -> a.abs().intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case SQRT -> a.sqrt().intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    default -> throw new IllegalArgumentException("operation=" + operation + " has another kernel");
                }
            }
        }
    }

    static void applyConditional(Operation operation, long base, int[] code) {
        FloatVector zero = FloatVector.broadcast(FLOATS, 0f);
        for (int index = 0; index < code.length; index += INSTRUCTION_LENGTH) {
            long resultSlot = boundAddress(base + code[index]);
            long slotA = boundAddress(base + code[index + 1]);
            long slotB = boundAddress(base + code[index + 2]);
            long slotC = boundAddress(base + code[index + 3]);
            for (int offset = 0; offset < FLOAT_SLOT_SIZE; offset += VECTOR_SIZE) {
                long result = resultSlot + offset;
                FloatVector a = FloatVector.fromMemorySegment(FLOATS, ALL, slotA + offset, LITTLE_ENDIAN);
                FloatVector b = FloatVector.fromMemorySegment(FLOATS, ALL, slotB + offset, LITTLE_ENDIAN);
                FloatVector c = FloatVector.fromMemorySegment(FLOATS, ALL, slotC + offset, LITTLE_ENDIAN);
                switch (operation) {
                    case MULTIPLY_ADD -> a.fma(b, c).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case RELU -> a.blend(zero, a.lt(zero)).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case LESS -> zero.blend(1f, a.lt(b)).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case EQUAL -> zero.blend(1f, a.eq(b)).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    case SELECT -> b.blend(c, a.eq(zero)).intoMemorySegment(ALL, result, LITTLE_ENDIAN);
                    default -> throw new IllegalArgumentException("operation=" + operation + " has another kernel");
                }
            }
        }
    }

    /** Equals {@code FloatMath.computeExp}. */
    static void applyExp(long base, int[] code) {
        for (int index = 0; index < code.length; index += INSTRUCTION_LENGTH) {
            long resultSlot = boundAddress(base + code[index]);
            long slotA = boundAddress(base + code[index + 1]);
            for (int offset = 0; offset < FLOAT_SLOT_SIZE; offset += VECTOR_SIZE) {
                FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, slotA + offset, LITTLE_ENDIAN);
                FloatVector shifted = x.fma(LOG2_E, ROUNDING_OFFSET);
                FloatVector n = shifted.sub(ROUNDING_OFFSET);
                FloatVector r = n.fma(x.broadcast(-LN2_LOW), n.fma(x.broadcast(-LN2_HIGH), x));
                r.fma(2f / 5040, 2f / 720)
                        .fma(r, x.broadcast(2f / 120))
                        .fma(r, x.broadcast(2f / 24))
                        .fma(r, x.broadcast(2f / 6))
                        .fma(r, x.broadcast(1f))
                        .fma(r, x.broadcast(2f))
                        .fma(r, x.broadcast(2f))
                        .mul(shifted.reinterpretAsInts()
                                .lanewise(LSHL, MANTISSA_BITS)
                                .add(HALF_BITS)
                                .reinterpretAsFloats())
                        .blend(0f, x.lt(MIN_EXP_ARGUMENT))
                        .blend(Float.POSITIVE_INFINITY, x.compare(GT, MAX_EXP_ARGUMENT))
                        .intoMemorySegment(ALL, resultSlot + offset, LITTLE_ENDIAN);
            }
        }
    }

    /** Equals {@code FloatMath.computeLog}. */
    static void applyLog(long base, int[] code) {
        for (int index = 0; index < code.length; index += INSTRUCTION_LENGTH) {
            long resultSlot = boundAddress(base + code[index]);
            long slotA = boundAddress(base + code[index + 1]);
            for (int offset = 0; offset < FLOAT_SLOT_SIZE; offset += VECTOR_SIZE) {
                FloatVector x = FloatVector.fromMemorySegment(FLOATS, ALL, slotA + offset, LITTLE_ENDIAN);
                VectorMask<Float> isSubnormal = x.lt(Float.MIN_NORMAL);
                IntVector bits = x.blend(x.mul(1 << MANTISSA_BITS), isSubnormal).reinterpretAsInts();
                IntVector exponent = bits.sub(SQRT_HALF_BITS).lanewise(ASHR, MANTISSA_BITS);
                FloatVector m = bits.sub(exponent.lanewise(LSHL, MANTISSA_BITS)).reinterpretAsFloats();
                FloatVector n = exponent.add(ROUNDING_OFFSET_BITS)
                        .reinterpretAsFloats()
                        .sub(x.broadcast(ROUNDING_OFFSET).blend(ROUNDING_OFFSET + MANTISSA_BITS, isSubnormal));
                FloatVector s = m.sub(1f).div(m.add(1f));
                FloatVector square = s.mul(s);
                FloatVector series = square.fma(2f / 9, 2f / 7)
                        .fma(square, x.broadcast(2f / 5))
                        .fma(square, x.broadcast(2f / 3))
                        .fma(square, x.broadcast(2f));
                x.blend(n.fma(x.broadcast(LN2_HIGH), s.mul(series)), x.lt(Float.POSITIVE_INFINITY))
                        .blend(Float.NaN, x.lt(0f))
                        .blend(Float.NEGATIVE_INFINITY, x.eq(0f))
                        .intoMemorySegment(ALL, resultSlot + offset, LITTLE_ENDIAN);
            }
        }
    }

    /** Equals {@link Operation#INTEGER_EQUAL}. Requires {@link #COMPARES_INTEGERS}. */
    static void compareIntegers(long base, int[] code) {
        for (int index = 0; index < code.length; index += INSTRUCTION_LENGTH) {
            long resultSlot = boundAddress(base + code[index]);
            long slotA = boundAddress(base + code[index + 1]);
            long slotB = boundAddress(base + code[index + 2]);
            for (int offset = 0; offset < FLOAT_SLOT_SIZE; offset += VECTOR_SIZE / 2) {
                LongVector difference = LongVector.fromMemorySegment(LONGS, ALL, slotA + 2L * offset, LITTLE_ENDIAN)
                        .lanewise(XOR, LongVector.fromMemorySegment(LONGS, ALL, slotB + 2L * offset, LITTLE_ENDIAN));
                // Only 0 has no sign bit both as it is and negated.
                IntVector isUnequal = (IntVector) difference
                        .or(difference.neg())
                        .lanewise(LSHR, Long.SIZE - 1)
                        .convertShape(L2I, HALF_INTS, 0);
                isUnequal.sub(1).and(Operands.ONE).intoMemorySegment(ALL, resultSlot + offset, LITTLE_ENDIAN);
            }
        }
    }

    /** Copies the bytes of a float slot from each {@code addresses[firstColumn + i] + rowOffset} to {@code slots[i]}. */
    static void copyColumns(long[] addresses, int firstColumn, long rowOffset, long base, int[] slots) {
        for (int index = 0; index < slots.length; index++) {
            long source = boundAddress(addresses[firstColumn + index] + rowOffset);
            long target = boundAddress(base + slots[index]);
            for (int offset = 0; offset < FLOAT_SLOT_SIZE; offset += VECTOR_SIZE) {
                FloatVector.fromMemorySegment(FLOATS, ALL, source + offset, LITTLE_ENDIAN)
                        .intoMemorySegment(ALL, target + offset, LITTLE_ENDIAN);
            }
        }
    }
}
