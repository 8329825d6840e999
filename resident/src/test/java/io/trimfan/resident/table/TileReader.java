package io.trimfan.resident.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.primitives.Ints;
import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.feature.Feature;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Reads a batch as a scorer does, and writes the plain payload of what it has read. */
final class TileReader {
    private final Feature feature;
    private final int featureIndex;
    private final BitSet presence = new BitSet();

    /** One per element of a vector. A list or string has its lengths and its elements. */
    private final List<ByteArrayOutputStream> streams;

    private TileReader(Feature feature, int featureIndex) {
        this.feature = feature;
        this.featureIndex = featureIndex;
        streams = Stream.generate(ByteArrayOutputStream::new)
                .limit(feature.isVariableLength() ? 2 : feature.getElementCount())
                .toList();
    }

    static byte[] rebuildPayload(TiledBatch batch, int maxTileRowCount) {
        List<Feature> features = batch.getSignature().getFeatures();
        TileReader[] readers = new TileReader[features.size()];
        Arrays.setAll(readers, index -> new TileReader(features.get(index), index));
        for (int firstRow = 0; firstRow < batch.getRowCount(); ) {
            ColumnTile tile = batch.loadTile(firstRow, maxTileRowCount);
            for (TileReader reader : readers) {
                reader.readColumn(tile, firstRow, batch.getRowCount());
            }
            firstRow += tile.getRowCount();
        }
        BitSet presence = new BitSet();
        int bitCount = 0;
        for (TileReader reader : readers) {
            if (reader.feature.nullable()) {
                int firstBit = bitCount;
                reader.presence.stream().forEach(row -> presence.set(firstBit + row));
                bitCount += reader.feature.scope().isPerCandidate() ? batch.getRowCount() : 1;
            }
        }
        ByteArrayOutputStream payload = new ByteArrayOutputStream();
        payload.writeBytes(Arrays.copyOf(presence.toByteArray(), Math.ceilDiv(bitCount, Byte.SIZE)));
        for (TileReader reader : readers) {
            reader.streams.forEach(stream -> payload.writeBytes(stream.toByteArray()));
        }
        return payload.toByteArray();
    }

    private void readColumn(ColumnTile tile, int firstRow, int batchRowCount) {
        if (feature.scope().isPerCandidate()) {
            for (int row = 0; row < tile.getRowCount(); row++) {
                presence.set(firstRow + row, (tile.getPresenceWord(featureIndex, row / Long.SIZE) & (1L << row)) != 0);
            }
            readValues(tile);
        } else if (firstRow + tile.getRowCount() == batchRowCount) {
            // The last tile must still have the user and context values.
            presence.set(0, tile.getValueCount(featureIndex) == 1);
            readValues(tile);
        }
    }

    private void readValues(ColumnTile tile) {
        long width = feature.type().getByteWidth();
        int valueCount = tile.getValueCount(featureIndex);
        if (feature.isVariableLength()) {
            for (int value = 0; value < valueCount; value++) {
                int length = tile.getListLength(featureIndex, value);
                streams.getFirst().writeBytes(Ints.toByteArray(Integer.reverseBytes(length)));
                streams.getLast().writeBytes(readBytes(tile.getListAddress(featureIndex, value), length * width));
            }
        } else {
            for (int element = 0; element < streams.size(); element++) {
                streams.get(element)
                        .writeBytes(readBytes(tile.getElementAddress(featureIndex, element), valueCount * width));
            }
        }
    }

    private static byte[] readBytes(long address, long size) {
        return NativeMemory.ALL.asSlice(address, size).toArray(JAVA_BYTE);
    }
}
