package io.trimfan.model.vector;

import static io.trimfan.model.vector.BitmapIndex.BITSET_SIZE;
import static io.trimfan.model.vector.Species.INTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** The vector loops of {@link IndexTreeScorer}. A bitset is one cache line, and one AVX-512 vector. */
final class IndexKernels {
    private static final int VECTOR_SIZE = Species.BIT_SIZE / Byte.SIZE;
    private static final int INTS_PER_BITSET = BITSET_SIZE / Integer.BYTES;

    private IndexKernels() {}

    /** Each move is four byte offsets: a high and a low bitset of the index, and a source and a target row set. */
    static void applyMoves(int[] moves, MemorySegment indexSegment, MemorySegment rowSetSegment) {
        MemorySegment index = NativeSegments.TYPE.cast(indexSegment);
        MemorySegment rowSets = NativeSegments.TYPE.cast(rowSetSegment);
        for (int move = 0; move < moves.length; move += 4) {
            long high = moves[move];
            long low = moves[move + 1];
            long source = moves[move + 2];
            long target = moves[move + 3];
            for (int part = 0; part < BITSET_SIZE; part += VECTOR_SIZE) {
                IntVector sourceRows = IntVector.fromMemorySegment(INTS, rowSets, source + part, LITTLE_ENDIAN);
                IntVector targetRows = IntVector.fromMemorySegment(INTS, rowSets, target + part, LITTLE_ENDIAN);
                IntVector movedRows = IntVector.fromMemorySegment(INTS, index, high + part, LITTLE_ENDIAN)
                        .and(IntVector.fromMemorySegment(INTS, index, low + part, LITTLE_ENDIAN))
                        .or(IntVector.fromMemorySegment(INTS, index, high + BITSET_SIZE + part, LITTLE_ENDIAN))
                        .and(sourceRows);
                sourceRows.sub(movedRows).intoMemorySegment(rowSets, source + part, LITTLE_ENDIAN);
                targetRows.or(movedRows).intoMemorySegment(rowSets, target + part, LITTLE_ENDIAN);
            }
        }
    }

    /**
     * Writes bitset {@code plane} of {@code planeSegment}: the rows whose set's index has that bit. It empties those sets into
     * the sets without the bit, so it must be called for each plane from the highest to 0.
     */
    static void foldSets(MemorySegment rowSetSegment, int setCount, MemorySegment planeSegment, int plane) {
        MemorySegment rowSets = NativeSegments.TYPE.cast(rowSetSegment);
        MemorySegment planes = NativeSegments.TYPE.cast(planeSegment);
        int firstSet = 1 << plane;
        int foldedCount = Math.min(firstSet, setCount - firstSet);
        for (int part = 0; part < BITSET_SIZE; part += VECTOR_SIZE) {
            IntVector planeRows = IntVector.zero(INTS);
            for (int set = 0; set < foldedCount; set++) {
                long target = (long) set * BITSET_SIZE + part;
                long source = target + (long) firstSet * BITSET_SIZE;
                IntVector rows = IntVector.fromMemorySegment(INTS, rowSets, source, LITTLE_ENDIAN);
                IntVector.fromMemorySegment(INTS, rowSets, target, LITTLE_ENDIAN)
                        .or(rows)
                        .intoMemorySegment(rowSets, target, LITTLE_ENDIAN);
                IntVector.zero(INTS).intoMemorySegment(rowSets, source, LITTLE_ENDIAN);
                planeRows = rows.or(planeRows);
            }
            planeRows.intoMemorySegment(planes, (long) plane * BITSET_SIZE + part, LITTLE_ENDIAN);
        }
    }

    /** Transposes {@code planeSegment} into the index of each row's set, which is stored at {@link #getPosition}. */
    static void transposePlanes(MemorySegment planeSegment, int planeCount, int[] setByPosition) {
        MemorySegment planes = NativeSegments.TYPE.cast(planeSegment);
        for (int part = 0; part < BITSET_SIZE; part += VECTOR_SIZE) {
            for (int bit = 0; bit < Integer.SIZE; bit++) {
                IntVector sets = IntVector.zero(INTS);
                for (int plane = 0; plane < planeCount; plane++) {
                    IntVector rows =
                            IntVector.fromMemorySegment(INTS, planes, (long) plane * BITSET_SIZE + part, LITTLE_ENDIAN);
                    sets = rows.lanewise(VectorOperators.LSHR, bit)
                            .and(1)
                            .lanewise(VectorOperators.LSHL, plane)
                            .or(sets);
                }
                sets.intoArray(setByPosition, bit * INTS_PER_BITSET + part / Integer.BYTES);
            }
        }
    }

    static int getPosition(int row) {
        return row % Integer.SIZE * INTS_PER_BITSET + row / Integer.SIZE;
    }
}
