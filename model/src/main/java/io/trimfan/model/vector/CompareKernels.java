package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.boundAddress;
import static io.trimfan.model.vector.Species.BYTES;
import static io.trimfan.model.vector.Species.INTS;
import static io.trimfan.model.vector.Species.LONGS;
import static io.trimfan.model.vector.Species.SHORTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;

/**
 * The vector loops of {@link BitsComparison}, one per element width. Each reads {@code 64 * wordCount} elements at
 * {@code address}, and sets bit {@code i} of {@code matches} to {@code (element[i] ^ flip) > bound}.
 *
 * <p>One loop over a species parameter would be shorter, but C2 would then allocate every vector on the heap.
 */
final class CompareKernels {
    private CompareKernels() {}

    static void compareBytes(long address, long flip, long bound, long[] matches, int wordCount) {
        ByteVector flips = ByteVector.broadcast(BYTES, (byte) flip);
        ByteVector bounds = ByteVector.broadcast(BYTES, (byte) bound);
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int bit = 0; bit < Long.SIZE; bit += BYTES.length()) {
                long vectorAddress =
                        boundAddress(address + (long) word * Long.SIZE * Byte.BYTES) + (long) bit * Byte.BYTES;
                ByteVector elements = ByteVector.fromMemorySegment(BYTES, ALL, vectorAddress, LITTLE_ENDIAN);
                bits |= elements.lanewise(XOR, flips).compare(GT, bounds).toLong() << bit;
            }
            matches[word] = bits;
        }
    }

    static void compareShorts(long address, long flip, long bound, long[] matches, int wordCount) {
        ShortVector flips = ShortVector.broadcast(SHORTS, (short) flip);
        ShortVector bounds = ShortVector.broadcast(SHORTS, (short) bound);
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int bit = 0; bit < Long.SIZE; bit += SHORTS.length()) {
                long vectorAddress =
                        boundAddress(address + (long) word * Long.SIZE * Short.BYTES) + (long) bit * Short.BYTES;
                ShortVector elements = ShortVector.fromMemorySegment(SHORTS, ALL, vectorAddress, LITTLE_ENDIAN);
                bits |= elements.lanewise(XOR, flips).compare(GT, bounds).toLong() << bit;
            }
            matches[word] = bits;
        }
    }

    static void compareInts(long address, long flip, long bound, long[] matches, int wordCount) {
        IntVector flips = IntVector.broadcast(INTS, (int) flip);
        IntVector bounds = IntVector.broadcast(INTS, (int) bound);
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int bit = 0; bit < Long.SIZE; bit += INTS.length()) {
                long vectorAddress =
                        boundAddress(address + (long) word * Long.SIZE * Integer.BYTES) + (long) bit * Integer.BYTES;
                IntVector elements = IntVector.fromMemorySegment(INTS, ALL, vectorAddress, LITTLE_ENDIAN);
                bits |= elements.lanewise(XOR, flips).compare(GT, bounds).toLong() << bit;
            }
            matches[word] = bits;
        }
    }

    static void compareLongs(long address, long flip, long bound, long[] matches, int wordCount) {
        LongVector flips = LongVector.broadcast(LONGS, flip);
        LongVector bounds = LongVector.broadcast(LONGS, bound);
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int bit = 0; bit < Long.SIZE; bit += LONGS.length()) {
                long vectorAddress =
                        boundAddress(address + (long) word * Long.SIZE * Long.BYTES) + (long) bit * Long.BYTES;
                LongVector elements = LongVector.fromMemorySegment(LONGS, ALL, vectorAddress, LITTLE_ENDIAN)
                        .lanewise(XOR, flips);
                long laneBits = Species.HAS_LONG_LANE_OPERATIONS
                        ? elements.compare(GT, bounds).toLong()
                        : Bitsets.compareGreater(elements.lane(0), bound)
                                | (Bitsets.compareGreater(elements.lane(1), bound) << 1);
                bits |= laneBits << bit;
            }
            matches[word] = bits;
        }
    }
}
