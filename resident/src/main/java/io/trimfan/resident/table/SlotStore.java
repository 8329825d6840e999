package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.Bytes;
import io.trimfan.core.TrimfanException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of one table: a slot per ordinal, and an overflow area for each tail that does not fit its slot. It knows nothing
 * of frames. Only {@link #getDirectory} and {@link #getByteSize} are thread-safe.
 */
final class SlotStore {
    /** A table grows by at most this share of the limit beyond what it needs. */
    private static final int SPARE_MEMORY_DIVISOR = 128;

    /** The slots of one growth. */
    private record Extent(MemoryRegion region, int firstOrdinal, int stride) {}

    private final RowLayout layout;
    private final TableMemory memory;
    private final List<Extent> extents = new ArrayList<>();
    private final AtomicLong byteSize = new AtomicLong();
    private volatile SlotDirectory directory = SlotDirectory.EMPTY;
    private int overflowCount;

    SlotStore(RowLayout layout, TableMemory memory) {
        this.layout = layout;
        this.memory = memory;
    }

    SlotDirectory getDirectory() {
        return directory;
    }

    long getByteSize() {
        return byteSize.get();
    }

    /** Adds empty slots of {@code stride} bytes, unless there are {@code minOrdinalCount}. */
    void growTo(int minOrdinalCount, int stride) {
        int oldCount = directory.getOrdinalCount();
        if (minOrdinalCount <= oldCount) {
            return;
        }
        // Doubling a small table bounds the number of regions that are too small for a huge page.
        long minGrowthBytes = Math.min(MemoryRegion.HUGE_PAGE_SIZE, memory.getLimitBytes() / SPARE_MEMORY_DIVISOR);
        long minGrowth = Math.min(oldCount, Math.ceilDiv(minGrowthBytes, stride));
        int newCount = SlotDirectory.roundToChunks(
                Math.clamp(oldCount + minGrowth, minOrdinalCount, SlotDirectory.MAX_ORDINAL_COUNT));
        long size = (long) (newCount - oldCount) * stride + RowPrefetcher.MAX_SIZE;
        acquireBytes(size);
        try {
            extents.add(new Extent(new MemoryRegion(size, memory), oldCount, stride));
        } catch (TrimfanException e) {
            releaseBytes(size);
            throw e;
        }
        directory = directory.addSlots(newCount, extents.getLast().region.getAddress(), stride);
    }

    /** Frees the slots beyond a positive {@code minOrdinalCount}, in whole chunks, once no frame uses them. */
    void truncateTo(int minOrdinalCount) {
        SlotDirectory previous = directory;
        int newCount = SlotDirectory.roundToChunks(minOrdinalCount);
        int endOrdinal = previous.getOrdinalCount();
        if (newCount >= endOrdinal) {
            return;
        }
        directory = previous.truncateSlots(newCount);
        memory.awaitFrames();
        for (int ordinal = newCount; ordinal < endOrdinal && overflowCount > 0; ordinal++) {
            freeOverflow(previous.getSlot(ordinal) + layout.getHeaderOffset());
        }
        while (endOrdinal > newCount) {
            Extent extent = extents.getLast();
            int firstFreed = Math.max(newCount, extent.firstOrdinal);
            releaseBytes((long) (endOrdinal - firstFreed) * extent.stride);
            if (firstFreed == extent.firstOrdinal) {
                extents.removeLast().region.freeMemory();
                releaseBytes(RowPrefetcher.MAX_SIZE);
            } else {
                extent.region.releaseTail((long) (newCount - extent.firstOrdinal) * extent.stride);
            }
            endOrdinal = firstFreed;
        }
    }

    /** Returns the memory of an average slot with its overflow area. The table has slots. */
    double computeBytesPerOrdinal() {
        return (double) (getByteSize() - (long) extents.size() * RowPrefetcher.MAX_SIZE) / directory.getOrdinalCount();
    }

    long getHeader(int ordinal) {
        return directory.getSlot(ordinal) + layout.getHeaderOffset();
    }

    /** Returns the size of the overflow area that a row needs at {@code ordinal}, or 0 if it fits its slot. */
    long measureOverflow(int ordinal, int rowSize) {
        return rowSize <= directory.getStride(ordinal) ? 0 : getAreaSize(rowSize - layout.getTailOffset());
    }

    /** Fails with {@code RESOURCE_EXHAUSTED} if the tables' limit does not allow {@code size} more bytes. */
    void acquireBytes(long size) {
        memory.acquireBytes(size);
        byteSize.addAndGet(size);
    }

    /** Replaces a slot's content by a converted row. The caller has acquired its {@link #measureOverflow}. */
    void writeRow(int ordinal, byte[] bytes, int offset, int size) {
        long slot = directory.getSlot(ordinal);
        long header = slot + layout.getHeaderOffset();
        freeOverflow(header);
        if (size <= directory.getStride(ordinal)) {
            MemorySegment.copy(bytes, offset, ALL, JAVA_BYTE, slot, size);
            return;
        }
        int tailSize = size - layout.getTailOffset();
        long area = NativeAllocator.allocateMemory(getAreaSize(tailSize));
        overflowCount++;
        MemorySegment.copy(bytes, offset, ALL, JAVA_BYTE, slot, layout.getTailOffset());
        MemorySegment.copy(bytes, offset + layout.getTailOffset(), ALL, JAVA_BYTE, area, tailSize);
        long requiredBytes = header + RowLayout.REQUIRED_BYTES_OFFSET;
        ALL.set(INT, requiredBytes, ALL.get(INT, requiredBytes) | RowLayout.OVERFLOW_FLAG);
        ALL.set(LONG, header + RowLayout.OVERFLOW_ADDRESS_OFFSET, area);
        ALL.set(INT, header + RowLayout.OVERFLOW_SIZE_OFFSET, tailSize);
    }

    /** Appends the row at {@code ordinal} to {@code buffer}, as {@link #writeRow} received it. */
    void readRow(int ordinal, RowBuffer buffer) {
        long slot = directory.getSlot(ordinal);
        long header = slot + layout.getHeaderOffset();
        int requiredBytes = ALL.get(INT, header + RowLayout.REQUIRED_BYTES_OFFSET);
        long tail = requiredBytes < 0
                ? ALL.get(LONG, header + RowLayout.OVERFLOW_ADDRESS_OFFSET)
                : header + RowLayout.HEADER_SIZE;
        int tailSize = layout.measureTail(tail);
        int offset = buffer.getSize();
        byte[] bytes = buffer.reserveRow((long) layout.getTailOffset() + tailSize);
        MemorySegment.copy(ALL, JAVA_BYTE, slot, bytes, offset, layout.getTailOffset());
        MemorySegment.copy(ALL, JAVA_BYTE, tail, bytes, offset + layout.getTailOffset(), tailSize);
        Bytes.setInt(
                bytes,
                offset + layout.getHeaderOffset() + RowLayout.REQUIRED_BYTES_OFFSET,
                requiredBytes & ~RowLayout.OVERFLOW_FLAG);
        buffer.finishRow(offset + layout.getTailOffset() + tailSize);
    }

    /** Frees the overflow area of the row with {@code header}, if it has one. */
    void freeOverflow(long header) {
        if (ALL.get(INT, header + RowLayout.REQUIRED_BYTES_OFFSET) < 0) {
            ALL.set(INT, header + RowLayout.REQUIRED_BYTES_OFFSET, 0);
            NativeAllocator.freeMemory(ALL.get(LONG, header + RowLayout.OVERFLOW_ADDRESS_OFFSET));
            overflowCount--;
            releaseBytes(getAreaSize(ALL.get(INT, header + RowLayout.OVERFLOW_SIZE_OFFSET)));
        }
    }

    /** Empties the directory, waits for the frames that may still use it, and frees all memory. */
    void freeMemory() {
        SlotDirectory previous = directory;
        directory = SlotDirectory.EMPTY;
        memory.awaitFrames();
        for (int ordinal = 0; overflowCount > 0; ordinal++) {
            freeOverflow(previous.getSlot(ordinal) + layout.getHeaderOffset());
        }
        extents.forEach(extent -> extent.region.freeMemory());
        extents.clear();
        releaseBytes(getByteSize());
    }

    private void releaseBytes(long size) {
        memory.releaseBytes(size);
        byteSize.addAndGet(-size);
    }

    private static long getAreaSize(int tailSize) {
        return (long) tailSize + RowLayout.PADDING_SIZE;
    }
}
