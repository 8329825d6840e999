package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;

import com.google.common.collect.Lists;
import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The form of a row in a table, which is determined by the table's features. It does not depend on any model. Immutable.
 *
 * <pre>
 * fixed sections   non-nullable scalars and vectors by descending element width; each section starts at a 32-bit word
 * header           int64 ID, int64 revision, int32 tag, int32 required bytes of the tail
 * tail             a sparse section per type: an int32 count, then each non-null scalar's 16-bit index and value
 *                  each list, string or nullable vector: an int32 size in bytes, which is -1 for null, then the elements
 * </pre>
 *
 * The tag identifies the features that the row was written with. If a tail does not fit its slot, the required bytes have
 * {@link #OVERFLOW_FLAG}, and the slot has the tail's int64 address and int32 size instead.
 */
final class RowLayout {
    // Offsets in the header.
    static final int REVISION_OFFSET = 8;
    static final int TAG_OFFSET = 16;
    static final int REQUIRED_BYTES_OFFSET = 20;
    static final int HEADER_SIZE = 24;
    static final int OVERFLOW_ADDRESS_OFFSET = HEADER_SIZE;
    static final int OVERFLOW_SIZE_OFFSET = OVERFLOW_ADDRESS_OFFSET + Long.BYTES;

    static final int EMPTY_TAG = 0;
    static final int OVERFLOW_FLAG = Integer.MIN_VALUE;
    static final int NULL_SIZE = -1;

    /** A vector load may read this far past the end of a row or a tail. */
    static final int PADDING_SIZE = 64;

    /** A sparse section repeats its last entry up to a multiple of this, so that a loop over it takes fewer branches. */
    static final int ENTRY_GROUP_LENGTH = 4;

    /** An entry has its index shifted left by this, so that an x86 addressing mode scales it to the offset of a word column. */
    static final int INDEX_SHIFT = 5;

    private static final int MAX_SPARSE_SECTION_LENGTH = 1 << (Short.SIZE - INDEX_SHIFT);

    /** Features of one element width. */
    record Section(int width, List<Feature> features) {}

    private final List<Section> fixedSections = new ArrayList<>();
    private final List<Section> sparseSections = new ArrayList<>();
    private final List<Feature> variableFeatures;
    private final Map<Feature, Integer> fixedOffsets = new HashMap<>();
    private final int headerOffset;

    RowLayout(List<Feature> features) {
        int offset = 0;
        for (int width = Long.BYTES; width > 0; width /= 2) {
            List<Feature> fixed = selectFixedFeatures(features, width);
            if (!fixed.isEmpty()) {
                fixedSections.add(new Section(width, fixed));
            }
            for (Feature feature : fixed) {
                fixedOffsets.put(feature, offset);
                offset = Bytes.checkSize((long) offset + feature.getValueSize());
            }
            offset = Math.ceilDiv(offset, Integer.BYTES) * Integer.BYTES;
        }
        headerOffset = offset;
        for (ValueType type : ValueType.NUMERIC_TYPES) {
            List<Feature> sparse = features.stream()
                    .filter(feature -> feature.type() == type && isSparse(feature))
                    .toList();
            Lists.partition(sparse, MAX_SPARSE_SECTION_LENGTH)
                    .forEach(members -> sparseSections.add(new Section(type.getByteWidth(), members)));
        }

        variableFeatures = features.stream()
                .filter(feature -> !isFixed(feature) && !isSparse(feature))
                .toList();
    }

    static boolean isFixed(Feature feature) {
        return !feature.nullable() && !feature.isVariableLength();
    }

    /** Returns the number of entries that a sparse section stores for {@code valueCount} values. */
    static int padEntryCount(int valueCount) {
        return (valueCount + ENTRY_GROUP_LENGTH - 1) & -ENTRY_GROUP_LENGTH;
    }

    static int countGroups(int valueCount) {
        // Unlike a division, this has no correction for a negative count.
        return padEntryCount(valueCount) >> Integer.numberOfTrailingZeros(ENTRY_GROUP_LENGTH);
    }

    static int alignToLine(int size) {
        return (size + Prefetch.CACHE_LINE_SIZE - 1) & -Prefetch.CACHE_LINE_SIZE;
    }

    List<Section> getFixedSections() {
        return fixedSections;
    }

    List<Section> getSparseSections() {
        return sparseSections;
    }

    List<Feature> getVariableFeatures() {
        return variableFeatures;
    }

    /** Returns -1 for a feature that is not in the fixed sections. */
    int getFixedOffset(Feature feature) {
        return fixedOffsets.getOrDefault(feature, -1);
    }

    int getHeaderOffset() {
        return headerOffset;
    }

    int getTailOffset() {
        return headerOffset + HEADER_SIZE;
    }

    int getMinSlotSize() {
        boolean hasTail = !sparseSections.isEmpty() || !variableFeatures.isEmpty();
        return hasTail ? headerOffset + OVERFLOW_SIZE_OFFSET + Integer.BYTES : getTailOffset();
    }

    /** Returns the size of the tail at {@code address}. */
    int measureTail(long address) {
        long end = address;
        for (int index = 0; index < sparseSections.size(); index++) {
            end += Integer.BYTES
                    + (long) padEntryCount(ALL.get(INT, end))
                            * (Short.BYTES + sparseSections.get(index).width());
        }
        for (int index = 0; index < variableFeatures.size(); index++) {
            end += Integer.BYTES + Math.max(ALL.get(INT, end), 0);
        }
        return (int) (end - address);
    }

    private static boolean isSparse(Feature feature) {
        return feature.nullable() && feature.isScalar();
    }

    private static List<Feature> selectFixedFeatures(List<Feature> features, int width) {
        return features.stream()
                .filter(feature -> feature.type().getByteWidth() == width && isFixed(feature))
                .toList();
    }
}
