package io.trimfan.reuse.leaf;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;

import io.trimfan.core.Bytes;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import java.util.List;

/** One list, string or nullable vector: an int32 size in bytes, which is -1 for null, and the elements. */
final class VariablePart implements GroupPart {
    private static final int NULL_SIZE = -1;

    private final GroupLayout layout;
    private final int indexInGroup;
    private final Feature feature;
    private final int featureIndex;
    private final ColumnTile tile;
    private final ElementTransposer transposer;

    // Both are empty for a list or string, whose elements a scorer reads from the rows.
    private final ElementMatrix[] matrices;
    private final long[] vectorAddresses;

    private long presenceAddress;
    private int valueCount;

    VariablePart(GroupLayout layout, int indexInGroup, ColumnTile tile, ElementTransposer transposer) {
        this.layout = layout;
        this.indexInGroup = indexInGroup;
        this.tile = tile;
        this.transposer = transposer;
        feature = layout.getFeatures().get(indexInGroup);
        featureIndex = tile.getSignature().indexOf(feature.name());
        matrices = feature.isVariableLength()
                ? new ElementMatrix[0]
                : new ElementMatrix[] {new ElementMatrix(feature.type().getByteWidth(), 0, feature.getElementCount())};
        vectorAddresses = new long[matrices.length * Long.SIZE];
    }

    @Override
    public void convertValues(RowConverter converter) {
        int size = NULL_SIZE;
        if (layout.isPresent(indexInGroup, converter.input, converter.groupOffset)) {
            size = layout.getVariableSize(indexInGroup, converter.input, converter.inputOffset) - getLengthSize();
            converter.inputOffset += getLengthSize();
        }
        Bytes.setInt(converter.output, converter.outputOffset, size);
        converter.outputOffset += Integer.BYTES;
        converter.copyBytes(Math.max(size, 0));
    }

    @Override
    public List<Feature> getFeatures() {
        return List.of(feature);
    }

    @Override
    public int getSize(int header) {
        return Integer.BYTES + Math.max(header, 0);
    }

    @Override
    public int getRequiredBytes(int header) {
        return header == NULL_SIZE ? 0 : getLengthSize() + header;
    }

    @Override
    public void appendValues(byte[] row, int partOffset, int[] outputIndexes, byte[] output, int outputPartOffset) {
        System.arraycopy(row, partOffset, output, outputPartOffset, getSize(row, partOffset));
    }

    @Override
    public long assignMemory(long address, int rowCapacity) {
        presenceAddress = address;
        tile.setPresenceAddress(featureIndex, address, 0);
        long end = address + RowMemory.alignSize(rowCapacity / Byte.SIZE);
        for (ElementMatrix matrix : matrices) {
            end = matrix.assignMemory(end, rowCapacity);
            tile.setValueAddress(featureIndex, matrix.getColumnAddress(0), matrix.getStride());
        }
        return end;
    }

    @Override
    public void startTile() {
        valueCount = 0;
    }

    @Override
    public void loadBlock(long[] cursors, int firstRow, int rowCount) {
        int widthShift = Integer.numberOfTrailingZeros(feature.type().getByteWidth());
        int count = 0;
        long presence = 0;
        for (int row = 0; row < rowCount; row++) {
            int size = ALL.get(INT, cursors[row]);
            long address = cursors[row] + Integer.BYTES;
            cursors[row] = address + Math.max(size, 0);
            // There is no branch on null, whose entry the next value overwrites.
            if (matrices.length == 0) {
                tile.setList(featureIndex, valueCount + count, address, size >>> widthShift);
            } else {
                vectorAddresses[count] = address;
            }
            int present = ~size >>> (Integer.SIZE - 1);
            count += present;
            presence |= (long) present << row;
        }
        ALL.set(LONG, presenceAddress + firstRow / Byte.SIZE, presence);
        if (matrices.length > 0 && count > 0) {
            transposer.transposeRows(vectorAddresses, count, matrices, valueCount);
        }
        valueCount += count;
    }

    @Override
    public void finishTile(int rowCount) {
        tile.setValueCount(featureIndex, valueCount);
    }

    private int getLengthSize() {
        return feature.isVariableLength() ? Integer.BYTES : 0;
    }
}
