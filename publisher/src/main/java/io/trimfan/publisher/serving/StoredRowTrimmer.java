package io.trimfan.publisher.serving;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.GroupConverter;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupTrimmer;
import io.trimfan.core.row.RowFormat;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowShape;
import io.trimfan.stream.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;

/** Trims the stored rows of one shape to those features of a signature that they have. Not thread-safe. */
final class StoredRowTrimmer {
    private final Signature features;
    private final int[] groupIndexes;
    private final GroupConverter[] converters;
    private final int[] groupOffsets;

    StoredRowTrimmer(RowShape shape, Signature signature) {
        features = shape.selectFeatures(signature);
        List<GroupLayout> sources = shape.layouts();
        List<GroupLayout> targets = ResidentFormat.createLayouts(features);
        groupIndexes = targets.stream()
                .mapToInt(target -> IntStream.range(0, sources.size())
                        .filter(index ->
                                sources.get(index).indexOf(target.getFeatures().getFirst()) >= 0)
                        .findFirst()
                        .orElseThrow())
                .toArray();
        converters = IntStream.range(0, targets.size())
                .mapToObj(index -> GroupConverter.of(sources.get(groupIndexes[index]), targets.get(index)))
                .toArray(GroupConverter[]::new);
        groupOffsets = new int[IntStream.of(groupIndexes).max().orElse(-1) + 1];
    }

    Signature getFeatures() {
        return features;
    }

    /** Appends the trimmed groups of the stored row at {@code rowOffset}. */
    void trimRow(byte[] bytes, int rowOffset, WireWriter output) {
        int offset = rowOffset + RowFormat.HEADER_SIZE + RowFormat.GROUP_HEADER_SIZE;
        for (int index = 0; index < groupOffsets.length; index++) {
            groupOffsets[index] = offset;
            offset += Bytes.getInt(bytes, offset - Integer.BYTES) + RowFormat.GROUP_HEADER_SIZE;
        }
        for (int index = 0; index < converters.length; index++) {
            int groupOffset = groupOffsets[groupIndexes[index]];
            byte[] target = output.reserveBytes(GroupTrimmer.getOutputCapacity(bytes, groupOffset));
            output.setSize(
                    output.getSize() + converters[index].trimGroup(bytes, groupOffset, target, output.getSize()));
        }
    }
}
