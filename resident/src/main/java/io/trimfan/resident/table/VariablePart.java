package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.feature.Feature;

/** One list, string or nullable vector. */
final class VariablePart implements RowPart {
    private final Feature feature;
    private final int featureIndex;
    private final ColumnTile tile;
    private final ElementTransposer transposer;

    // Both are empty for a list or string, whose elements a scorer reads from the rows.
    private final ElementMatrix[] matrices;
    private final long[] vectorAddresses;

    private long presenceAddress;
    private int valueCount;

    VariablePart(Feature feature, ColumnTile tile, ElementTransposer transposer) {
        this.feature = feature;
        this.tile = tile;
        this.transposer = transposer;
        featureIndex = tile.getSignature().indexOf(feature.name());
        matrices = feature.isVariableLength()
                ? new ElementMatrix[0]
                : new ElementMatrix[] {new ElementMatrix(feature.type().getByteWidth(), 0, feature.getElementCount())};
        vectorAddresses = new long[matrices.length * Long.SIZE];
    }

    @Override
    public long assignMemory(long address, int rowCapacity) {
        presenceAddress = address;
        tile.setPresenceAddress(featureIndex, address, 0);
        long end = address + RowLayout.alignToLine(rowCapacity / Byte.SIZE);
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
    public void loadBlock(BlockRows block, int firstRow) {
        long[] cursors = block.cursors;
        int widthShift = Integer.numberOfTrailingZeros(feature.type().getByteWidth());
        int count = 0;
        long presence = 0;
        for (int row = 0; row < block.rowCount; row++) {
            int size = ALL.get(INT, boundAddress(cursors[row]));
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
}
