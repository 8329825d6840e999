package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.Bytes;
import io.trimfan.core.NativeMemory;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;

/** Validates a payload's inline rows, and rewrites them in the form that {@link RowMemory} describes. Not thread-safe. */
final class RowConverter {
    // Each GroupPart reads its values at inputOffset, writes at outputOffset, and advances both.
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
    int convertRow(RowLayout layout, int tag) {
        int rowOffset = outputOffset;
        if (inputEnd - inputOffset < ReuseFormat.KEY_SIZE) {
            throw invalidArgument("reuse payload ends inside the key of an inline row");
        }
        reserveBytes(layout.fixedPart().getSize());
        copyBytes(ReuseFormat.KEY_SIZE);
        outputOffset = rowOffset + layout.fixedPart().getSize();
        for (int groupIndex = 0; groupIndex < layout.groups().size(); groupIndex++) {
            convertGroup(layout.groups().get(groupIndex));
            layout.fixedPart().convertGroup(this, groupIndex, rowOffset);
        }
        // A last float32 is read as 8 bytes, which should not touch a line of the next row.
        outputOffset = RowMemory.alignSize(outputOffset + Integer.BYTES);
        RowMemory.writeHeader(output, rowOffset, outputOffset - rowOffset, tag);
        return rowOffset;
    }

    /** Returns the converted rows in {@code buffer}, or in larger memory that replaces it. */
    MemorySegment finish(MemorySegment buffer) {
        if (inputOffset != inputEnd) {
            throw invalidArgument("reuse payload has %d bytes after its last row", inputEnd - inputOffset);
        }
        MemorySegment rows = NativeMemory.ensureCapacity(buffer, (long) outputOffset + RowMemory.PADDING_SIZE);
        MemorySegment.copy(output, 0, rows, JAVA_BYTE, 0, outputOffset);
        return rows;
    }

    void copyBytes(int size) {
        System.arraycopy(input, inputOffset, output, outputOffset, size);
        inputOffset += size;
        outputOffset += size;
    }

    /** Copies 8 bytes, for which both arrays have room, and advances by {@code width}. */
    void copyElement(int width) {
        Bytes.setLong(output, outputOffset, Bytes.getLong(input, inputOffset));
        inputOffset += width;
        outputOffset += width;
    }

    private void convertGroup(RowLayout.Group group) {
        groupOffset = inputOffset + Integer.BYTES;
        int size = groupOffset <= inputEnd ? Bytes.getInt(input, inputOffset) : -1;
        if (size > inputEnd - groupOffset || !group.layout().isWellFormed(input, groupOffset, size)) {
            throw invalidArgument("reuse payload has an inline row that is not a packed row of %s", group.layout());
        }
        // A sparse value grows by 2 bytes, and every part by at most 4.
        reserveBytes(3L * size + (long) Integer.BYTES * group.parts().size());
        inputOffset = groupOffset + group.layout().getPrefixSize();
        for (int index = 0; index < group.parts().size(); index++) {
            group.parts().get(index).convertValues(this);
        }
    }

    private void reserveBytes(long size) {
        output = Bytes.ensureCapacity(output, outputOffset + size + 2 * RowMemory.ALIGNMENT);
    }
}
