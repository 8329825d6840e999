package io.trimfan.core.row;

import com.google.common.primitives.Ints;
import io.trimfan.core.Prefetch;
import io.trimfan.core.column.ColumnSource;
import io.trimfan.core.row.GroupLayout.FixedSection;
import io.trimfan.core.row.GroupLayout.SparseSection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Turns packed rows of one layout into payload columns, which stay valid until the next {@link #reset}. Columns
 * are feature indexes of the layout. It reuses its memory, and is not thread-safe.
 */
public final class GroupTransposer {
    /** The best number of rows for {@link #loadRows}: whole tiles, which stay in the CPU cache for all sections. */
    public static final int BLOCK_ROW_COUNT = 64;

    private final GroupLayout layout;
    private final List<SectionColumns> sections = new ArrayList<>();

    private final ColumnBuffer columns;

    private int[] cursors = new int[0];

    /** Creates a transposer that provides at least the features whose indexes are in {@code featureIndexes}. */
    public GroupTransposer(GroupLayout layout, BitSet featureIndexes) {
        this.layout = layout;
        columns = new ColumnBuffer(layout.features.length);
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

    /** Does {@link #reset}, {@link #loadRows} and {@link #finish} for rows that are probably in no CPU cache. */
    public void transposeRows(PackedRows rows) {
        reset(rows.rowCount());
        for (int fromRow = 0; fromRow < rows.rowCount(); fromRow += BLOCK_ROW_COUNT) {
            int toRow = Math.min(fromRow + BLOCK_ROW_COUNT, rows.rowCount());
            rows.prefetchRows(fromRow, toRow);
            loadRows(rows, fromRow, toRow);
        }
        finish();
    }

    public void reset(int rowCount) {
        cursors = Ints.ensureCapacity(cursors, rowCount, 0);
        columns.reset(rowCount);
        for (SectionColumns section : sections) {
            section.reset(rowCount);
        }
    }

    /** Loads the next rows, {@code [fromRow, toRow)}, which need to be valid only during this call. */
    public void loadRows(PackedRows rows, int fromRow, int toRow) {
        for (int row = fromRow; row < toRow; row++) {
            cursors[row] = rows.offsets()[row] + layout.prefixSize;
        }
        for (SectionColumns section : sections) {
            section.loadRows(rows, cursors, fromRow, toRow);
        }
    }

    /** Completes the columns, once every row is loaded. */
    public void finish() {
        for (SectionColumns section : sections) {
            section.finish();
        }
    }

    /** Returns a view of the columns of whichever rows were transposed last. */
    public ColumnSource getColumns() {
        return columns;
    }

    /** Returns the bytes of scratch memory held, which follow the largest batch so far. */
    public long getRetainedSize() {
        long size = columns.getBytes().length;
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
            sections.add(
                    new FixedColumns(layout, section.width(), Arrays.copyOfRange(members, first, last + 1), columns));
            first = last + 1;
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
            sections.add(new SparseColumns(layout, section, columns));
            for (int column = 0; column < section.bitCount(); column++) {
                int index = layout.featureByBit[section.firstBit() + column];

                remainingCount -= featureIndexes.get(index) ? 1 : 0;
            }
        }
        for (int index : layout.variableFeatures) {
            if (remainingCount == 0) {
                return;
            }
            sections.add(new VariableColumn(layout, index, columns));

            remainingCount -= featureIndexes.get(index) ? 1 : 0;
        }
    }
}
