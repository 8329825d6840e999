package io.trimfan.core.row;

import com.google.common.collect.Comparators;
import io.trimfan.core.Bytes;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One revision of an entity: an immutable, validated view of a stored row's bytes. A row without values has only the
 * revision, the layouts and the size, and every method that reads values throws {@link IllegalStateException}.
 */
public final class Row {
    private final long revision;
    private final GroupLayout[] layouts;
    private final byte @Nullable [] bytes;
    private final int offset;
    private final int size;

    Row(GroupLayout[] layouts, byte[] bytes) {
        this(Bytes.getLong(bytes, RowFormat.REVISION_OFFSET), layouts, bytes, 0, bytes.length);
    }

    private Row(long revision, GroupLayout[] layouts, byte @Nullable [] bytes, int offset, int size) {
        this.revision = revision;
        this.offset = offset;
        this.size = size;
        this.layouts = layouts;
        this.bytes = bytes;
    }

    public static Row of(long revision, List<PackedGroup> groups) {
        GroupLayout[] layouts = groups.stream().map(PackedGroup::layout).toArray(GroupLayout[]::new);
        return new Row(layouts, RowFormat.encode(revision, groups));
    }

    /** Whether {@code other} has the same group layouts, in the same order. */
    public boolean hasSameShape(Row other) {
        return Arrays.equals(layouts, other.layouts);
    }

    /** Copies the {@link #getByteSize} bytes of the stored row. */
    public void copyTo(byte[] target, int targetOffset) {
        System.arraycopy(getBytes(), offset, target, targetOffset, size);
    }

    /**
     * Returns a view of bytes that {@link #copyTo} wrote for a row of this one's shape, without reading them. A null
     * {@code source} gives a row without values.
     */
    public Row viewSameShape(long rowRevision, byte @Nullable [] source, int sourceOffset, int byteSize) {
        return new Row(rowRevision, layouts, source, sourceOffset, byteSize);
    }

    public Row withoutValues() {
        return viewSameShape(revision, null, 0, size);
    }

    /** Returns an equivalent row whose groups are in order of layout ID, so that rows of equal groups have one shape. */
    public Row sortGroups() {
        Comparator<GroupLayout> order = Comparator.comparingLong(GroupLayout::getId);
        return Comparators.isInOrder(Arrays.asList(layouts), order)
                ? this
                : of(
                        revision,
                        copyGroups().stream()
                                .sorted(Comparator.comparing(PackedGroup::layout, order))
                                .toList());
    }

    public boolean hasValues() {
        return bytes != null;
    }

    public long getRevision() {
        return revision;
    }

    /** Returns the array that holds the stored row, possibly among others. Callers must not modify it. */
    public byte[] getBytes() {
        if (bytes == null) {
            throw new IllegalStateException(this + " has no values");
        }
        return bytes;
    }

    public int getByteSize() {
        return size;
    }

    public boolean hasGroup(String groupName) {
        return indexOfGroup(groupName) >= 0;
    }

    /** Returns the index of the named group in this row, or -1. */
    public int indexOfGroup(String groupName) {
        for (int index = 0; index < layouts.length; index++) {
            if (layouts[index].getGroup().name().equals(groupName)) {
                return index;
            }
        }
        return -1;
    }

    public List<GroupLayout> getLayouts() {
        return List.of(layouts);
    }

    public GroupLayout getLayout(int groupIndex) {
        return layouts[groupIndex];
    }

    /** Returns the offset of a packed group in {@link #getBytes}. */
    public int getGroupOffset(int groupIndex) {
        return RowFormat.getGroupOffset(getBytes(), offset, groupIndex);
    }

    public List<PackedGroup> copyGroups() {
        return IntStream.range(0, layouts.length).mapToObj(this::copyGroup).toList();
    }

    /** Returns a mutable copy of the values of every group. */
    public Map<String, FeatureValue> toValues() {
        Map<String, FeatureValue> values = new LinkedHashMap<>();
        for (int index = 0; index < layouts.length; index++) {
            values.putAll(GroupReader.of(layouts[index], getBytes(), getGroupOffset(index))
                    .toValues());
        }
        return values;
    }

    private PackedGroup copyGroup(int groupIndex) {
        int start = getGroupOffset(groupIndex);
        int end = start + RowFormat.getGroupSize(getBytes(), start);
        return new PackedGroup(layouts[groupIndex], Arrays.copyOfRange(getBytes(), start, end));
    }

    @Override
    public String toString() {
        return "Row[revision=%d, size=%d, layouts=%s]".formatted(revision, size, getLayouts());
    }
}
