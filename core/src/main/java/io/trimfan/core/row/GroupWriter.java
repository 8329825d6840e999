package io.trimfan.core.row;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout.SparseSection;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Packs rows of one group, allocating only the result. Set features in any order by their index in the layout, then
 * call {@link #finish}. After a setter fails, call {@link #reset} to discard the row. Not thread-safe.
 */
public final class GroupWriter {

    private final GroupLayout layout;
    private final Feature[] features;
    private final byte[] prefix;
    private final long[] sparseElementByBit;
    private final boolean[] required;
    private final boolean[] missing;
    private final boolean[] noneMissing;
    private final int[] retiredIndexes;
    private @Nullable GroupWriter omittingWriter;

    // Where a vector, list or string is staged: the prefix, or its own array if it belongs to the variable section.
    private final byte[][] buffers;

    public GroupWriter(GroupLayout layout) {
        this(layout, Set.of());
    }

    /**
     * A feature in {@code retiredNames} may be omitted or null although it is not nullable. Such a row gets
     * {@linkplain FeatureGroup#omitFeatures another layout}, in which the feature is absent.
     */
    public GroupWriter(GroupLayout layout, Set<String> retiredNames) {
        this.layout = layout;
        features = layout.features;
        prefix = new byte[layout.prefixSize];
        sparseElementByBit = new long[layout.featureByBit.length];
        required = new boolean[features.length];
        buffers = new byte[features.length][];
        byte[] empty = new byte[0];
        for (int index = 0; index < features.length; index++) {
            required[index] = !features[index].nullable();
            buffers[index] = GroupLayout.isFixed(features[index]) ? prefix : empty;
        }
        retiredIndexes = IntStream.range(0, features.length)
                .filter(index -> required[index] && retiredNames.contains(features[index].name()))
                .toArray();
        missing = required.clone();
        noneMissing = new boolean[features.length];
    }

    public GroupLayout getLayout() {
        return layout;
    }

    public void setNull(int featureIndex) {
        if (Arrays.binarySearch(retiredIndexes, featureIndex) >= 0) {
            missing[featureIndex] = true;
            return;
        }
        ElementCodec.checkNullable(features[featureIndex]);
        Bytes.clearBit(prefix, layout.presenceBits[featureIndex]);
    }

    /** Sets a scalar; a bool is 0 or 1. */
    public void setLong(int featureIndex, long value) {
        setScalar(featureIndex, ElementCodec.encodeLong(features[featureIndex], value));
    }

    /** Sets a scalar; a NaN sets a nullable one to null. */
    public void setDouble(int featureIndex, double value) {
        if (ElementCodec.isNull(features[featureIndex], value)) {
            setNull(featureIndex);
        } else {
            setScalar(featureIndex, ElementCodec.encodeDouble(features[featureIndex], value));
        }
    }

    /** Sets a string, or a scalar from decimal text; {@code NaN} sets a nullable scalar to null. */
    public void setText(int featureIndex, String text) {
        if (features[featureIndex].isString()) {
            setValue(featureIndex, FeatureValue.ofString(features[featureIndex], text));
        } else if (ElementCodec.isNull(features[featureIndex], text)) {
            setNull(featureIndex);
        } else {
            setScalar(featureIndex, ElementCodec.encodeText(features[featureIndex], text));
        }
    }

    /** Sets a vector or list to {@code values[offset, offset + length)}. */
    public void setLongs(int featureIndex, long[] values, int offset, int length) {
        Feature feature = features[featureIndex];
        int width = feature.type().getByteWidth();
        int start = reserveArray(featureIndex, length);
        for (int index = 0; index < length; index++) {
            long element = ElementCodec.encodeLong(feature, values[offset + index]);
            Bytes.setElement(buffers[featureIndex], start + index * width, width, element);
        }
    }

    /** Sets a vector or list to {@code values[offset, offset + length)}. */
    public void setDoubles(int featureIndex, double[] values, int offset, int length) {
        Feature feature = features[featureIndex];
        int width = feature.type().getByteWidth();
        int start = reserveArray(featureIndex, length);
        for (int index = 0; index < length; index++) {
            long element = ElementCodec.encodeDouble(feature, values[offset + index]);
            Bytes.setElement(buffers[featureIndex], start + index * width, width, element);
        }
    }

    public void setValue(int featureIndex, FeatureValue value) {
        Feature feature = features[featureIndex];
        if (value.isNull()) {
            setNull(featureIndex);
            return;
        }
        value.checkAssignableTo(feature);
        if (feature.isScalar()) {
            setScalar(featureIndex, value.getEncoded(0));
        } else {
            int start = reserveElements(featureIndex, value.getLength());
            value.copyElements(buffers[featureIndex], start);
        }
    }

    /**
     * Returns the row and resets this writer, also on failure. A nullable feature that was not set is null; any other
     * is an error.
     */
    public PackedGroup finish() {
        try {
            BitSet omitted = new BitSet(0);
            for (int index : retiredIndexes) {
                omitted.set(index, missing[index]);
                missing[index] = false;
            }
            int missingIndex = Arrays.mismatch(missing, noneMissing);
            if (missingIndex >= 0) {
                throw invalidArgument("feature '%s' is missing, and is not nullable", features[missingIndex].name());
            }
            return omitted.isEmpty() ? new PackedGroup(layout, packRow()) : packWithout(omitted);
        } finally {
            reset();
        }
    }

    /** Discards the values set so far. */
    public void reset() {
        Arrays.fill(prefix, 0, layout.presenceSize, (byte) 0);
        System.arraycopy(required, 0, missing, 0, missing.length);
    }

    /** Moves the staged values to a writer of the other layout, whose features have the same indexes. */
    private PackedGroup packWithout(BitSet omitted) {
        if (omittingWriter == null) {
            // Stores keep every layout for good, so there is one for all retired features, whichever of them a row
            // omits.
            BitSet indexes = new BitSet();
            Arrays.stream(retiredIndexes).forEach(indexes::set);
            omittingWriter = new GroupWriter(layout.omitFeatures(indexes));
        }
        GroupWriter target = omittingWriter;
        target.reset();
        for (int index = 0; index < features.length; index++) {
            if (omitted.get(index) || !layout.isPresent(index, prefix, 0)) {
                continue;
            }
            int targetBit = target.layout.presenceBits[index];
            if (targetBit >= 0) {
                Bytes.setBit(target.prefix, targetBit);
            }
            if (target.features[index].nullable() && GroupLayout.isFixed(features[index])) {
                target.setValue(index, readFixedValue(index));
            } else if (GroupLayout.isFixed(features[index])) {
                System.arraycopy(
                        prefix,
                        layout.fixedOffsets[index],
                        target.prefix,
                        target.layout.fixedOffsets[index],
                        features[index].getValueSize());
            } else if (GroupLayout.isSparse(features[index])) {
                target.sparseElementByBit[targetBit] = sparseElementByBit[layout.presenceBits[index]];
            } else {
                target.buffers[index] = buffers[index];
            }
        }
        return new PackedGroup(target.layout, target.packRow());
    }

    private FeatureValue readFixedValue(int featureIndex) {
        Feature feature = features[featureIndex];
        int width = feature.type().getByteWidth();
        return FeatureValue.ofEncoded(
                feature,
                feature.getElementCount(),
                index -> Bytes.getElement(prefix, layout.fixedOffsets[featureIndex] + index * width, width));
    }

    private void setScalar(int featureIndex, long element) {
        Feature feature = features[featureIndex];
        if (!feature.isScalar()) {
            throw invalidArgument("feature '%s' has a scalar value, expected an array", feature.name());
        }
        int bit = layout.presenceBits[featureIndex];
        if (bit >= 0) {
            Bytes.setBit(prefix, bit);
            sparseElementByBit[bit] = element;
        } else {
            Bytes.setElement(
                    prefix, layout.fixedOffsets[featureIndex], feature.type().getByteWidth(), element);
            missing[featureIndex] = false;
        }
    }

    private int reserveArray(int featureIndex, int length) {
        Feature feature = features[featureIndex];
        if (feature.isScalar() || feature.isString()) {
            throw invalidArgument("feature '%s' has an array value, expected a scalar", feature.name());
        }
        return reserveElements(featureIndex, length);
    }

    /** Marks a vector, list or string as set, and returns the offset of its first element in its buffer. */
    private int reserveElements(int featureIndex, int length) {
        Feature feature = features[featureIndex];
        ElementCodec.checkLength(feature, length);
        missing[featureIndex] = false;
        if (GroupLayout.isFixed(feature)) {
            return layout.fixedOffsets[featureIndex];
        }
        if (feature.nullable()) {
            Bytes.setBit(prefix, layout.presenceBits[featureIndex]);
        }
        int start = feature.isVariableLength() ? Integer.BYTES : 0;
        buffers[featureIndex] = Bytes.ensureCapacity(
                buffers[featureIndex], start + (long) length * feature.type().getByteWidth());
        if (feature.isVariableLength()) {
            Bytes.setInt(buffers[featureIndex], 0, length);
        }
        return start;
    }

    private byte[] packRow() {
        long size = prefix.length;
        for (SparseSection section : layout.sparseSections) {
            size += (long) section.countValues(prefix, 0) * section.width();
        }
        for (int index : layout.variableFeatures) {
            size += getStagedSize(index);
        }
        byte[] bytes = Arrays.copyOf(prefix, layout.checkGroupSize(size));
        int offset = prefix.length;
        for (SparseSection section : layout.sparseSections) {
            for (int bit = 0; bit < section.bitCount(); bit += Long.SIZE) {
                for (long word = section.getPresenceWord(prefix, 0, bit); word != 0; word &= word - 1) {
                    long element = sparseElementByBit[section.firstBit() + bit + Long.numberOfTrailingZeros(word)];
                    Bytes.setElement(bytes, offset, section.width(), element);
                    offset += section.width();
                }
            }
        }
        for (int index : layout.variableFeatures) {
            int valueSize = getStagedSize(index);
            System.arraycopy(buffers[index], 0, bytes, offset, valueSize);
            offset += valueSize;
        }
        return bytes;
    }

    private int getStagedSize(int featureIndex) {
        return layout.isPresent(featureIndex, prefix, 0)
                ? layout.getVariableSize(featureIndex, buffers[featureIndex], 0)
                : 0;
    }
}
