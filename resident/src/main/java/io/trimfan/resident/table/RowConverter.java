package io.trimfan.resident.table;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Ints;
import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Validates rows of packed groups, and rewrites them in a {@link RowLayout}. Features that the layout lacks are dropped. Those
 * that the rows lack become null, or arbitrary if they are fixed. Not thread-safe.
 */
final class RowConverter {
    private static final int MAX_PART_OVERHEAD = RowLayout.ENTRY_GROUP_LENGTH * (Short.BYTES + Long.BYTES);

    /** A packed group, and the offsets of its parts in the current row. */
    private static final class SourceGroup {
        final GroupLayout layout;
        final GroupLayout.SparseSection[] sections;
        final int[] variableFeatures;
        int offset;
        final int[] sectionOffsets;

        /** By index in {@code variableFeatures}, and then the end of the group. A null value has no bytes. */
        final int[] variableOffsets;

        SourceGroup(GroupLayout layout) {
            this.layout = layout;
            sections = layout.getSparseSections().toArray(GroupLayout.SparseSection[]::new);
            variableFeatures = layout.getVariableFeatures();
            sectionOffsets = new int[sections.length];
            variableOffsets = new int[variableFeatures.length + 1];
        }

        /** Returns the end of the group at {@code start}. */
        int locateParts(byte[] input, int start, int inputEnd) {
            if (layout.measureGroup(input, start, inputEnd - start) < 0) {
                throw invalidArgument(
                        "the bytes from offset %d to %d are no packed row of %s", start, inputEnd, layout);
            }
            offset = start;
            int position = start + layout.getPrefixSize();
            for (int index = 0; index < sections.length; index++) {
                sectionOffsets[index] = position;
                position += sections[index].countValues(input, start) * sections[index].width();
            }
            for (int index = 0; index < variableFeatures.length; index++) {
                variableOffsets[index] = position;
                if (layout.isPresent(variableFeatures[index], input, start)) {
                    position += layout.getVariableSize(variableFeatures[index], input, position);
                }
            }
            variableOffsets[variableFeatures.length] = position;
            return position;
        }
    }

    private record FixedCopy(SourceGroup group, int groupOffset, int rowOffset, int size) {}

    /** {@code targetIndexes} has each presence bit's index in the target section, or -1. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record SparseCopy(SourceGroup group, int section, int[] targetIndexes) {}

    private record VariableCopy(SourceGroup group, int index, int lengthSize) {}

    private final RowLayout layout;
    private final SourceGroup[] groups;
    private final FixedCopy[] fixedCopies;

    // By section or variable feature of the layout.
    private final SparseCopy[][] sparseCopies;
    private final @Nullable VariableCopy[] variableCopies;

    // Of the current row.
    private int outputOffset;
    private int requiredBytes;

    RowConverter(List<GroupLayout> sourceLayouts, RowLayout layout) {
        this.layout = layout;
        groups = sourceLayouts.stream().map(SourceGroup::new).toArray(SourceGroup[]::new);
        fixedCopies = planFixedCopies();
        sparseCopies =
                layout.getSparseSections().stream().map(this::planSparseCopies).toArray(SparseCopy[][]::new);
        variableCopies = layout.getVariableFeatures().stream()
                .<@Nullable VariableCopy>map(this::planVariableCopy)
                .toArray(VariableCopy[]::new);
    }

    /**
     * Replaces the content of {@code output}. Each header has {@code tag}, and an ID and a revision of 0.
     *
     * @param input exactly {@code rowCount} rows in its first {@code size} bytes, and at least 8 more bytes
     */
    void convertRows(byte[] input, int size, int rowCount, int tag, RowBuffer output) {
        output.clear();
        int end = 0;
        for (int row = 0; row < rowCount; row++) {
            int start = end;
            for (SourceGroup group : groups) {
                end = group.locateParts(input, end, size);
            }
            convertRow(input, end - start, tag, output);
        }
        if (end != size) {
            throw invalidArgument("%d packed rows have %d bytes, expected %d", rowCount, size, end);
        }
    }

    private void convertRow(byte[] input, int inputSize, int tag, RowBuffer buffer) {
        int rowOffset = buffer.getSize();
        // A sparse value grows by 2 bytes, and every part of the tail by its header and its padding.
        byte[] output = buffer.reserveRow(layout.getTailOffset()
                + 3L * inputSize
                + (long) MAX_PART_OVERHEAD * (sparseCopies.length + variableCopies.length));
        for (FixedCopy copy : fixedCopies) {
            System.arraycopy(
                    input, copy.group.offset + copy.groupOffset, output, rowOffset + copy.rowOffset, copy.size);
        }
        outputOffset = rowOffset + layout.getTailOffset();
        requiredBytes = 0;
        for (SparseCopy[] copies : sparseCopies) {
            appendSparseSection(copies, input, output);
        }
        for (VariableCopy copy : variableCopies) {
            appendVariableValue(copy, input, output);
        }
        int header = rowOffset + layout.getHeaderOffset();
        Bytes.setLong(output, header, 0);
        Bytes.setLong(output, header + RowLayout.REVISION_OFFSET, 0);
        Bytes.setInt(output, header + RowLayout.TAG_OFFSET, tag);
        Bytes.setInt(output, header + RowLayout.REQUIRED_BYTES_OFFSET, requiredBytes);
        buffer.finishRow(outputOffset);
    }

    private void appendSparseSection(SparseCopy[] copies, byte[] input, byte[] output) {
        int countOffset = outputOffset;
        outputOffset += Integer.BYTES;
        int count = 0;
        int entrySize = 0;
        for (SparseCopy copy : copies) {
            count += appendSparseValues(copy, input, output);
            entrySize = Short.BYTES + copy.group.sections[copy.section].width();
        }
        Bytes.setInt(output, countOffset, count);
        if (count > 0) {
            short lastIndex = Bytes.getShort(output, outputOffset - entrySize);
            long lastValue = Bytes.getLong(output, outputOffset - entrySize + Short.BYTES);
            for (int index = 0; index < RowLayout.ENTRY_GROUP_LENGTH - 1; index++) {
                Bytes.setShort(output, outputOffset + index * entrySize, lastIndex);
                Bytes.setLong(output, outputOffset + index * entrySize + Short.BYTES, lastValue);
            }
            outputOffset += (RowLayout.padEntryCount(count) - count) * entrySize;
        }
    }

    /** Returns the number of entries. It copies 8 bytes whatever the width. */
    private int appendSparseValues(SparseCopy copy, byte[] input, byte[] output) {
        GroupLayout.SparseSection section = copy.group.sections[copy.section];
        int width = section.width();
        int source = copy.group.sectionOffsets[copy.section];
        int count = 0;
        for (int bit = 0; bit < section.bitCount(); bit += Long.SIZE) {
            long word = section.getPresenceWord(input, copy.group.offset, bit);
            for (; word != 0; word &= word - 1, source += width) {
                int targetIndex = copy.targetIndexes[bit + Long.numberOfTrailingZeros(word)];
                int entry = outputOffset + count * (Short.BYTES + width);
                Bytes.setShort(output, entry, (short) (targetIndex << RowLayout.INDEX_SHIFT));
                Bytes.setLong(output, entry + Short.BYTES, Bytes.getLong(input, source));
                // There is no branch on a dropped feature, whose entry the next one overwrites.
                count += ~targetIndex >>> (Integer.SIZE - 1);
            }
        }
        outputOffset += count * (Short.BYTES + width);
        requiredBytes += count * width;
        return count;
    }

    private void appendVariableValue(@Nullable VariableCopy copy, byte[] input, byte[] output) {
        int sizeOffset = outputOffset;
        outputOffset += Integer.BYTES;
        int size = RowLayout.NULL_SIZE;
        if (copy != null) {
            int start = copy.group.variableOffsets[copy.index];
            int packedSize = copy.group.variableOffsets[copy.index + 1] - start;
            if (packedSize > 0) {
                size = packedSize - copy.lengthSize;
                System.arraycopy(input, start + copy.lengthSize, output, outputOffset, size);
                outputOffset += size;
                requiredBytes += packedSize;
            }
        }
        Bytes.setInt(output, sizeOffset, size);
    }

    /** Joins the features that are adjacent in both forms. */
    private FixedCopy[] planFixedCopies() {
        List<FixedCopy> copies = new ArrayList<>();
        for (RowLayout.Section section : layout.getFixedSections()) {
            for (Feature feature : section.features()) {
                SourceGroup group = findGroup(feature);
                if (group != null) {
                    int groupOffset = group.layout.getFixedOffset(group.layout.indexOf(feature));
                    addCopy(
                            copies,
                            new FixedCopy(group, groupOffset, layout.getFixedOffset(feature), feature.getValueSize()));
                }
            }
        }
        return copies.toArray(FixedCopy[]::new);
    }

    private static void addCopy(List<FixedCopy> copies, FixedCopy copy) {
        FixedCopy last = copies.isEmpty() ? null : copies.getLast();
        if (last != null
                && last.group.equals(copy.group)
                && last.groupOffset + last.size == copy.groupOffset
                && last.rowOffset + last.size == copy.rowOffset) {
            copies.set(
                    copies.size() - 1,
                    new FixedCopy(last.group, last.groupOffset, last.rowOffset, last.size + copy.size));
        } else {
            copies.add(copy);
        }
    }

    private SparseCopy[] planSparseCopies(RowLayout.Section target) {
        Map<Feature, Integer> indexes = new HashMap<>();
        target.features().forEach(feature -> indexes.put(feature, indexes.size()));
        List<SparseCopy> copies = new ArrayList<>();
        for (SourceGroup group : groups) {
            for (int index = 0; index < group.sections.length; index++) {
                GroupLayout.SparseSection section = group.sections[index];
                int[] targetIndexes = IntStream.range(section.firstBit(), section.firstBit() + section.bitCount())
                        .mapToObj(bit -> group.layout.getFeatures().get(group.layout.getFeatureOfBit(bit)))
                        .mapToInt(feature -> indexes.getOrDefault(feature, -1))
                        .toArray();
                if (Ints.max(targetIndexes) >= 0) {
                    copies.add(new SparseCopy(group, index, targetIndexes));
                }
            }
        }
        return copies.toArray(SparseCopy[]::new);
    }

    private @Nullable VariableCopy planVariableCopy(Feature feature) {
        SourceGroup group = findGroup(feature);
        return group == null
                ? null
                : new VariableCopy(
                        group,
                        Ints.indexOf(group.variableFeatures, group.layout.indexOf(feature)),
                        feature.isVariableLength() ? Integer.BYTES : 0);
    }

    private @Nullable SourceGroup findGroup(Feature feature) {
        return Arrays.stream(groups)
                .filter(group -> group.layout.indexOf(feature) >= 0)
                .findFirst()
                .orElse(null);
    }
}
