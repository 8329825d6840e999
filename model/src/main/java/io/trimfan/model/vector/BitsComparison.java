package io.trimfan.model.vector;

import io.trimfan.core.feature.ValueType;
import io.trimfan.model.tree.TreeNode;

/**
 * A numeric split as an integer comparison {@code bits > bound} of an element's stored bits. A column is then compared
 * at its stored width, without conversion: 64 int8 or 32 float16 values per AVX-512 instruction.
 *
 * <p>The bound comes from a binary search over the split's own predicate, so it includes whatever rounding the
 * reference scorer applies to that type.
 *
 * @param flipsSign whether the sign bit is inverted before the comparison, which is always signed
 * @param matchGoesLeft whether elements that satisfy the comparison go left, rather than right
 */
record BitsComparison(long bound, boolean flipsSign, boolean matchGoesLeft) {
    /** Requires {@link InputColumn#isMonotonic}. */
    static BitsComparison of(InputColumn input, TreeNode.NumericSplit split) {
        // Keys number the values in ascending order. The key of a negative float is the complement of its magnitude.
        ValueType type = input.type();
        long maxKey = getMaxKey(type);
        long low = ~maxKey;
        if (!split.goesLeft(input.decodeBits(toBits(type, low)))) {
            return new BitsComparison(maxKey, false, true);
        }
        long high = maxKey;
        while (low < high) {
            long middle = high - ((high - low) >>> 1);
            if (split.goesLeft(input.decodeBits(toBits(type, middle)))) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        // Now low is the largest key that goes left. If it is a negative float, then exactly the negative floats of at
        // least its magnitude go left.
        return type.isFloatingPoint() && low < 0
                ? new BitsComparison(~low - 1, true, true)
                : new BitsComparison(low, false, false);
    }

    /** Returns the sign bit of an element of {@code byteWidth} bytes, sign-extended. */
    static long getSignMask(int byteWidth) {
        return -1L << (byteWidth * Byte.SIZE - 1);
    }

    private static long toBits(ValueType type, long key) {
        return type.isFloatingPoint() && key < 0 ? ~key | getSignMask(type.getByteWidth()) : key;
    }

    private static long getMaxKey(ValueType type) {
        return switch (type) {
            case BOOL, INT8, INT32, INT64 -> ~getSignMask(type.getByteWidth());
            case FLOAT16 -> Float.floatToFloat16(Float.POSITIVE_INFINITY) - 1;
            case FLOAT32 -> Float.floatToRawIntBits(Float.MAX_VALUE);
            case FLOAT64 -> Double.doubleToRawLongBits(Double.MAX_VALUE);
            case STRING -> throw new IllegalArgumentException("type=string has no numeric order");
        };
    }
}
