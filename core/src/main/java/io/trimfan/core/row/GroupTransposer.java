package io.trimfan.core.row;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.trimfan.core.Prefetch;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.column.ColumnSource;
import io.trimfan.core.column.PayloadWriter;
import io.trimfan.core.row.GroupLayout.FixedSection;
import io.trimfan.core.row.GroupLayout.SparseSection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns packed rows of one layout into payload columns, which stay valid until the next {@link #transposeRows}. Columns
 * are feature indexes of the layout. It reuses its memory, and is not thread-safe.
 */
public final class GroupTransposer implements ColumnSource {

    private static final int BLOCK_ROW_COUNT = 64;

    private final GroupLayout layout;
    private final List<SectionColumns> sections = new ArrayList<>();

    // By feature index.
    private final @Nullable SectionColumns[] sectionByFeature;
    private final int[] firstColumns;
    private final int[] elementCounts;

    private int[] cursors = new int[0];

    /** Creates a transposer that provides at least the features whose indexes are in {@code featureIndexes}. */
    public GroupTransposer(GroupLayout layout, BitSet featureIndexes) {
        this.layout = layout;
        sectionByFeature = new SectionColumns[layout.features.length];
        firstColumns = new int[layout.features.length];
        elementCounts = Arrays.stream(layout.features)
                .mapToInt(Feature::getElementCount)
                .toArray();
        for (FixedSection section : layout.fixedSections) {
            addFixedColumns(section, featureIndexes);
        }
        addVariableSizeColumns(featureIndexes);
    }

    /** Returns a transposer of every feature. */
    public static GroupTransposer of(GroupLayout layout) {
        BitSet featureIndexes = new BitSet();
        featureIndexes.set(0, layout.features.length);
        return new GroupTransposer(layout, featureIndexes);
    }

    public void transposeRows(PackedRows rows) {
        int rowCount = rows.rowCount();
        cursors = Ints.ensureCapacity(cursors, rowCount, 0);
        for (SectionColumns section : sections) {
            section.reset(rowCount);
        }
        for (int fromRow = 0; fromRow < rowCount; fromRow += BLOCK_ROW_COUNT) {
            int toRow = Math.min(fromRow + BLOCK_ROW_COUNT, rowCount);
            long sum = 0;
            // touchRow waits for a row's size, so a loop of independent loads reads the sizes first.
            for (int row = fromRow; row < toRow; row++) {
                cursors[row] = rows.offsets()[row] + layout.prefixSize;
                sum += RowFormat.getGroupSize(rows.arrays()[row], rows.offsets()[row]);
            }
            for (int row = fromRow; row < toRow; row++) {
                sum += rows.touchRow(row);
            }
            Prefetch.consumeSum(sum);
            for (SectionColumns section : sections) {
                section.loadRows(rows, cursors, fromRow, toRow);
            }
        }
        sections.forEach(SectionColumns::finish);
    }

    @Override
    public long getValueSize(int[] columns) {
        long size = 0;
        for (int index : columns) {
            size += requireNonNull(sectionByFeature[index]).getValueSize(firstColumns[index], elementCounts[index]);
        }
        return size;
    }

    @Override
    public void writeColumns(int[] columns, PayloadWriter writer) {
        for (int index : columns) {
            requireNonNull(sectionByFeature[index]).writeFeature(firstColumns[index], elementCounts[index], writer);
        }
    }

    /** Returns the bytes of scratch memory held, which follow the largest batch so far. */
    public long getRetainedSize() {
        long size = 0;
        for (SectionColumns section : sections) {
            size += section.getRetainedSize();
        }
        return size;
    }

    /** Covers the requested features with ranges. Only a gap of a whole cache line is worth skipping. */
    private void addFixedColumns(FixedSection section, BitSet featureIndexes) {
        int[] offsets = layout.fixedOffsets;
        int[] members = featureIndexes.stream()
                .filter(index -> section.contains(offsets[index]))
                .toArray();
        int first = 0;
        for (int last = 0; last < members.length; last++) {
            int end = offsets[members[last]] + layout.features[members[last]].getValueSize();
            if (last + 1 < members.length && offsets[members[last + 1]] - end < Prefetch.CACHE_LINE_SIZE) {
                continue;
            }
            int start = offsets[members[first]];
            sections.add(new FixedColumns(section.width(), start, end - start));
            for (; first <= last; first++) {
                assignColumn(members[first], (offsets[members[first]] - start) / section.width());
            }
        }
    }

    /** Each part after the prefix starts where the previous one ends, so only trailing parts can be skipped. */
    private void addVariableSizeColumns(BitSet featureIndexes) {
        long remainingCount = featureIndexes.stream()
                .filter(index -> layout.fixedOffsets[index] < 0)
                .count();
        for (SparseSection section : layout.sparseSections) {
            if (remainingCount == 0) {
                return;
            }
            sections.add(new SparseColumns(section));
            for (int column = 0; column < section.bitCount(); column++) {
                int index = layout.featureByBit[section.firstBit() + column];
                assignColumn(index, column);
                remainingCount -= featureIndexes.get(index) ? 1 : 0;
            }
        }
        for (int index : layout.variableFeatures) {
            if (remainingCount == 0) {
                return;
            }
            sections.add(VariableColumn.of(layout, index));
            assignColumn(index, 0);
            remainingCount -= featureIndexes.get(index) ? 1 : 0;
        }
    }

    private void assignColumn(int featureIndex, int column) {
        sectionByFeature[featureIndex] = sections.getLast();
        firstColumns[featureIndex] = column;
    }
}
