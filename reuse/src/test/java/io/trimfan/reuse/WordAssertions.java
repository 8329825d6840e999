package io.trimfan.reuse;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.List;
import java.util.stream.IntStream;

/** Compares the blocks of a {@link WordBatch} with a plain payload. */
final class WordAssertions {
    /** The batch must not depend on what a scorer fills columns with. */
    private static final int NULL_WORD = 0x7FFF_1234;

    private WordAssertions() {}

    static void assertWordsEqualPayload(WordBatch batch, byte[] payload) {
        ColumnBatch plain = new ColumnBatch(batch.getSignature(), batch.getSignature());
        plain.wrap(MemorySegment.ofArray(payload), batch.getRowCount());
        try {
            assertWordsEqualColumns(batch, plain, payload.length % 2 == 0);
        } finally {
            Reference.reachabilityFence(plain);
        }
    }

    private static void assertWordsEqualColumns(WordBatch batch, ColumnBatch plain, boolean ordered) {
        List<Feature> features = batch.getSignature().getFeatures();
        for (int firstRow = 0; firstRow < batch.getRowCount(); firstRow += WordLayout.ROW_COUNT) {
            ColumnTile expected = plain.loadTile(firstRow, WordLayout.ROW_COUNT);
            long block = batch.prepareBlock();
            MemorySegment words =
                    NativeMemory.ALL.asSlice(block, batch.getWordLayout().getBlockSize());
            for (long offset = 0; offset < words.byteSize(); offset += Integer.BYTES) {
                words.set(NativeMemory.INT, offset, NULL_WORD);
            }
            batch.loadWords(firstRow, ordered);
            assertThat(batch.getTile().getRowCount()).isEqualTo(expected.getRowCount());
            for (int index = 0; index < features.size(); index++) {
                Feature feature = features.get(index);
                if (feature.isVariableLength() && feature.scope().isPerCandidate()) {
                    assertThat(batch.getTile().getPresenceWord(index, 0)).isEqualTo(expected.getPresenceWord(index, 0));
                    assertThat(readLists(batch.getTile(), index)).isEqualTo(readLists(expected, index));
                }
                for (int element = 0;
                        WordLayout.needsColumns(feature) && element < feature.getElementCount();
                        element++) {
                    int location = batch.getWordLayout().locateElement(index, element);
                    assertThat(readWords(feature, block, location, expected.getRowCount()))
                            .as("element %d of %s", element, feature)
                            .isEqualTo(computeWords(expected, index, element, ordered));
                }
            }
        }
    }

    /** Returns each row's element in the high bits, without the bits of the non-nullable elements that share its word. */
    private static int[] readWords(Feature feature, long block, int location, int rowCount) {
        int mask = feature.nullable()
                ? -1
                : -1 << WordLayout.getPaddingBitCount(feature.type().getByteWidth());
        return IntStream.of(NativeMemory.ALL
                        .asSlice(block + WordLayout.getColumnOffset(location), (long) rowCount * Integer.BYTES)
                        .toArray(NativeMemory.INT))
                .map(word -> (word << WordLayout.getShift(location)) & mask)
                .toArray();
    }

    private static int[] computeWords(ColumnTile tile, int featureIndex, int element, boolean ordered) {
        Feature feature = tile.getSignature().getFeatures().get(featureIndex);
        int width = feature.type().getByteWidth();
        long address = tile.getElementAddress(featureIndex, element);
        int[] words = new int[tile.getRowCount()];
        for (int row = 0; row < words.length; row++) {
            words[row] = NULL_WORD;
            if ((tile.getPresenceWord(featureIndex, 0) & (1L << row)) != 0) {
                long bits = NativeMemory.getElement(address, width);
                if (ordered && feature.nullable() && feature.type().isFloatingPoint() && bits < 0) {
                    long magnitude = bits + (1L << (width * Byte.SIZE - 1));
                    bits = -1 - magnitude;
                }
                words[row] = (int) bits << WordLayout.getPaddingBitCount(width);
                address += width;
            }
        }
        return words;
    }

    private static byte[][] readLists(ColumnTile tile, int featureIndex) {
        long width = tile.getSignature().getFeatures().get(featureIndex).type().getByteWidth();
        return IntStream.range(0, tile.getValueCount(featureIndex))
                .mapToObj(value -> NativeMemory.ALL
                        .asSlice(
                                tile.getListAddress(featureIndex, value),
                                tile.getListLength(featureIndex, value) * width)
                        .toArray(JAVA_BYTE))
                .toArray(byte[][]::new);
    }
}
