package io.trimfan.core.row;

import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One feature of the variable section: a list, a string or a nullable vector. */
final class VariableColumn implements SectionColumns {
    private final GroupLayout layout;
    private final int featureIndex;
    private final Feature feature;
    private final ColumnBuffer columns;

    /** Null for a list or string. */
    private final @Nullable MatrixTransposer vectorTransposer;

    private byte[] presence = new byte[0];
    private byte[] lengths = new byte[0];

    /** The elements of the non-null values in row order, in {@code [0, elementByteCount)}. */
    private byte[] elements = new byte[0];

    private int elementByteCount;
    private int presenceSize;
    private int valueCount;

    VariableColumn(GroupLayout layout, int featureIndex, ColumnBuffer columns) {
        this.layout = layout;
        this.featureIndex = featureIndex;
        this.columns = columns;
        feature = layout.features[featureIndex];
        vectorTransposer = feature.isVariableLength()
                ? null
                : new MatrixTransposer(feature.type().getByteWidth(), 0, feature.getValueSize());
    }

    @Override
    public void reset(int rowCount) {
        valueCount = 0;
        elementByteCount = 0;
        presenceSize = Math.ceilDiv(rowCount, Byte.SIZE);
        presence = Bytes.ensureCapacity(presence, presenceSize);
        Arrays.fill(presence, 0, presenceSize, (byte) 0);
        lengths = Bytes.ensureCapacity(lengths, feature.isVariableLength() ? (long) rowCount * Integer.BYTES : 0);
    }

    @Override
    public void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow) {
        for (int row = fromRow; row < toRow; row++) {
            byte[] bytes = rows.arrays()[row];
            if (layout.isPresent(featureIndex, bytes, rows.offsets()[row])) {
                Bytes.setBit(presence, row);
                cursors[row] = loadValue(bytes, cursors[row]);
            }
        }
    }

    @Override
    public void finish() {
        if (feature.nullable()) {
            columns.setPresence(featureIndex, appendBytes(presence, presenceSize));
        }
        int lengthSize = feature.isVariableLength() ? valueCount * Integer.BYTES : 0;
        int offset = columns.allocateBytes((long) lengthSize + elementByteCount);
        columns.setValues(featureIndex, offset, lengthSize + elementByteCount);
        if (vectorTransposer == null) {
            System.arraycopy(lengths, 0, columns.getBytes(), offset, lengthSize);
            System.arraycopy(elements, 0, columns.getBytes(), offset + lengthSize, elementByteCount);
        } else {
            transposeVectors(vectorTransposer, offset);
        }
    }

    @Override
    public long getRetainedSize() {
        return (long) lengths.length + elements.length;
    }

    private void transposeVectors(MatrixTransposer matrix, int targetOffset) {
        byte[][] arrays = new byte[valueCount][];
        int[] offsets = new int[valueCount];
        Arrays.fill(arrays, elements);
        Arrays.setAll(offsets, index -> index * feature.getValueSize());
        matrix.transposeRows(arrays, offsets, 0, valueCount, columns.getBytes(), targetOffset, valueCount);
    }

    private int appendBytes(byte[] source, int size) {
        int offset = columns.allocateBytes(size);
        System.arraycopy(source, 0, columns.getBytes(), offset, size);
        return offset;
    }

    /** Appends the value at {@code offset}, and returns its end. */
    private int loadValue(byte[] bytes, int offset) {
        int start = offset;
        int end = offset + layout.getVariableSize(featureIndex, bytes, offset);
        if (feature.isVariableLength()) {
            Bytes.setInt(lengths, valueCount * Integer.BYTES, Bytes.getInt(bytes, offset));
            start += Integer.BYTES;
        }
        if (end - start > elements.length - elementByteCount) {
            elements = Bytes.ensureCapacity(elements, (long) elementByteCount + end - start);
        }
        System.arraycopy(bytes, start, elements, elementByteCount, end - start);
        elementByteCount += end - start;
        valueCount++;
        return end;
    }
}
