package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.Bytes;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Validates a payload's inline rows, and rewrites them in the form that {@link RowMemory} describes. Not thread-safe. */
final class RowConverter {
    // Each RowPart reads its values at inputOffset, writes at outputOffset, and advances both.
    byte[] input = new byte[0];
    int groupOffset;
    int inputOffset;
    byte[] output = new byte[0];
    int outputOffset;

    private int inputEnd;

    void reset(byte[] rows, int start, int end) {
        input = rows;
        inputOffset = start;
        inputEnd = end;
        outputOffset = 0;
    }

    /** Converts the next row, and returns its offset in the result of {@link #finish}. */
    int convertRow(List<GroupParts> groups, int tag) {
        int rowOffset = outputOffset;
        if (inputEnd - inputOffset < ReuseFormat.KEY_SIZE) {
            throw invalidArgument("reuse payload ends inside the key of an inline row");
        }
        reserveBytes(RowMemory.HEADER_SIZE);
        copyBytes(ReuseFormat.KEY_SIZE);
        outputOffset = rowOffset + RowMemory.HEADER_SIZE;
        for (GroupParts group : groups) {
            convertGroup(group);
        }
        outputOffset = Math.ceilDiv(outputOffset, RowMemory.ALIGNMENT) * RowMemory.ALIGNMENT;
        Bytes.setInt(output, rowOffset + RowMemory.SIZE_OFFSET, outputOffset - rowOffset);
        Bytes.setInt(output, rowOffset + RowMemory.TAG_OFFSET, tag);
        return rowOffset;
    }

    /** Returns the converted rows in {@code buffer}, or in larger memory that replaces it. */
    MemorySegment finish(MemorySegment buffer) {
        if (inputOffset != inputEnd) {
            throw invalidArgument("reuse payload has %d bytes after its last row", inputEnd - inputOffset);
        }
        MemorySegment rows = RowMemory.ensureCapacity(buffer, (long) outputOffset + RowMemory.PADDING_SIZE);
        MemorySegment.copy(output, 0, rows, JAVA_BYTE, 0, outputOffset);
        return rows;
    }

    void copyBytes(int size) {
        System.arraycopy(input, inputOffset, output, outputOffset, size);
        inputOffset += size;
        outputOffset += size;
    }

    private void convertGroup(GroupParts group) {
        groupOffset = inputOffset + Integer.BYTES;
        int size = groupOffset <= inputEnd ? Bytes.getInt(input, inputOffset) : -1;
        if (size > inputEnd - groupOffset || !group.layout().isWellFormed(input, groupOffset, size)) {
            throw invalidArgument("reuse payload has an inline row that is not a packed row of %s", group.layout());
        }
        // A sparse value grows by 2 bytes, and every part by at most 4.
        reserveBytes(3L * size + (long) Integer.BYTES * group.parts().size());
        inputOffset = groupOffset + group.layout().getPrefixSize();
        for (RowPart part : group.parts()) {
            part.convertRow(this);
        }
    }

    private void reserveBytes(long size) {
        output = Bytes.ensureCapacity(output, outputOffset + size + RowMemory.ALIGNMENT);
    }
}
