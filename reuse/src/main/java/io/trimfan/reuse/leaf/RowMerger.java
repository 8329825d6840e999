package io.trimfan.reuse.leaf;

import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.reuse.ReuseFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds a converted row from two others, which between them have each of its features exactly once. It decodes no value. Not
 * thread-safe.
 */
final class RowMerger {
    private static final int UNUSED = -1;

    /** A run of fixed values that are adjacent in both rows. */
    private record FixedCopy(int sourceOffset, int targetOffset, int size) {}

    /** The part of a source row that supplies a target part, and the index there of each of its features, or {@link #UNUSED}. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record PartCopy(int partIndex, int[] targetIndexes) {}

    private final int fixedSize;
    private final GroupPart[] targetParts;
    private final Source base;
    private final Source added;

    RowMerger(RowLayout baseLayout, RowLayout addedLayout, RowLayout targetLayout) {
        fixedSize = targetLayout.fixedPart().getSize();
        targetParts = targetLayout.listGroupParts();
        base = new Source(baseLayout, targetLayout);
        added = new Source(addedLayout, targetLayout);
    }

    /** Returns how many bytes of the output {@link #mergeRows} may overwrite. */
    int getOutputCapacity(int baseSize, int addedSize) {
        return Bytes.checkSize((long) fixedSize + baseSize + addedSize + 2 * RowMemory.ALIGNMENT);
    }

    /**
     * Writes the merged row, with the key of {@code baseRow}, at {@code rowOffset}, and returns its size. Both source rows start at
     * offset 0, and are followed by 8 readable bytes.
     */
    int mergeRows(byte[] baseRow, byte[] addedRow, int tag, byte[] output, int rowOffset) {
        System.arraycopy(baseRow, 0, output, rowOffset, ReuseFormat.KEY_SIZE);
        base.startRow(baseRow, output, rowOffset);
        added.startRow(addedRow, output, rowOffset);
        int end = rowOffset + fixedSize;
        for (int index = 0; index < targetParts.length; index++) {
            Bytes.setInt(output, end, 0);
            base.appendPart(index, baseRow, output, end);
            added.appendPart(index, addedRow, output, end);
            end += targetParts[index].getSize(output, end);
        }
        return RowMemory.finishRow(output, rowOffset, end, tag);
    }

    /** What one of the two rows supplies. */
    private static final class Source {
        private final int fixedSize;
        private final FixedCopy[] fixedCopies;
        private final GroupPart[] parts;

        /** By target part. */
        private final PartCopy[] partCopies;

        /** The offset of each of {@code parts} in the current row. */
        private final int[] partOffsets;

        Source(RowLayout layout, RowLayout target) {
            fixedSize = layout.fixedPart().getSize();
            fixedCopies = planFixedCopies(layout.fixedPart(), target.fixedPart());
            parts = layout.listGroupParts();
            partOffsets = new int[parts.length];
            partCopies = Arrays.stream(target.listGroupParts())
                    .map(targetPart -> planPartCopy(parts, targetPart))
                    .toArray(PartCopy[]::new);
        }

        /** Copies the fixed values of {@code row}, and locates its other parts. */
        void startRow(byte[] row, byte[] output, int rowOffset) {
            for (FixedCopy copy : fixedCopies) {
                System.arraycopy(row, copy.sourceOffset, output, rowOffset + copy.targetOffset, copy.size);
            }
            int offset = fixedSize;
            for (int index = 0; index < parts.length; index++) {
                partOffsets[index] = offset;
                offset += parts[index].getSize(row, offset);
            }
        }

        void appendPart(int targetPartIndex, byte[] row, byte[] output, int outputPartOffset) {
            PartCopy copy = partCopies[targetPartIndex];
            if (copy.partIndex != UNUSED) {
                parts[copy.partIndex].appendValues(
                        row, partOffsets[copy.partIndex], copy.targetIndexes, output, outputPartOffset);
            }
        }

        private static FixedCopy[] planFixedCopies(FixedPart source, FixedPart target) {
            List<FixedCopy> copies = new ArrayList<>();
            target.getOffsets().forEach((feature, targetOffset) -> {
                Integer sourceOffset = source.getOffsets().get(feature);
                if (sourceOffset == null) {
                    return;
                }
                FixedCopy last = copies.isEmpty() ? null : copies.getLast();
                int runSize = last != null
                                && last.sourceOffset + last.size == sourceOffset
                                && last.targetOffset + last.size == targetOffset
                        ? copies.removeLast().size
                        : 0;
                copies.add(new FixedCopy(
                        sourceOffset - runSize, targetOffset - runSize, runSize + feature.getValueSize()));
            });
            return copies.toArray(FixedCopy[]::new);
        }

        /** A feature's definition decides its part, so at most one of {@code parts} has features of {@code targetPart}. */
        private static PartCopy planPartCopy(GroupPart[] parts, GroupPart targetPart) {
            Map<Feature, Integer> indexByFeature = new HashMap<>();
            targetPart.getFeatures().forEach(feature -> indexByFeature.put(feature, indexByFeature.size()));
            for (int index = 0; index < parts.length; index++) {
                List<Feature> features = parts[index].getFeatures();
                if (!Collections.disjoint(indexByFeature.keySet(), features)) {
                    return new PartCopy(
                            index,
                            features.stream()
                                    .mapToInt(feature -> indexByFeature.getOrDefault(feature, UNUSED))
                                    .toArray());
                }
            }
            return new PartCopy(UNUSED, new int[0]);
        }
    }
}
