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
import java.util.Arrays;
import java.util.List;

/** Finds a frame's rows in one table, or among its inline rows. Not thread-safe. */
final class RowFinder {

    /** About a third of an L2 cache. Above it, loading whole rows twice costs more than it saves. */
    private static final int MAX_PREFETCHED_SIZE = 320 << 10;

    private final RowTable table;
    private final List<Feature> features;
    private final int headerOffset;
    private final int minSlotSize;
    private final RowConverter converter;
    private final RowBuffer inlineBuffer = new RowBuffer();
    private MemorySegment inlineRows = MemorySegment.NULL;

    /** By tag, whether its rows have all of {@code features}. One more element, which is false, stands for all later tags. */
    private boolean[] tagMatches;

    // By row of the current frame, the addresses of the row and of its tail.
    private long[] rows = new long[0];
    private long[] tails = new long[0];

    /** The headers of the rows that have an overflow area. */
    private long[] overflowHeaders = new long[0];

    private int overflowCount;
    private int slotSize;
    private long tailRequiredBytes;

    /** The frames read {@code features} from {@code table}, and their inline rows have {@code inlineLayouts}. */
    RowFinder(RowTable table, List<Feature> features, List<GroupLayout> inlineLayouts) {
        this.table = table;
        this.features = features;
        headerOffset = table.getLayout().getHeaderOffset();
        minSlotSize = table.getLayout().getMinSlotSize();
        converter = new RowConverter(inlineLayouts, table.getLayout());
        tagMatches = matchTags();
    }

    /** Gives the frame's inline rows the table's layout. */
    void convertInlineRows(ResidentFrame frame) {
        frame.convertInlineRows(converter, inlineBuffer);
        inlineRows = NativeMemory.ensureCapacity(inlineRows, (long) inlineBuffer.getSize() + RowPrefetcher.MAX_SIZE);
        MemorySegment.copy(inlineBuffer.getBytes(), 0, inlineRows, JAVA_BYTE, 0, inlineBuffer.getSize());
    }

    /** Returns whether each of the frame's rows exists, and has the features. It then has copied their keys to {@code keys}. */
    boolean findRows(ResidentFrame frame, RowKeys keys) {
        int rowCount = frame.getRowCount();
        if (rows.length < rowCount) {
            rows = new long[frame.getOrdinals().length];
            tails = new long[rows.length];
            overflowHeaders = new long[rows.length];
        }
        SlotDirectory directory = table.getDirectory();
        slotSize = directory.getTypicalStride();
        if (!locateRows(directory, frame.getOrdinals(), rowCount)) {
            return false;
        }
        prefetchRows(rowCount);
        if (!readHeaders(rowCount, keys) && !(updateTags() && readHeaders(rowCount, keys))) {
            return false;
        }
        RowPrefetcher.loadOverflowAreas(overflowHeaders, overflowCount);
        return true;
    }

    /** Points {@code block} at 1 to 64 rows. */
    void selectBlock(BlockRows block, int firstRow, int rowCount) {
        block.rowCount = rowCount;
        block.unreadBytes = 0;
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

    private boolean locateRows(SlotDirectory directory, int[] ordinals, int rowCount) {
        int inlineRow = 0;
        for (int row = 0; (row = directory.locateSlots(ordinals, row, rowCount, rows)) < rowCount; row++) {
            if (ordinals[row] != ResidentFormat.INLINE) {
                return false;
            }
            rows[row] = inlineRows.address() + inlineBuffer.getRowOffset(inlineRow++);
        }
        return true;
    }

    /** Loads the rows' headers, or the whole rows if they stay in the CPU cache until they are read. */
    private void prefetchRows(int rowCount) {
        if ((long) rowCount * slotSize <= MAX_PREFETCHED_SIZE) {
            RowPrefetcher.loadRows(rows, rowCount, 0, slotSize);
        } else {
            int offset = headerOffset & -Prefetch.CACHE_LINE_SIZE;
            RowPrefetcher.loadRows(rows, rowCount, offset, minSlotSize - offset);
        }
    }

    /** Returns whether the table has new tags. */
    private boolean updateTags() {
        if (table.getTags().getCount() == tagMatches.length - 1) {
            return false;
        }
        tagMatches = matchTags();
        return true;
    }

    private boolean[] matchTags() {
        boolean[] matches = table.getTags().matchTags(features);
        return Arrays.copyOf(matches, matches.length + 1);
    }

    private boolean readHeaders(int rowCount, RowKeys keys) {
        // A fence would make C2 load fields again for each row.
        long[] rowAddresses = rows;
        long[] tailAddresses = tails;
        long[] ids = keys.ids;
        long[] revisions = keys.revisions;
        long offset = headerOffset;
        boolean[] matches = tagMatches;
        long totalBytes = 0;
        long[] overflows = overflowHeaders;
        int overflowEnd = 0;
        for (int row = 0; row < rowCount; row++) {
            long header = boundAddress(rowAddresses[row] + offset);
            // In a slot, this load is aligned, and so atomic.
            int tag = ALL.get(INT, header + RowLayout.TAG_OFFSET);
            VarHandle.acquireFence();
            // A branch of its own would deoptimize this loop at the first new tag, and it is 50 times slower until it
            // is compiled again.
            if (!matches[Math.min(tag, matches.length - 1)]) {
                return false;
            }
            ids[row] = ALL.get(LONG, header);
            revisions[row] = ALL.get(LONG, header + RowLayout.REVISION_OFFSET);
            int requiredBytes = ALL.get(INT, header + RowLayout.REQUIRED_BYTES_OFFSET);
            totalBytes += requiredBytes & ~RowLayout.OVERFLOW_FLAG;
            // There is no branch on a row without an overflow area, whose entry the next row overwrites.
            long overflowMask = requiredBytes >> (Integer.SIZE - 1);
            long area = ALL.get(LONG, header + RowLayout.OVERFLOW_ADDRESS_OFFSET);
            tailAddresses[row] = (area & overflowMask) | ((header + RowLayout.HEADER_SIZE) & ~overflowMask);
            overflows[overflowEnd] = header;
            overflowEnd -= (int) overflowMask;
        }
        overflowCount = overflowEnd;
        tailRequiredBytes = totalBytes;
        return true;
    }
}
