package io.trimfan.model.vector;

import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The vector species of all kernels. C2 emits vector instructions only for species that are constants. */
final class Species {
    /** The largest vector whose mask of byte lanes fits in a long. */
    static final int MAX_BIT_SIZE = 512;

    static final int BIT_SIZE = Math.min(VectorShape.preferredShape().vectorBitSize(), MAX_BIT_SIZE);

    static final VectorSpecies<Byte> BYTES = of(byte.class, BIT_SIZE);
    static final VectorSpecies<Short> SHORTS = of(short.class, BIT_SIZE);
    static final VectorSpecies<Integer> INTS = of(int.class, BIT_SIZE);
    static final VectorSpecies<Long> LONGS = of(long.class, BIT_SIZE);
    static final VectorSpecies<Float> FLOATS = of(float.class, BIT_SIZE);
    static final VectorSpecies<Double> DOUBLES = of(double.class, BIT_SIZE);

    static final int INT_LANE_COUNT = BIT_SIZE / Integer.SIZE;
    static final int LONG_LANE_COUNT = BIT_SIZE / Long.SIZE;

    /** False for 128-bit vectors, where C2 does not compile the masks and permutes of two long lanes on every CPU. */
    static final boolean HAS_LONG_LANE_OPERATIONS = LONG_LANE_COUNT > 2;

    // The smallest species that widen to one full vector of ints.
    static final VectorSpecies<Byte> NARROW_BYTES = of(byte.class, Math.max(INT_LANE_COUNT * Byte.SIZE, 64));
    static final VectorSpecies<Short> NARROW_SHORTS = of(short.class, Math.max(INT_LANE_COUNT * Short.SIZE, 64));

    private Species() {}

    private static <E> VectorSpecies<E> of(Class<E> elementType, int bitSize) {
        return VectorSpecies.of(elementType, VectorShape.forBitSize(bitSize));
    }
}
