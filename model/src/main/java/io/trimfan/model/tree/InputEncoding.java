package io.trimfan.model.tree;

import com.google.common.collect.ImmutableMap;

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

    /** Replaces an integer category with the code that it had in training. Any other value is missing. */
    record CategoryCodes(ImmutableMap<Long, Integer> codeByCategory) implements InputEncoding {
        @Override
        public double encodeDouble(double value, Precision precision) {
            return value == Math.rint(value) ? encodeLong((long) value, precision) : Double.NaN;
        }

        @Override
        public double encodeLong(long value, Precision precision) {
            Integer code = codeByCategory.get(value);
            return code == null ? Double.NaN : code;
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
