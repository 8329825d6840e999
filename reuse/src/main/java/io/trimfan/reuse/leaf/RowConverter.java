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
        convertGroups(layout, rowOffset, Integer.BYTES);
        outputOffset = rowOffset + RowMemory.finishRow(output, rowOffset, outputOffset, tag);
        return rowOffset;
    }

    /** Converts the next row of a delta to offset 0 of {@link #output}, without a header, and returns its size. */
    int convertDeltaRow(RowLayout layout) {
        outputOffset = 0;
        reserveBytes(layout.fixedPart().getSize());
        convertGroups(layout, 0, 0);
        return outputOffset;
    }

    int getInputOffset() {
        return inputOffset;
    }

    /** Returns the converted rows in {@code buffer}, or in larger memory that replaces it. */
    MemorySegment finish(MemorySegment buffer) {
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

    /** Each packed group follows its size, unless {@code sizeFieldWidth} is 0. */
    private void convertGroups(RowLayout layout, int rowOffset, int sizeFieldWidth) {
        outputOffset = rowOffset + layout.fixedPart().getSize();
        for (int groupIndex = 0; groupIndex < layout.groups().size(); groupIndex++) {
            convertGroup(layout.groups().get(groupIndex), sizeFieldWidth);
            layout.fixedPart().convertGroup(this, groupIndex, rowOffset);
        }
    }

    private void convertGroup(RowLayout.Group group, int sizeFieldWidth) {
        groupOffset = inputOffset + sizeFieldWidth;
        int size = group.layout().measureGroup(input, groupOffset, inputEnd - groupOffset);
        if (size < 0 || (sizeFieldWidth > 0 && size != Bytes.getInt(input, inputOffset))) {
            throw invalidArgument("reuse payload has a row that is not a packed row of %s", group.layout());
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
