package io.trimfan.reuse.leaf;

import io.trimfan.core.Bytes;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A row's header, and the non-nullable scalars and vectors of all its groups, by descending element width. It starts at a
 * cache line, so no vector load spans two lines, or touches a line of another row.
 */
final class FixedPart implements RowPart {
    /** Where a fixed section of a packed group goes in a cached row. */
    private record SectionCopy(int groupOffset, int rowOffset, int size) {}

    private record Member(int featureIndex, ElementMatrix matrix, int firstElement) {}

    private final ColumnTile tile;
    private final ElementTransposer transposer;
    private final List<List<SectionCopy>> copiesByGroup = new ArrayList<>();
    private final List<Member> members = new ArrayList<>();
    private final Map<Feature, Integer> offsets = new LinkedHashMap<>();
    private final int[] featureIndexes;
    private final ElementMatrix[] matrices;
    private final int size;

    FixedPart(List<GroupLayout> layouts, ColumnTile tile, ElementTransposer transposer) {
        this.tile = tile;
        this.transposer = transposer;
        layouts.forEach(_ -> copiesByGroup.add(new ArrayList<>()));
        List<ElementMatrix> usedMatrices = new ArrayList<>();
        int word = RowMemory.HEADER_SIZE / Integer.BYTES;
        for (int width = Long.BYTES; width > 0; width /= 2) {
            ElementMatrix matrix = addSections(layouts, width, word);
            if (matrix.endWord > word) {
                usedMatrices.add(matrix);
            }
            word = matrix.endWord;
        }
        matrices = usedMatrices.toArray(ElementMatrix[]::new);
        featureIndexes = members.stream().mapToInt(Member::featureIndex).toArray();
        size = word * Integer.BYTES;
    }

    /** Returns the size of this part, including the header. */
    int getSize() {
        return size;
    }

    /** Returns the offset of each feature in a row, in ascending order. Callers must not modify it. */
    Map<Feature, Integer> getOffsets() {
        return offsets;
    }

    /** Copies the fixed sections of the converter's current group to the row at {@code rowOffset} of its output. */
    void convertGroup(RowConverter converter, int groupIndex, int rowOffset) {
        List<SectionCopy> copies = copiesByGroup.get(groupIndex);
        for (int index = 0; index < copies.size(); index++) {
            SectionCopy copy = copies.get(index);
            System.arraycopy(
                    converter.input,
                    converter.groupOffset + copy.groupOffset,
                    converter.output,
                    rowOffset + copy.rowOffset,
                    copy.size);
        }
    }

    @Override
    public long assignMemory(long address, int rowCapacity) {
        long end = address;
        for (ElementMatrix matrix : matrices) {
            end = matrix.assignMemory(end, rowCapacity);
        }
        for (Member member : members) {
            tile.setValueAddress(
                    member.featureIndex,
                    member.matrix.getColumnAddress(member.firstElement),
                    member.matrix.getStride());
        }
        return end;
    }

    @Override
    public void loadBlock(long[] cursors, int firstRow, int rowCount) {
        if (matrices.length > 0) {
            transposer.transposeRows(cursors, rowCount, matrices, firstRow);
        }
        advanceCursors(cursors, rowCount);
    }

    @Override
    public void assignColumns(WordLayout wordLayout) {
        for (Member member : members) {
            wordLayout.setPackedOffset(
                    member.featureIndex,
                    member.matrix.firstWord * Integer.BYTES + member.firstElement * member.matrix.width);
        }
    }

    /** Returns the number of columns that {@link #loadWords} writes, which include the header's. */
    int getWordColumnCount() {
        return RowMemory.alignSize(size) / Integer.BYTES;
    }

    @Override
    public void loadWords(long[] cursors, int rowCount, long block, boolean ordered) {
        if (matrices.length > 0) {
            transposer.transposeWords(cursors, rowCount, size, block);
        }
        advanceCursors(cursors, rowCount);
    }

    private void advanceCursors(long[] cursors, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            cursors[row] += size;
        }
    }

    @Override
    public void finishTile(int rowCount) {
        for (int featureIndex : featureIndexes) {
            tile.setValueCount(featureIndex, rowCount);
        }
    }

    /** Places the groups' sections of one width back to back from {@code firstWord}. */
    private ElementMatrix addSections(List<GroupLayout> layouts, int width, int firstWord) {
        int totalSize = Bytes.checkSize(layouts.stream()
                .flatMap(layout -> layout.getFixedSections().stream())
                .filter(section -> section.width() == width)
                .mapToLong(GroupLayout.FixedSection::size)
                .sum());
        ElementMatrix matrix = new ElementMatrix(width, firstWord, totalSize / width);
        int offset = 0;
        for (int groupIndex = 0; groupIndex < layouts.size(); groupIndex++) {
            GroupLayout layout = layouts.get(groupIndex);
            for (GroupLayout.FixedSection section : layout.getFixedSections()) {
                if (section.width() == width) {
                    int rowOffset = firstWord * Integer.BYTES + offset;
                    copiesByGroup.get(groupIndex).add(new SectionCopy(section.offset(), rowOffset, section.size()));
                    addMembers(layout, section, matrix, offset);
                    offset += section.size();
                }
            }
        }
        return matrix;
    }

    private void addMembers(GroupLayout layout, GroupLayout.FixedSection section, ElementMatrix matrix, int offset) {
        List<Feature> features = layout.getFeatures();
        for (int index = 0; index < features.size(); index++) {
            if (section.contains(layout.getFixedOffset(index))) {
                int firstElement = (offset + layout.getFixedOffset(index) - section.offset()) / matrix.width;
                offsets.put(features.get(index), matrix.firstWord * Integer.BYTES + firstElement * matrix.width);
                members.add(new Member(
                        tile.getSignature().indexOf(features.get(index).name()), matrix, firstElement));
            }
        }
    }
}
