package io.trimfan.model.vector;

import static io.trimfan.model.vector.Species.DOUBLES;
import static io.trimfan.model.vector.Species.FLOATS;
import static io.trimfan.model.vector.Species.INTS;
import static io.trimfan.model.vector.Species.INT_LANE_COUNT;
import static io.trimfan.model.vector.Species.LONGS;
import static io.trimfan.model.vector.Species.LONG_LANE_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/**
 * The vector loops over {@link RowSets}. They split a set, turn the sets of leaves into a 4-bit leaf code per row, and
 * add the value of each row's code with one permute per vector.
 *
 * <p>Bits never move between lanes, so codes and sums are not in row order; see {@link #getFloatSumIndex}. Every
 * {@code wordCount} is a multiple of the lane count.
 */
final class RowSetKernels {
    static final int CODE_SIZE = 4;

    private static final int CODES_PER_INT = Integer.SIZE / CODE_SIZE;
    private static final int CODES_PER_LONG = Long.SIZE / CODE_SIZE;
    private static final long LOWEST_CODE_BITS = 0x1111_1111_1111_1111L;

    private RowSetKernels() {}

    /** Implements {@link RowSets#splitSet}. It reads one more word of {@code matches} than a set has. */
    static int moveRows(long[] words, int set, int newSet, long[] matches, int firstBit) {
        long anyMatching = 0;
        long anyRemaining = 0;
        for (int word = 0; word < RowSets.WORD_COUNT; word += LONG_LANE_COUNT) {
            LongVector rows = LongVector.fromArray(LONGS, words, set + word);
            LongVector highBits = LongVector.fromArray(LONGS, matches, word + 1)
                    .lanewise(LSHL, 1)
                    .lanewise(LSHL, ~firstBit);
            LongVector matching = LongVector.fromArray(LONGS, matches, word)
                    .lanewise(LSHR, firstBit)
                    .or(highBits)
                    .and(rows);
            matching.intoArray(words, newSet + word);
            rows.sub(matching).intoArray(words, set + word);
            anyMatching |= matching.reinterpretAsInts().compare(NE, 0).toLong();
            anyRemaining |= matching.reinterpretAsInts()
                    .compare(NE, rows.reinterpretAsInts())
                    .toLong();
        }
        return (int) ((-anyMatching >>> 63) * 2 + (-anyRemaining >>> 63));
    }

    /**
     * Gives the code {@code c}, from 1 to {@code leafCount}, to the rows of the bitset that starts at {@code
     * rowSets[rowSetByCode[c]]}, and 0 to all other rows. The bitsets must be disjoint.
     */
    static void encodeLeaves(long[] rowSets, int[] rowSetByCode, int leafCount, long[] codes, int wordCount) {
        LongVector lowestBits = LongVector.broadcast(LONGS, LOWEST_CODE_BITS);
        for (int word = 0; word < wordCount; word += LONG_LANE_COUNT) {
            // Plane p is the bitset of the rows whose code has bit p.
            LongVector plane0 = LongVector.zero(LONGS);
            LongVector plane1 = plane0;
            LongVector plane2 = plane0;
            LongVector plane3 = plane0;
            for (int code = 1; code <= leafCount; code++) {
                LongVector rows = LongVector.fromArray(LONGS, rowSets, rowSetByCode[code] + word);
                plane0 = rows.and(-(code & 1)).or(plane0);
                plane1 = rows.and(-((code >> 1) & 1)).or(plane1);
                plane2 = rows.and(-((code >> 2) & 1)).or(plane2);
                plane3 = rows.and(-(code >> 3)).or(plane3);
            }
            for (int shift = 0; shift < CODE_SIZE; shift++) {
                plane0.lanewise(LSHR, shift)
                        .and(lowestBits)
                        .or(plane1.lanewise(LSHR, shift).and(lowestBits).lanewise(LSHL, 1))
                        .or(plane2.lanewise(LSHR, shift).and(lowestBits).lanewise(LSHL, 2))
                        .or(plane3.lanewise(LSHR, shift).and(lowestBits).lanewise(LSHL, 3))
                        .intoArray(codes, word * CODE_SIZE + shift * LONG_LANE_COUNT);
            }
        }
    }

    /** Adds the float32 whose bits are {@code valueByCode[code]} to each row's sum. */
    static void addFloats(long[] codes, int[] valueByCode, float[] sums, int wordCount) {
        IntVector values = IntVector.fromArray(INTS, valueByCode, 0);
        for (int word = 0; word < wordCount * CODE_SIZE; word += LONG_LANE_COUNT) {
            IntVector packedCodes = LongVector.fromArray(LONGS, codes, word).reinterpretAsInts();
            for (int position = 0; position < CODES_PER_INT; position++) {
                // selectFrom wraps its indexes, which discards the higher codes.
                FloatVector addends = packedCodes
                        .lanewise(LSHR, position * CODE_SIZE)
                        .selectFrom(values)
                        .reinterpretAsFloats();
                int index = word * CODES_PER_LONG + position * INT_LANE_COUNT;
                FloatVector.fromArray(FLOATS, sums, index).add(addends).intoArray(sums, index);
            }
        }
    }

    /** Adds the float64 whose bits are {@code valueByCode[code]} to each row's sum. */
    static void addDoubles(long[] codes, long[] valueByCode, double[] sums, int wordCount) {
        LongVector values = LongVector.fromArray(LONGS, valueByCode, 0);
        for (int word = 0; word < wordCount * CODE_SIZE; word += LONG_LANE_COUNT) {
            LongVector packedCodes = LongVector.fromArray(LONGS, codes, word);
            for (int position = 0; position < CODES_PER_LONG; position++) {
                LongVector laneCodes = packedCodes.lanewise(LSHR, (long) position * CODE_SIZE);
                // With two lanes the codes are 0 and 1.
                LongVector addendBits = Species.HAS_LONG_LANE_OPERATIONS
                        ? laneCodes.selectFrom(values)
                        : laneCodes
                                .and(1)
                                .neg()
                                .and(valueByCode[1] - valueByCode[0])
                                .add(valueByCode[0]);
                int index = word * CODES_PER_LONG + position * LONG_LANE_COUNT;
                DoubleVector.fromArray(DOUBLES, sums, index)
                        .add(addendBits.reinterpretAsDoubles())
                        .intoArray(sums, index);
            }
        }
    }

    /** Returns the index at which {@link #addFloats} keeps the sum of {@code row}. */
    static int getFloatSumIndex(int row) {
        return getSumIndex(row, Integer.SIZE, INT_LANE_COUNT);
    }

    /** Returns the index at which {@link #addDoubles} keeps the sum of {@code row}. */
    static int getDoubleSumIndex(int row) {
        return getSumIndex(row, Long.SIZE, LONG_LANE_COUNT);
    }

    private static int getSumIndex(int row, int laneSize, int laneCount) {
        int lane = row / laneSize % laneCount;
        int shift = row % CODE_SIZE;
        int position = row % laneSize / CODE_SIZE;
        return (row & -Species.BIT_SIZE) + (shift * (laneSize / CODE_SIZE) + position) * laneCount + lane;
    }
}
