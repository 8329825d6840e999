package io.trimfan.core.column;

import java.lang.foreign.MemorySegment;
import java.util.List;

/** A payload that is measured but not yet written. It is valid for as long as its sources do not change. */
public final class PayloadColumns {
    private final long presenceBitCount;
    private final List<ColumnRun> runs;
    private final int size;

    /** Fails with {@code TOO_LARGE} if the payload exceeds the size limit. */
    public PayloadColumns(long presenceBitCount, List<ColumnRun> runs) {
        this.presenceBitCount = presenceBitCount;
        this.runs = runs;
        long valueSize = 0;
        for (ColumnRun run : runs) {
            valueSize += run.getValueSize();
        }
        size = PayloadWriter.computeSize(presenceBitCount, valueSize);
    }

    public int getSize() {
        return size;
    }

    /** Writes {@link #getSize} bytes at offset 0 of {@code target}, a native segment or one of a byte array. */
    public void writeTo(MemorySegment target) {
        PayloadWriter writer = new PayloadWriter(target.asSlice(0, size), presenceBitCount);
        for (ColumnRun run : runs) {
            run.writeColumns(writer);
        }
        writer.flushPresence();
    }
}
