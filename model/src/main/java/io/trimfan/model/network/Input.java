package io.trimfan.model.network;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.core.value.FeatureValue;
import org.jspecify.annotations.Nullable;

/**
 * One element of a feature, as a value of {@code type}.
 *
 * @param elementIndex the index in a vector, or in a list after {@code listShape} is applied
 * @param nullValue the value if the feature is null
 * @param listShape null unless the feature is a list
 */
public record Input(
        Feature feature,
        int elementIndex,
        ScalarType type,
        long nullValue,
        @Nullable ListShape listShape) {
    /** How a list of any length becomes {@code length} elements. */
    public record ListShape(int length, long padValue, boolean padsAtStart, boolean keepsLast) {
        /** Returns the index of an element in a list of {@code listLength} IDs, or -1 if the element is padding. */
        public int findListIndex(int elementIndex, int listLength) {
            boolean alignsEnds = listLength > length ? keepsLast : padsAtStart;
            int index = alignsEnds ? elementIndex + listLength - length : elementIndex;
            return index >= 0 && index < listLength ? index : -1;
        }
    }

    public long readValue(FeatureValue value) {
        if (value.isNull()) {
            return nullValue;
        }
        if (listShape == null) {
            return convertElement(value.getEncoded(elementIndex));
        }
        int index = listShape.findListIndex(elementIndex, value.getLength());
        return index < 0 ? listShape.padValue() : convertElement(value.getEncoded(index));
    }

    /** Converts an element's stored bits, sign-extended. A float is rounded once. */
    public long convertElement(long encoded) {
        if (type == ScalarType.INTEGER) {
            return encoded;
        }
        return Operation.toBits(
                feature.type().isFloatingPoint()
                        ? (float) ElementCodec.decodeDouble(feature.type(), encoded)
                        : (float) encoded);
    }
}
