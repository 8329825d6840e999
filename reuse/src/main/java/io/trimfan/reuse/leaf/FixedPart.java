package io.trimfan.reuse.leaf;

import com.google.common.primitives.Longs;
import io.trimfan.core.row.GroupLayout;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The non-nullable scalars and vectors of one element width, as a packed group has them. */
final class FixedPart implements RowPart {
    private final GroupLayout.FixedSection section;
    private final ElementTransposer transposer;
    private final int[] columnIndexes;
    private final int[] elementCounts;
    private final int[] targetOffsets;
    private long[] addresses = new long[0];
    private int rowCount;

    FixedPart(GroupLayout layout, GroupLayout.FixedSection section, int firstColumn, ElementTransposer transposer) {
        this.section = section;
        this.transposer = transposer;
        int[] members = IntStream.range(0, layout.getFeatures().size())
                .filter(index -> section.contains(layout.getFixedOffset(index)))
                .toArray();
        columnIndexes = Arrays.stream(members).map(index -> firstColumn + index).toArray();
        elementCounts = Arrays.stream(members)
                .map(index -> layout.getFeatures().get(index).getElementCount())
                .toArray();
        targetOffsets = new int[section.size() / section.width()];
    }

    @Override
    public void convertRow(RowConverter converter) {
        System.arraycopy(
                converter.input,
                converter.groupOffset + section.offset(),
                converter.output,
                converter.outputOffset,
                section.size());
        converter.outputOffset += section.size();
    }

    @Override
    public void measureColumns(long[] cursors, int newRowCount, CandidateColumns columns) {
        rowCount = newRowCount;
        addresses = Longs.ensureCapacity(addresses, rowCount, rowCount / 4);
        System.arraycopy(cursors, 0, addresses, 0, rowCount);
        long size = section.size();
        for (int row = 0; row < newRowCount; row++) {
            cursors[row] += size;
        }
        for (int member = 0; member < columnIndexes.length; member++) {
            columns.valueSizes[columnIndexes[member]] = (long) elementCounts[member] * section.width() * rowCount;
        }
    }

    @Override
    public void writeColumns(MemorySegment payload, CandidateColumns columns) {
        int elementIndex = 0;
        for (int member = 0; member < columnIndexes.length; member++) {
            for (int element = 0; element < elementCounts[member]; element++) {
                targetOffsets[elementIndex++] =
                        columns.valueOffsets[columnIndexes[member]] + element * section.width() * rowCount;
            }
        }
        transposer.transposeRows(addresses, rowCount, section.width(), payload, targetOffsets);
    }
}
