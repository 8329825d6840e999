package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.feature.ValueType;

/** Reads single elements of a tile. */
final class Elements {
    private Elements() {}

    /** Returns an element rounded once to the nearest float. */
    static float readFloat(long address, ValueType type) {
        long bits = NativeMemory.getElement(address, type.getByteWidth());
        return switch (type) {
            case BOOL, INT8, INT32, INT64 -> (float) bits;
            case FLOAT16 -> Float.float16ToFloat((short) bits);
            case FLOAT32 -> Float.intBitsToFloat((int) bits);
            case FLOAT64 -> (float) Double.longBitsToDouble(bits);
            case STRING -> throw new IllegalArgumentException("type=string has no numeric value");
        };
    }
}
