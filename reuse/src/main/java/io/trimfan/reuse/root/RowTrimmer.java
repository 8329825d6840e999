package io.trimfan.reuse.root;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.Bytes;
import io.trimfan.core.LruCache;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupConverter;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupTrimmer;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.reuse.ReuseFormat;
import java.util.List;

/** Trims stored rows to the candidate features of one signature. Not thread-safe. */
final class RowTrimmer {
    /** A group has several layouts only if the store was written under several catalogs. */
    private static final int MAX_LAYOUT_COUNT = 8;

    private record Group(String name, LruCache<GroupLayout, GroupConverter> trimmers) {}

    private final List<Group> groups;
    private final int minRowSize;
    private final double overheadSize;

    RowTrimmer(Signature signature) {
        List<GroupLayout> targets = ReuseFormat.createLayouts(signature);
        groups = targets.stream()
                .map(target -> new Group(
                        target.getGroup().name(),
                        new LruCache<>(MAX_LAYOUT_COUNT, source -> GroupConverter.of(source, target))))
                .toList();
        int headerSize = ReuseFormat.KEY_SIZE + targets.size() * Integer.BYTES;
        minRowSize = headerSize
                + targets.stream().mapToInt(GroupLayout::getPrefixSize).sum();
        overheadSize = headerSize
                + targets.stream().mapToInt(GroupLayout::getPaddingBitCount).sum() / (double) Byte.SIZE;
    }

    boolean hasGroups() {
        return !groups.isEmpty();
    }

    int getMinRowSize() {
        return minRowSize;
    }

    /** Returns how much larger an inline row is than its share of a plain payload. */
    double getOverheadSize() {
        return overheadSize;
    }

    /** Appends the inline groups of a candidate that has every feature of the signature. */
    void trimRow(FeatureSnapshot snapshot, int candidate, TrimmedRows output) {
        trimGroups(snapshot, candidate, Integer.BYTES, output);
    }

    /** Appends the form that such a candidate has in a delta. */
    void trimDeltaRow(FeatureSnapshot snapshot, int candidate, TrimmedRows output) {
        trimGroups(snapshot, candidate, 0, output);
    }

    /** Each packed group follows its size, unless {@code sizeFieldWidth} is 0. */
    private void trimGroups(FeatureSnapshot snapshot, int candidate, int sizeFieldWidth, TrimmedRows output) {
        for (Group group : groups) {
            Row row = requireNonNull(snapshot.findRow(Scope.CANDIDATE, candidate, group.name));
            int groupIndex = row.indexOfGroup(group.name);
            int inputOffset = row.getGroupOffset(groupIndex);
            output.reserveBytes((long) Integer.BYTES + GroupTrimmer.getOutputCapacity(row.getBytes(), inputOffset));
            int size = group.trimmers
                    .getValue(row.getLayout(groupIndex))
                    .trimGroup(row.getBytes(), inputOffset, output.bytes, output.end + sizeFieldWidth);
            if (sizeFieldWidth > 0) {
                Bytes.setInt(output.bytes, output.end, size);
            }
            output.end += sizeFieldWidth + size;
        }
    }
}
