package io.trimfan.model.vector;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.feature.ValueType;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Accesses single elements of a payload or of scratch memory. */
final class Elements {
    static final ValueLayout.OfByte BYTE = ValueLayout.JAVA_BYTE;
    static final ValueLayout.OfShort SHORT = ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    static final ValueLayout.OfFloat FLOAT = ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private Elements() {}

    /** Returns the stored bits of an element, sign-extended. */
    static long readBits(MemorySegment segment, long offset, int byteWidth) {
        return switch (byteWidth) {
            case Byte.BYTES -> segment.get(BYTE, offset);
            case Short.BYTES -> segment.get(SHORT, offset);
            case Integer.BYTES -> segment.get(INT, offset);
            default -> segment.get(LONG, offset);
        };
    }

    /** Returns an element rounded once to the nearest float. */
    static float readFloat(MemorySegment segment, long offset, ValueType type) {
        long bits = readBits(segment, offset, type.getByteWidth());
        return switch (type) {
            case BOOL, INT8, INT32, INT64 -> (float) bits;
            case FLOAT16 -> Float.float16ToFloat((short) bits);
            case FLOAT32 -> Float.intBitsToFloat((int) bits);
            case FLOAT64 -> (float) Double.longBitsToDouble(bits);
            case STRING -> throw new IllegalArgumentException("type=string has no numeric value");
        };
    }
}
