package io.trimfan.core.feature;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableList;
import java.util.EnumSet;
import java.util.Locale;

/** The type of a scalar, or of each element of a vector or list. The elements of a string are its UTF-8 bytes. */
public enum ValueType {
    BOOL(1),
    INT8(1),
    INT32(4),
    INT64(8),
    FLOAT16(2),
    FLOAT32(4),
    FLOAT64(8),
    STRING(1);

    /** Every type but {@link #STRING}. */
    public static final ImmutableList<ValueType> NUMERIC_TYPES = ImmutableList.copyOf(EnumSet.range(BOOL, FLOAT64));

    private final int byteWidth;

    ValueType(int byteWidth) {
        this.byteWidth = byteWidth;
    }

    public int getByteWidth() {
        return byteWidth;
    }

    public boolean isFloatingPoint() {
        return this == FLOAT16 || this == FLOAT32 || this == FLOAT64;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
