package io.trimfan.core.row;

import io.trimfan.core.Bytes;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One revision of an entity: an immutable, validated view of a stored row's bytes. */
public final class Row {
    private final long revision;
    private final GroupLayout[] layouts;
    private final byte[] bytes;
    private final int offset;
    private final int size;

    Row(GroupLayout[] layouts, byte[] bytes) {
        this(layouts, bytes, 0, bytes.length);
    }

    private Row(GroupLayout[] layouts, byte[] bytes, int offset, int size) {
        this.revision = Bytes.getLong(bytes, offset + RowFormat.REVISION_OFFSET);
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
        System.arraycopy(bytes, offset, target, targetOffset, size);
    }

    /**
     * Returns a view of bytes that {@link #copyTo} wrote for a row of this one's shape, without validating them again.
     */
    public Row viewSameShape(byte[] source, int sourceOffset, int byteSize) {
        return new Row(layouts, source, sourceOffset, byteSize);
    }

    public long getRevision() {
        return revision;
    }

    /** Returns the array that holds the stored row, possibly among others. Callers must not modify it. */
    public byte[] getBytes() {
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
        return RowFormat.getGroupOffset(bytes, offset, groupIndex);
    }

    public List<PackedGroup> copyGroups() {
        return IntStream.range(0, layouts.length).mapToObj(this::copyGroup).toList();
    }

    /** Returns a mutable copy of the values of every group. */
    public Map<String, FeatureValue> toValues() {
        Map<String, FeatureValue> values = new LinkedHashMap<>();
        for (int index = 0; index < layouts.length; index++) {
            values.putAll(
                    GroupReader.of(layouts[index], bytes, getGroupOffset(index)).toValues());
        }
        return values;
    }

    private PackedGroup copyGroup(int groupIndex) {
        int start = getGroupOffset(groupIndex);
        int end = start + RowFormat.getGroupSize(bytes, start);
        return new PackedGroup(layouts[groupIndex], Arrays.copyOfRange(bytes, start, end));
    }

    @Override
    public String toString() {
        return "Row[revision=%d, size=%d, layouts=%s]".formatted(revision, bytes.length, getLayouts());
    }
}
