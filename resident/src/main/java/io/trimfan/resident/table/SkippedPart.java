package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.boundAddress;

import io.trimfan.core.feature.Feature;

/**
 * A part of the tail of which the signature reads nothing.
 *
 * @param groupLength the part stores a multiple of this many units, which its leading int32 counts
 * @param entrySize the stored bytes per unit
 * @param valueSize the required bytes per unit
 * @param lengthSize the further required bytes of a part that is not null
 */
record SkippedPart(int groupLength, int entrySize, int valueSize, int lengthSize) implements RowPart {
    @Override
    public long assignMemory(long address, int rowCapacity) {
        return address;
    }

    @Override
    public void loadBlock(BlockRows block, int firstRow) {
        long[] cursors = block.cursors;
        long size = 0;
        for (int row = 0; row < block.rowCount; row++) {
            int header = ALL.get(INT, boundAddress(cursors[row]));
            int count = Math.max(header, 0);
            cursors[row] += Integer.BYTES + (long) ((count + groupLength - 1) & -groupLength) * entrySize;
            size += (long) count * valueSize + (lengthSize & ~(header >> (Integer.SIZE - 1)));
        }
        block.unreadBytes += size;
    }

    static SkippedPart ofSparseSection(RowLayout.Section section) {
        return new SkippedPart(RowLayout.ENTRY_GROUP_LENGTH, Short.BYTES + section.width(), section.width(), 0);
    }

    static SkippedPart ofVariableFeature(Feature feature) {
        return new SkippedPart(1, 1, 1, feature.isVariableLength() ? Integer.BYTES : 0);
    }
}
