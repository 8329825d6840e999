package io.trimfan.core.row;

import io.trimfan.core.Prefetch;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One revision of an entity: an immutable, validated view of a stored row's bytes. */
public final class Row {
    private final long revision;
    private final GroupLayout[] layouts;
    private final byte[] bytes;

    Row(long revision, GroupLayout[] layouts, byte[] bytes) {
        this.revision = revision;
        this.layouts = layouts;
        this.bytes = bytes;
    }

    public static Row of(long revision, List<PackedGroup> groups) {
        GroupLayout[] layouts = groups.stream().map(PackedGroup::layout).toArray(GroupLayout[]::new);
        return new Row(revision, layouts, RowFormat.encode(revision, groups));
    }

    /** Starts loading the objects of {@code rows} into the CPU cache, one level of indirection at a time. */
    public static void prefetchRows(@Nullable Row[] rows) {
        long sum = 0;
        for (Row row : rows) {
            sum += row == null ? 0 : row.revision;
        }
        for (Row row : rows) {
            sum += row == null ? 0 : row.layouts.length + row.bytes.length;
        }
        Prefetch.consumeSum(sum);
    }

    public long getRevision() {
        return revision;
    }

    /** Returns the stored row, shared with this object: callers must not modify it. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getByteSize() {
        return bytes.length;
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
        return RowFormat.getGroupOffset(bytes, groupIndex);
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
        int offset = getGroupOffset(groupIndex);
        int end = offset + RowFormat.getGroupSize(bytes, offset);
        return new PackedGroup(layouts[groupIndex], Arrays.copyOfRange(bytes, offset, end));
    }

    @Override
    public String toString() {
        return "Row[revision=%d, size=%d, layouts=%s]".formatted(revision, bytes.length, getLayouts());
    }
}
