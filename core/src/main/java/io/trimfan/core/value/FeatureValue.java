package io.trimfan.core.value;

import static com.google.common.base.Preconditions.checkState;
import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable value of a feature: null, or a sequence of typed elements (one for a scalar). It serves the paths on
 * which an object per value is affordable. An entity's values are a {@code Map<String, FeatureValue>} by feature name,
 * in which a missing key is an absent value.
 */
public final class FeatureValue {
    public static final FeatureValue NULL = new FeatureValue(null, new byte[0]);

    private final @Nullable ValueType type;
    private final byte[] bytes;

    private FeatureValue(@Nullable ValueType type, byte[] bytes) {
        this.type = type;
        this.bytes = bytes;
    }

    public static FeatureValue ofLongs(Feature feature, long... values) {
        return ofEncoded(feature, values.length, index -> ElementCodec.encodeLong(feature, values[index]));
    }

    /** A NaN for a nullable scalar gives {@link #NULL}. */
    public static FeatureValue ofDoubles(Feature feature, double... values) {
        if (values.length == 1 && ElementCodec.isNull(feature, values[0])) {
            return NULL;
        }
        return ofEncoded(feature, values.length, index -> ElementCodec.encodeDouble(feature, values[index]));
    }

    /** Keeps {@code text} exactly: no trimming, case folding or Unicode normalization, and no text means null. */
    public static FeatureValue ofString(Feature feature, String text) {
        if (!feature.isString()) {
            throw invalidArgument(
                    "feature '%s' has the string '%.100s', expected type %s", feature.name(), text, feature.type());
        }
        try {
            ElementCodec.checkLength(feature, Utf8.encodedLength(text));
        } catch (IllegalArgumentException e) {
            throw invalidArgument("feature '%s' has a string that is not Unicode: %s", feature.name(), e.getMessage());
        }
        return new FeatureValue(ValueType.STRING, text.getBytes(UTF_8));
    }

    /** Parses a string, or one decimal text per element. {@code NaN} for a nullable scalar gives {@link #NULL}. */
    public static FeatureValue parse(Feature feature, String... texts) {
        if (texts.length == 1 && feature.isString()) {
            return ofString(feature, texts[0]);
        }
        if (texts.length == 1 && ElementCodec.isNull(feature, texts[0])) {
            return NULL;
        }
        return ofEncoded(feature, texts.length, index -> ElementCodec.encodeText(feature, texts[index]));
    }

    /** Returns a value from elements that {@link ElementCodec} has already encoded. */
    public static FeatureValue ofEncoded(Feature feature, int length, IntToLongFunction elementByIndex) {
        ElementCodec.checkLength(feature, length);
        int width = feature.type().getByteWidth();
        byte[] bytes = new byte[length * width];
        for (int index = 0; index < length; index++) {
            Bytes.setElement(bytes, index * width, width, elementByIndex.applyAsLong(index));
        }
        return new FeatureValue(feature.type(), bytes);
    }

    public boolean isNull() {
        return type == null;
    }

    public ValueType getType() {
        checkState(type != null, "a null value has no type and no elements");
        return type;
    }

    /** Returns the number of elements: 0 for null, an empty list or an empty string. */
    public int getLength() {
        return type == null ? 0 : bytes.length / type.getByteWidth();
    }

    /** Returns an element's stored bits, sign-extended. */
    public long getEncoded(int index) {
        int width = getType().getByteWidth();
        return Bytes.getElement(bytes, index * width, width);
    }

    /** Returns an element of an integer type; a bool is 0 or 1. */
    public long getLong(int index) {
        checkState(!getType().isFloatingPoint(), "type=%s is not an integer type", type);
        return getEncoded(index);
    }

    public double getDouble(int index) {
        return ElementCodec.decodeDouble(getType(), getEncoded(index));
    }

    /** Returns an element rounded once to the nearest float. */
    public float getFloat(int index) {
        return getType().isFloatingPoint() ? (float) getDouble(index) : (float) getEncoded(index);
    }

    public String getString() {
        checkState(type == ValueType.STRING, "type=%s is not string", type);
        return new String(bytes, UTF_8);
    }

    /** Copies the stored bytes of all elements to {@code target} at {@code offset}, and returns their size. */
    @CanIgnoreReturnValue
    public int copyElements(byte[] target, int offset) {
        System.arraycopy(bytes, 0, target, offset, bytes.length);
        return bytes.length;
    }

    /** Checks that this is a valid value of {@code feature}. */
    public void checkAssignableTo(Feature feature) {
        if (type == null) {
            ElementCodec.checkNullable(feature);
        } else if (type != feature.type()) {
            throw invalidArgument(
                    "feature '%s' has a value of type %s, expected %s", feature.name(), type, feature.type());
        } else {
            ElementCodec.checkLength(feature, getLength());
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FeatureValue value && type == value.type && Arrays.equals(bytes, value.bytes);
    }

    @Override
    public int hashCode() {
        return Objects.hash(type, Arrays.hashCode(bytes));
    }

    @Override
    public String toString() {
        if (type == null) {
            return "null";
        }
        if (type == ValueType.STRING) {
            return "string[" + getString() + "]";
        }
        return IntStream.range(0, getLength())
                .mapToObj(index ->
                        getType().isFloatingPoint() ? Double.toString(getDouble(index)) : Long.toString(getLong(index)))
                .collect(joining(", ", type + "[", "]"));
    }
}
