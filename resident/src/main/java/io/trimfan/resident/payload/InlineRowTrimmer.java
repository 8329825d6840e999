package io.trimfan.resident.payload;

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
import io.trimfan.resident.ResidentFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Trims a payload's inline rows to the candidate features of one signature. Not thread-safe. */
final class InlineRowTrimmer {
    /** A group has several layouts only if the store was written under several catalogs. */
    private static final int MAX_LAYOUT_COUNT = 8;

    private static final class Group {
        final String name;
        private final LruCache<GroupLayout, GroupConverter> converters;
        private @Nullable GroupLayout latestLayout;
        private @Nullable GroupConverter latestConverter;

        Group(GroupLayout target) {
            name = target.getGroup().name();
            converters = new LruCache<>(MAX_LAYOUT_COUNT, source -> GroupConverter.of(source, target));
        }

        @SuppressWarnings("ReferenceEquality") // Rows share their layouts, and the cache finds an equal one.
        GroupConverter getConverter(GroupLayout source) {
            if (source != latestLayout) {
                latestConverter = converters.getValue(source);
                latestLayout = source;
            }
            return requireNonNull(latestConverter);
        }
    }

    /** The trimmed rows of one payload. */
    static final class Output {
        byte[] bytes = new byte[0];
        int size;
    }

    private final List<Group> groups;
    private final int paddingBitCount;
    private final long minRowBitCount;

    InlineRowTrimmer(Signature signature) {
        List<GroupLayout> targets = ResidentFormat.createLayouts(signature);
        groups = targets.stream().map(Group::new).toList();
        paddingBitCount =
                targets.stream().mapToInt(GroupLayout::getPaddingBitCount).sum();
        minRowBitCount = ResidentFormat.computeMinRowBitCount(signature);
    }

    boolean hasFeatures() {
        return !groups.isEmpty();
    }

    /** Returns how much larger an inline row is than its share of a plain payload. */
    int getPaddingBitCount() {
        return paddingBitCount;
    }

    long getMinRowBitCount() {
        return minRowBitCount;
    }

    /** Appends the groups of a candidate that has every feature of the signature, with their values. */
    void trimRow(FeatureSnapshot snapshot, int candidate, Output output) {
        for (Group group : groups) {
            Row row = requireNonNull(snapshot.findRow(Scope.CANDIDATE, candidate, group.name));
            int groupIndex = row.indexOfGroup(group.name);
            int inputOffset = row.getGroupOffset(groupIndex);
            output.bytes = Bytes.ensureCapacity(
                    output.bytes, (long) output.size + GroupTrimmer.getOutputCapacity(row.getBytes(), inputOffset));
            output.size += group.getConverter(row.getLayout(groupIndex))
                    .trimGroup(row.getBytes(), inputOffset, output.bytes, output.size);
        }
    }
}
