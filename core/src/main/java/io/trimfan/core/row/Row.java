package io.trimfan.core.row;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import io.trimfan.core.Bytes;
import io.trimfan.core.value.FeatureValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One revision of an entity: an immutable, validated view of a stored row's bytes. A row without values has only the
 * revision, the layouts and the size, and every method that reads values throws {@link IllegalStateException}.
 *
 * <p>A cache may {@linkplain #advanceRevision advance} a row past a change of groups that nobody reads, without fetching them.
 */
public final class Row {
    private final long revision;
    private final Set<String> staleGroups;
    private final GroupLayout[] layouts;
    private final Map<GroupLayout, BitSet> retainedIndexes;
    private final byte @Nullable [] bytes;
    private final int offset;
    private final int size;

    Row(GroupLayout[] layouts, byte[] bytes) {
        this(Bytes.getLong(bytes, RowFormat.REVISION_OFFSET), layouts, bytes, 0, bytes.length);
    }

    private Row(long revision, GroupLayout[] layouts, byte @Nullable [] bytes, int offset, int size) {
        this(revision, Set.of(), layouts, Map.of(), bytes, offset, size);
    }

    private Row(
            long revision,
            Set<String> staleGroups,
            GroupLayout[] layouts,
            Map<GroupLayout, BitSet> retainedIndexes,
            byte @Nullable [] bytes,
            int offset,
            int size) {
        this.revision = revision;
        this.staleGroups = staleGroups;
        this.offset = offset;
        this.size = size;
        this.layouts = layouts;
        this.retainedIndexes = retainedIndexes;
        this.bytes = bytes;
    }

    public static Row of(long revision, List<PackedGroup> groups) {
        GroupLayout[] layouts = groups.stream().map(PackedGroup::layout).toArray(GroupLayout[]::new);
        return new Row(layouts, RowFormat.encode(revision, groups));
    }

    /** Returns a row without values, from which {@link #viewSameShape} makes others. */
    public static Row ofLayouts(List<GroupLayout> layouts) {
        return new Row(0, layouts.toArray(GroupLayout[]::new), null, 0, 0);
    }

    /** Whether {@code other} has the same group layouts, in the same order, and the same {@link #getRetainedIndexes}. */
    public boolean hasSameShape(Row other) {
        return Arrays.equals(layouts, other.layouts) && retainedIndexes.equals(other.retainedIndexes);
    }

    /** Returns a view of the same bytes with other {@link #getRetainedIndexes}, which nobody may modify afterwards. */
    public Row withRetainedIndexes(Map<GroupLayout, BitSet> indexes) {
        return new Row(revision, staleGroups, layouts, indexes, bytes, offset, size);
    }

    /**
     * Returns, by {@linkplain GroupLayout#omitFeatures omitting layout}, the features that only that layout makes nullable and that
     * have a value in this row. The stored row does not record them. They are part of the shape, so a row without values has them too.
     * The bits from the layout's feature count on are for the caller that computes them.
     */
    public Map<GroupLayout, BitSet> getRetainedIndexes() {
        return retainedIndexes;
    }

    /** Whether {@link #getRetainedIndexes} has {@code featureIndex}, which may be -1. */
    public boolean retainsValue(GroupLayout layout, int featureIndex) {
        BitSet indexes = retainedIndexes.get(layout);
        return indexes != null && featureIndex >= 0 && indexes.get(featureIndex);
    }

    /** Copies the {@link #getByteSize} bytes of the stored row. */
    public void copyTo(byte[] target, int targetOffset) {
        System.arraycopy(getBytes(), offset, target, targetOffset, size);
    }

    /**
     * Returns a view of bytes that {@link #copyTo} wrote for a row of this one's shape and stale groups, without reading them. A null
     * {@code source} gives a row without values.
     */
    public Row viewSameShape(long rowRevision, byte @Nullable [] source, int sourceOffset, int byteSize) {
        return new Row(rowRevision, staleGroups, layouts, retainedIndexes, source, sourceOffset, byteSize);
    }

    public Row withoutValues() {
        return viewSameShape(revision, null, 0, size);
    }

    /** Returns a view of the same bytes as {@code newRevision}, which differs from this one only in {@code changedGroups}. */
    public Row advanceRevision(long newRevision, Set<String> changedGroups) {
        Set<String> newStaleGroups = changedGroups.containsAll(staleGroups)
                ? changedGroups
                : ImmutableSet.<String>builder()
                        .addAll(staleGroups)
                        .addAll(changedGroups)
                        .build();
        return new Row(newRevision, newStaleGroups, layouts, retainedIndexes, bytes, offset, size);
    }

    /** Returns the groups that have been written or removed since the values were read. No model may read them. */
    public Set<String> getStaleGroups() {
        return staleGroups;
    }

    /** Returns a mutable set of the groups that only one of the rows has, or that differ in layout or values. */
    public Set<String> findChangedGroups(Row other) {
        Set<String> names = new LinkedHashSet<>();
        for (GroupLayout layout : other.layouts) {
            names.add(layout.getGroup().name());
        }
        for (int index = 0; index < layouts.length; index++) {
            String name = layouts[index].getGroup().name();
            int otherIndex = other.indexOfGroup(name);
            if (otherIndex >= 0 && viewEncodedGroup(index).equals(other.viewEncodedGroup(otherIndex))) {
                names.remove(name);
            } else {
                names.add(name);
            }
        }
        return names;
    }

    /** Returns a view of a group as stored: its layout ID, its size and its values. Callers must not modify the bytes. */
    public ByteBuffer viewEncodedGroup(int groupIndex) {
        int start = getGroupOffset(groupIndex);
        return ByteBuffer.wrap(
                getBytes(),
                start - RowFormat.GROUP_HEADER_SIZE,
                RowFormat.GROUP_HEADER_SIZE + RowFormat.getGroupSize(getBytes(), start));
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
                                        .toList())
                        .withRetainedIndexes(retainedIndexes);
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
        PackedGroup[] groups = new PackedGroup[layouts.length];
        Arrays.setAll(groups, this::copyGroup);
        return List.of(groups);
    }

    /** Returns a mutable copy of the values of every group that is not stale. */
    public Map<String, FeatureValue> toValues() {
        Map<String, FeatureValue> values = new LinkedHashMap<>();
        for (int index = 0; index < layouts.length; index++) {
            if (!staleGroups.contains(layouts[index].getGroup().name())) {
                values.putAll(GroupReader.of(layouts[index], getBytes(), getGroupOffset(index))
                        .toValues());
            }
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
