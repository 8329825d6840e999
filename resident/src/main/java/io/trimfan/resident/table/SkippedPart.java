package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.feature.Feature;

/**
 * A part of the tail of which the signature reads nothing.
 *
 * @param entrySize the bytes per unit of the part's leading int32
 * @param valueSize the required bytes per unit
 * @param lengthSize the further required bytes of a part that is not null
 */
record SkippedPart(int entrySize, int valueSize, int lengthSize) implements RowPart {
    @Override
    public long assignMemory(long address, int rowCapacity) {
        return address;
    }

    @Override
    public void loadBlock(BlockRows block, int firstRow) {
        var _ = measureUnreadBytes(block);
    }

    @Override
    public long measureUnreadBytes(BlockRows block) {
        long[] cursors = block.cursors;
        long size = 0;
        for (int row = 0; row < block.rowCount; row++) {
            int header = ALL.get(INT, boundAddress(cursors[row]));
            long count = Math.max(header, 0);
            cursors[row] += Integer.BYTES + count * entrySize;
            size += count * valueSize + (lengthSize & ~(header >> (Integer.SIZE - 1)));
        }
        return size;
    }

    static SkippedPart ofSparseSection(RowLayout.Section section) {
        return new SkippedPart(Short.BYTES + section.width(), section.width(), 0);
    }

    static SkippedPart ofVariableFeature(Feature feature) {
        return new SkippedPart(1, 1, feature.isVariableLength() ? Integer.BYTES : 0);
    }
}
