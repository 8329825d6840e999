package io.trimfan.model.tree;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.math.IntMath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts a non-null feature element to the number that tree nodes read, where NaN means missing. Nearly every input
 * is {@link Numeric#IDENTITY}, which only rounds; a scorer can handle all other numbers through these two methods.
 */
public sealed interface InputEncoding {
    /** LightGBM treats any value of at most this magnitude as zero. */
    double ZERO_THRESHOLD = 1e-35f;

    /** Encodes an element of a floating-point feature. */
    double encodeDouble(double value, Precision precision);

    /** Encodes an element of an integer or boolean feature. */
    double encodeLong(long value, Precision precision);

    /** Rounds to the ensemble's precision. The constants differ for magnitudes up to {@link #ZERO_THRESHOLD}. */
    enum Numeric implements InputEncoding {
        IDENTITY,
        FLUSH_TO_ZERO,
        ZERO_AS_MISSING,
        /** XGBoost's rule, which has no threshold: only a value that rounds to zero is missing. */
        EXACT_ZERO_AS_MISSING;

        @Override
        public double encodeDouble(double value, Precision precision) {
            if (this == IDENTITY || Math.abs(value) > ZERO_THRESHOLD) {
                return precision.roundDouble(value);
            }
            if (this == EXACT_ZERO_AS_MISSING && precision.roundDouble(value) != 0) {
                return precision.roundDouble(value);
            }
            return this == FLUSH_TO_ZERO ? 0 : Double.NaN;
        }

        @Override
        public double encodeLong(long value, Precision precision) {
            return encodeDouble(precision.roundLong(value), precision);
        }
    }

    /**
     * Replaces an integer category with the code that it had in training. Any other value is missing. A map would box each
     * value, and a leaf's warm-up waits until scoring allocates nothing.
     */
    final class CategoryCodes implements InputEncoding {
        private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

        // A hash table with linear probing. An empty slot has the code NaN.
        private final long[] categories;
        private final double[] codes;

        public CategoryCodes(ImmutableMap<Long, Integer> codeByCategory) {
            categories = new long[IntMath.ceilingPowerOfTwo(2 * codeByCategory.size() + 1)];
            codes = new double[categories.length];
            Arrays.fill(codes, Double.NaN);
            // Sorted, so that equal maps give equal arrays.
            ImmutableSortedMap.copyOf(codeByCategory).forEach((category, code) -> {
                int slot = findSlot(category);
                categories[slot] = category;
                codes[slot] = code;
            });
        }

        @Override
        public double encodeDouble(double value, Precision precision) {
            return value == Math.rint(value) ? encodeLong((long) value, precision) : Double.NaN;
        }

        @Override
        public double encodeLong(long value, Precision precision) {
            return codes[findSlot(value)];
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof CategoryCodes that
                    && Arrays.equals(categories, that.categories)
                    && Arrays.equals(codes, that.codes);
        }

        @Override
        public int hashCode() {
            return 31 * Arrays.hashCode(categories) + Arrays.hashCode(codes);
        }

        private int findSlot(long category) {
            int mask = categories.length - 1;
            int slot = (int) ((category * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask)) & mask;
            while (categories[slot] != category && !Double.isNaN(codes[slot])) {
                slot = (slot + 1) & mask;
            }
            return slot;
        }
    }

    /**
     * Replaces a string category with the code that it had in this model's training. Any other string is missing, as is
     * any number. Every input of a string feature has this encoding.
     */
    record StringCodes(ImmutableMap<String, Integer> codeByCategory) implements InputEncoding {
        public double encodeString(String value) {
            Integer code = codeByCategory.get(value);
            return code == null ? Double.NaN : code;
        }

        @Override
        public double encodeDouble(double value, Precision precision) {
            return Double.NaN;
        }

        @Override
        public double encodeLong(long value, Precision precision) {
            return Double.NaN;
        }
    }
}
