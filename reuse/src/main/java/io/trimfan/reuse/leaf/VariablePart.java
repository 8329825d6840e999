package io.trimfan.reuse.leaf;

import com.google.common.primitives.Longs;
import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** One list, string or nullable vector: an int32 size in bytes, which is -1 for null, and the elements. */
final class VariablePart implements RowPart {
    private static final int NULL_SIZE = -1;

    private final GroupLayout layout;
    private final int featureIndex;
    private final Feature feature;
    private final int column;
    private final ElementTransposer transposer;
    private final int[] targetOffsets;

    /** The address of the elements of each non-null value. */
    private long[] addresses = new long[0];

    private int valueCount;

    VariablePart(GroupLayout layout, int featureIndex, int column, ElementTransposer transposer) {
        this.layout = layout;
        this.featureIndex = featureIndex;
        this.column = column;
        this.transposer = transposer;
        feature = layout.getFeatures().get(featureIndex);
        targetOffsets = new int[feature.getElementCount()];
    }

    @Override
    public void convertRow(RowConverter converter) {
        int size = NULL_SIZE;
        if (layout.isPresent(featureIndex, converter.input, converter.groupOffset)) {
            size = layout.getVariableSize(featureIndex, converter.input, converter.inputOffset) - getLengthSize();
            converter.inputOffset += getLengthSize();
        }
        Bytes.setInt(converter.output, converter.outputOffset, size);
        converter.outputOffset += Integer.BYTES;
        converter.copyBytes(Math.max(size, 0));
    }

    @Override
    public void measureColumns(long[] cursors, int rowCount, CandidateColumns columns) {
        addresses = Longs.ensureCapacity(addresses, rowCount, rowCount / 4);
        int firstBit = columns.getFirstBit(column);
        int count = 0;
        long totalSize = 0;
        for (int row = 0; row < rowCount; row++) {
            int size = RowMemory.ALL.get(RowMemory.INT, cursors[row]);
            cursors[row] += Integer.BYTES;
            if (size != NULL_SIZE) {
                addresses[count++] = cursors[row];
                cursors[row] += size;
                totalSize += size;
                if (feature.nullable()) {
                    columns.setBit(firstBit + row);
                }
            }
        }
        valueCount = count;
        columns.valueSizes[column] = totalSize + (long) count * getLengthSize();
    }

    @Override
    public void writeColumns(MemorySegment payload, CandidateColumns columns) {
        int width = feature.type().getByteWidth();
        int offset = columns.valueOffsets[column];
        if (feature.isVariableLength()) {
            writeLists(payload, offset, Integer.numberOfTrailingZeros(width));
        } else {
            Arrays.setAll(targetOffsets, element -> offset + element * width * valueCount);
            transposer.transposeRows(addresses, valueCount, width, payload, targetOffsets);
        }
    }

    private void writeLists(MemorySegment payload, long lengthOffset, int widthShift) {
        long elementOffset = lengthOffset + (long) valueCount * Integer.BYTES;
        for (int index = 0; index < valueCount; index++) {
            int size = RowMemory.ALL.get(RowMemory.INT, addresses[index] - Integer.BYTES);
            payload.set(RowMemory.INT, lengthOffset + (long) index * Integer.BYTES, size >>> widthShift);
            Vectors.copyWithSurplus(addresses[index], payload, elementOffset, size);
            elementOffset += size;
        }
    }

    private int getLengthSize() {
        return feature.isVariableLength() ? Integer.BYTES : 0;
    }

    /** Whether {@link #writeColumns} may overwrite up to {@link RowMemory#PADDING_SIZE} bytes after its column. */
    boolean writesSurplus() {
        return feature.isVariableLength();
    }
}
