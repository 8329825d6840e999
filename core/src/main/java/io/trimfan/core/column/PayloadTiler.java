package io.trimfan.core.column;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.feature.Feature;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;

/** Points a tile at consecutive rows of a validated payload. Only the payload's end is copied, to pad it. Not thread-safe. */
final class PayloadTiler {
    private final ColumnBatch batch;
    private final ColumnTile tile;
    private final int firstPerCandidateIndex;
    private final int[] listFeatures;

    // By the batch's feature index.
    private final int[] tileIndexes;
    private final byte[] byteWidths;
    /** The number of non-null values before the next tile. */
    private final int[] valueCursors;

    /** By index in {@code listFeatures}, the address of the next tile's first element. */
    private final long[] elementCursors;

    private MemorySegment paddedCopy =
            NativeMemory.allocateAligned(getTailSize(ColumnTile.MAX_ROW_COUNT) + ColumnTile.PADDING_SIZE);
    private long payloadAddress;

    /** The signature of {@code tile} must contain that of {@code batch}. */
    PayloadTiler(ColumnBatch batch, ColumnTile tile) {
        this.batch = batch;
        this.tile = tile;
        List<Feature> features = batch.getSignature().getFeatures();
        firstPerCandidateIndex = (int) features.stream()
                .filter(feature -> !feature.scope().isPerCandidate())
                .count();
        listFeatures = IntStream.range(0, features.size())
                .filter(index -> features.get(index).isVariableLength())
                .toArray();
        tileIndexes = new int[features.size()];
        byteWidths = new byte[features.size()];
        for (int index = 0; index < features.size(); index++) {
            tileIndexes[index] = tile.getSignature().indexOf(features.get(index).name());
            byteWidths[index] = (byte) features.get(index).type().getByteWidth();
        }
        valueCursors = new int[features.size()];
        elementCursors = new long[listFeatures.length];
    }

    /** Implements {@link TiledBatch#loadTile}. */
    ColumnTile loadTile(int firstRow, int maxRowCount) {
        int rowCount = Math.min(maxRowCount, batch.getRowCount() - firstRow);
        tile.setRowCount(rowCount);
        if (firstRow == 0) {
            padPayload(rowCount);
            locateSharedColumns();
        }
        locateCandidateColumns(firstRow, rowCount);
        for (int list = 0; list < listFeatures.length; list++) {
            if (firstRow == 0 || listFeatures[list] >= firstPerCandidateIndex) {
                locateLists(list, firstRow);
            }
        }
        return tile;
    }

    private void padPayload(int tileRowCount) {
        MemorySegment payload = batch.getSegment();
        long size = payload.byteSize();
        long copiedSize = payload.isNative() ? Math.min(size, getTailSize(tileRowCount)) : size;
        paddedCopy = NativeMemory.ensureCapacity(paddedCopy, copiedSize + ColumnTile.PADDING_SIZE);
        MemorySegment.copy(payload, size - copiedSize, paddedCopy, 0, copiedSize);
        payloadAddress = payload.isNative() ? payload.address() : paddedCopy.address();
        tile.relocateRange(payloadAddress + size - copiedSize, copiedSize, paddedCopy.address());
    }

    /** A column that starts before this many last bytes of a payload has its padding inside the payload. */
    private static long getTailSize(int tileRowCount) {
        return (long) tileRowCount * Long.BYTES + ColumnTile.PADDING_SIZE;
    }

    private void locateSharedColumns() {
        for (int index = 0; index < firstPerCandidateIndex; index++) {
            tile.setValueAddress(tileIndexes[index], payloadAddress + batch.getValueOffset(index), byteWidths[index]);
            tile.setValueCount(tileIndexes[index], batch.getValueCount(index));
        }
    }

    private void locateCandidateColumns(int firstRow, int rowCount) {
        int batchRowCount = batch.getRowCount();
        for (int index = firstPerCandidateIndex; index < tileIndexes.length; index++) {
            int totalCount = batch.getValueCount(index);
            int firstValue = firstRow == 0 ? 0 : valueCursors[index];
            int valueCount = rowCount;
            if (totalCount < batchRowCount) {
                long firstBit = batch.getFirstPresenceBit(index) + firstRow;
                tile.setPresenceAddress(
                        tileIndexes[index],
                        tile.relocateAddress(payloadAddress + (firstBit >>> 3)),
                        (int) firstBit & (Byte.SIZE - 1));
                valueCount = firstRow + rowCount == batchRowCount
                        ? totalCount - firstValue
                        : batch.countPresent(firstBit, firstBit + rowCount);
            }
            long address = payloadAddress + batch.getValueOffset(index) + (long) firstValue * byteWidths[index];
            tile.setValueAddress(tileIndexes[index], address, totalCount * byteWidths[index]);
            tile.setValueCount(tileIndexes[index], valueCount);
            valueCursors[index] = firstValue + valueCount;
        }
    }

    private void locateLists(int list, int firstRow) {
        int index = listFeatures[list];
        int tileIndex = tileIndexes[index];
        int valueCount = tile.getValueCount(tileIndex);
        long firstValue = firstRow == 0 ? 0 : valueCursors[index] - valueCount;
        long lengthAddress = payloadAddress + batch.getValueOffset(index) + firstValue * Integer.BYTES;
        long address = firstRow == 0 ? payloadAddress + batch.getFirstElementOffset(index) : elementCursors[list];
        for (int value = 0; value < valueCount; value++) {
            int length = ALL.get(INT, lengthAddress + (long) value * Integer.BYTES);
            tile.setList(tileIndex, value, address, length);
            address += (long) length * byteWidths[index];
        }
        elementCursors[list] = address;
    }
}
