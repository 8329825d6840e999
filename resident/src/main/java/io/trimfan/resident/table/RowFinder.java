package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.Prefetch;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.resident.ResidentFormat;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.List;

/** Finds a frame's rows in one table, or among its inline rows. Not thread-safe. */
final class RowFinder {
    private final RowTable table;
    private final List<Feature> features;
    private final int headerOffset;
    private final RowConverter converter;
    private final RowBuffer inlineBuffer = new RowBuffer();
    private MemorySegment inlineRows = MemorySegment.NULL;

    /** By tag, whether its rows have all of {@code features}. */
    private boolean[] tagMatches;

    // By row of the current frame, the addresses of the row and of its tail.
    private long[] rows = new long[0];
    private long[] tails = new long[0];

    private int slotSize;
    private long tailRequiredBytes;

    /** The frames read {@code features} from {@code table}, and their inline rows have {@code inlineLayouts}. */
    RowFinder(RowTable table, List<Feature> features, List<GroupLayout> inlineLayouts) {
        this.table = table;
        this.features = features;
        headerOffset = table.getLayout().getHeaderOffset();
        converter = new RowConverter(inlineLayouts, table.getLayout());
        tagMatches = table.getTags().matchTags(features);
    }

    /** Gives the frame's inline rows the table's layout. */
    void convertInlineRows(ResidentFrame frame) {
        frame.convertInlineRows(converter, inlineBuffer);
        inlineRows = NativeMemory.ensureCapacity(inlineRows, (long) inlineBuffer.getSize() + RowPrefetcher.MAX_SIZE);
        MemorySegment.copy(inlineBuffer.getBytes(), 0, inlineRows, JAVA_BYTE, 0, inlineBuffer.getSize());
    }

    /** Returns whether each of the frame's rows exists, and has the features. The other methods require that. */
    boolean findRows(ResidentFrame frame) {
        int rowCount = frame.getRowCount();
        if (rows.length < rowCount) {
            rows = new long[frame.getOrdinals().length];
            tails = new long[rows.length];
        }
        if (!locateRows(frame.getOrdinals(), rowCount)) {
            return false;
        }
        RowPrefetcher.loadLines(rows, rowCount, headerOffset + RowLayout.TAG_OFFSET);
        if (!checkTags(rowCount)) {
            return false;
        }
        VarHandle.acquireFence();
        locateTails(rowCount);
        return true;
    }

    void copyKeys(ResidentFrame frame) {
        long[] ids = frame.ids;
        long[] revisions = frame.revisions;
        for (int row = 0; row < frame.getRowCount(); row++) {
            long header = boundAddress(rows[row] + headerOffset);
            ids[row] = ALL.get(LONG, header);
            revisions[row] = ALL.get(LONG, header + RowLayout.REVISION_OFFSET);
        }
    }

    /** Whether the rows have the keys that another finder has copied. */
    boolean matchesKeys(ResidentFrame frame) {
        long[] ids = frame.ids;
        long[] revisions = frame.revisions;
        long difference = 0;
        for (int row = 0; row < frame.getRowCount(); row++) {
            long header = boundAddress(rows[row] + headerOffset);
            difference |= ids[row] ^ ALL.get(LONG, header);
            difference |= revisions[row] ^ ALL.get(LONG, header + RowLayout.REVISION_OFFSET);
        }
        return difference == 0;
    }

    /** Points {@code block} at 1 to 64 rows. */
    void selectBlock(BlockRows block, int firstRow, int rowCount) {
        block.rowCount = rowCount;
        System.arraycopy(rows, firstRow, block.rows, 0, rowCount);
        System.arraycopy(tails, firstRow, block.cursors, 0, rowCount);
    }

    /** Returns the size of most slots. */
    int getSlotSize() {
        return slotSize;
    }

    /** Returns the required bytes of all values in the rows' tails. */
    long getTailRequiredBytes() {
        return tailRequiredBytes;
    }

    long getRetainedSize() {
        return 2 * inlineRows.byteSize();
    }

    private boolean locateRows(int[] ordinals, int rowCount) {
        SlotDirectory directory = table.getDirectory();
        slotSize = directory.getTypicalStride();
        int inlineRow = 0;
        for (int row = 0; row < rowCount; row++) {
            int ordinal = ordinals[row];
            if (directory.containsOrdinal(ordinal)) {
                rows[row] = directory.getSlot(ordinal);
            } else if (ordinal == ResidentFormat.INLINE) {
                rows[row] = inlineRows.address() + inlineBuffer.getRowOffset(inlineRow++);
            } else {
                return false;
            }
        }
        return true;
    }

    private boolean checkTags(int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            // Inline rows are not aligned. In a slot, this is an aligned load, and so atomic.
            int tag = ALL.get(INT, boundAddress(rows[row] + headerOffset) + RowLayout.TAG_OFFSET);
            if (tag >= tagMatches.length) {
                VarHandle.acquireFence();
                tagMatches = table.getTags().matchTags(features);
            }
            if (!tagMatches[tag]) {
                return false;
            }
        }
        return true;
    }

    private void locateTails(int rowCount) {
        long totalBytes = 0;
        float sum = 0;
        for (int row = 0; row < rowCount; row++) {
            long header = boundAddress(rows[row] + headerOffset);
            int requiredBytes = ALL.get(INT, header + RowLayout.REQUIRED_BYTES_OFFSET);
            totalBytes += requiredBytes & ~RowLayout.OVERFLOW_FLAG;
            long tail = header + RowLayout.HEADER_SIZE;
            if (requiredBytes < 0) {
                tail = ALL.get(LONG, header + RowLayout.OVERFLOW_ADDRESS_OFFSET);
                sum += RowPrefetcher.loadTail(tail, ALL.get(INT, header + RowLayout.OVERFLOW_SIZE_OFFSET));
            }
            tails[row] = tail;
        }
        Prefetch.consumeSum(Float.floatToRawIntBits(sum));
        tailRequiredBytes = totalBytes;
    }
}
