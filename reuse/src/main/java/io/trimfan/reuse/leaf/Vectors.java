package io.trimfan.reuse.leaf;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector species of this package's kernels. C2 emits vector instructions only for species that are constants. */
final class Vectors {
    static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.vectorBitSize() > 512 ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;
    static final int LANE_COUNT = INTS.length();
    static final int SIZE = INTS.vectorByteSize();

    /** The smallest species that widens to one full vector of ints. */
    static final VectorSpecies<Short> NARROW_SHORTS =
            VectorSpecies.of(short.class, VectorShape.forBitSize(LANE_COUNT * Short.SIZE));

    /** Kernels cast segments to this constant, so that C2 knows their class without a type profile. */
    static final Class<? extends MemorySegment> NATIVE_SEGMENT = RowMemory.ALL.getClass();

    private Vectors() {}

    /** Copies whole vectors from a row, at least one, which is faster than a call for a few bytes. */
    static void copyWithSurplus(long address, MemorySegment target, long offset, int size) {
        MemorySegment nativeTarget = NATIVE_SEGMENT.cast(target);
        long index = 0;
        do {
            IntVector.fromMemorySegment(INTS, RowMemory.ALL, address + index, LITTLE_ENDIAN)
                    .intoMemorySegment(nativeTarget, offset + index, LITTLE_ENDIAN);
            index += SIZE;
        } while (index < size);
    }
}
