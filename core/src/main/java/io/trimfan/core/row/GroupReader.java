package io.trimfan.core.row;

import io.trimfan.core.Bytes;
import io.trimfan.core.column.ColumnSource;
import io.trimfan.core.column.PayloadWriter;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout.SparseSection;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A reusable view of one well-formed packed group. A packed value has the same bytes as a column of one row, so user
 * features go from here into payloads without transposition. Columns are feature indexes. Not thread-safe.
 */
public final class GroupReader implements ColumnSource {
    private final GroupLayout layout;

    // By feature index. Offsets are relative to groupOffset. Only a null value has size 0.
    private final int[] offsets;
    private final int[] sizes;

    private byte[] bytes = new byte[0];
    private int groupOffset;

    public GroupReader(GroupLayout layout) {
        this.layout = layout;
        offsets = layout.fixedOffsets.clone();
        sizes = new int[offsets.length];
        Arrays.setAll(sizes, index -> layout.features[index].getValueSize());
    }

    public static GroupReader of(GroupLayout layout, byte[] bytes, int offset) {
        GroupReader reader = new GroupReader(layout);
        reader.wrap(bytes, offset);
        return reader;
    }

    public void wrap(byte[] newBytes, int newGroupOffset) {
        bytes = newBytes;
        groupOffset = newGroupOffset;
        int offset = layout.prefixSize;
        for (SparseSection section : layout.sparseSections) {
            for (int bit = section.firstBit(); bit < section.firstBit() + section.bitCount(); bit++) {
                int index = layout.featureByBit[bit];
                offsets[index] = offset;
                sizes[index] = Bytes.isBitSet(bytes, groupOffset, bit) ? section.width() : 0;
                offset += sizes[index];
            }
        }
        for (int index : layout.variableFeatures) {
            boolean present = layout.isPresent(index, bytes, groupOffset);
            offsets[index] = offset;
            sizes[index] = present ? layout.getVariableSize(index, bytes, groupOffset + offset) : 0;
            offset += sizes[index];
        }
    }

    public FeatureValue getValue(int featureIndex) {
        if (sizes[featureIndex] == 0) {
            return FeatureValue.NULL;
        }
        Feature feature = layout.features[featureIndex];
        int width = feature.type().getByteWidth();
        int headerSize = feature.isVariableLength() ? Integer.BYTES : 0;
        int start = groupOffset + offsets[featureIndex] + headerSize;
        int length = (sizes[featureIndex] - headerSize) / width;
        return FeatureValue.ofEncoded(feature, length, index -> Bytes.getElement(bytes, start + index * width, width));
    }

    /** Overwrites a value in the wrapped bytes. Returns false instead if that could change the group's size. */
    boolean tryOverwriteValue(int featureIndex, FeatureValue value) {
        Feature feature = layout.features[featureIndex];
        if (value.isNull() || sizes[featureIndex] == 0 || feature.isVariableLength()) {
            return false;
        }
        value.checkAssignableTo(feature);
        value.copyElements(bytes, groupOffset + offsets[featureIndex]);
        return true;
    }

    /** Copies a packed value, and returns its size: 0 for null. */
    int copyValue(int featureIndex, byte[] output, int outputOffset) {
        System.arraycopy(bytes, groupOffset + offsets[featureIndex], output, outputOffset, sizes[featureIndex]);
        return sizes[featureIndex];
    }

    /** Returns a copy of every value, in canonical order. */
    public Map<String, FeatureValue> toValues() {
        Map<String, FeatureValue> values = LinkedHashMap.newLinkedHashMap(sizes.length);
        for (int index = 0; index < sizes.length; index++) {
            values.put(layout.features[index].name(), getValue(index));
        }
        return values;
    }

    @Override
    public long getValueSize(int[] columns) {
        return ColumnSource.sumSizes(sizes, columns);
    }

    @Override
    public void writeColumns(int[] columns, PayloadWriter writer) {
        for (int index : columns) {
            if (layout.presenceBits[index] >= 0) {
                writer.appendPresence(sizes[index] != 0);
            }
            writer.appendValues(bytes, groupOffset + offsets[index], sizes[index]);
        }
    }
}
