package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeInput;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TreeInput} with everything that is needed to decode it from a tile.
 *
 * @param stringIndex the index among the ensemble's string inputs, or -1 for a numeric input
 * @param dictionary null for a numeric input
 */
record InputColumn(
        int featureIndex,
        int elementIndex,
        ValueType type,
        boolean perCandidate,
        boolean nullable,
        InputEncoding encoding,
        Precision precision,
        int stringIndex,
        @Nullable StringDictionary dictionary) {

    static InputColumn[] compileInputs(TreeEnsemble ensemble) {
        InputColumn[] columns = new InputColumn[ensemble.inputs().size()];
        int stringCount = 0;
        for (int index = 0; index < columns.length; index++) {
            TreeInput input = ensemble.inputs().get(index);
            columns[index] = input.encoding() instanceof InputEncoding.StringCodes codes
                    ? of(ensemble, input, stringCount++, new StringDictionary(codes))
                    : of(ensemble, input, -1, null);
        }
        return columns;
    }

    private static InputColumn of(
            TreeEnsemble ensemble, TreeInput input, int stringIndex, @Nullable StringDictionary dictionary) {
        Feature feature = ensemble.getSignature().getFeatures().get(input.featureIndex());
        return new InputColumn(
                input.featureIndex(),
                input.elementIndex(),
                feature.type(),
                feature.scope().isPerCandidate(),
                feature.nullable(),
                input.encoding(),
                ensemble.precision(),
                stringIndex,
                dictionary);
    }

    /** Whether {@link #decodeBits} preserves the order of elements, and never returns NaN. */
    boolean isMonotonic() {
        return encoding == InputEncoding.Numeric.IDENTITY || encoding == InputEncoding.Numeric.FLUSH_TO_ZERO;
    }

    boolean canBeMissing() {
        return nullable || !isMonotonic();
    }

    /** Returns the value that tree nodes read for an element with these sign-extended stored bits. */
    double decodeBits(long bits) {
        return type.isFloatingPoint()
                ? encoding.encodeDouble(ElementCodec.decodeDouble(type, bits), precision)
                : encoding.encodeLong(bits, precision);
    }

    /** Returns the decoded numeric element that is {@code index} elements after {@code address}. */
    double readValue(long address, int index) {
        int byteWidth = type.getByteWidth();
        return decodeBits(NativeMemory.getElement(address + (long) index * byteWidth, byteWidth));
    }
}
