package io.trimfan.reuse.leaf;

import io.trimfan.core.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Rows in a circular log, with CLOCK eviction: the oldest row makes room, unless it has been used since it was written, in
 * which case it moves to the head. The tail stays a gap ahead of the head, so a row has usually left the index, and lost its
 * readers, long before it is overwritten. Not thread-safe.
 */
final class RowRing {
    private static final int INDEX_DIVISOR = 16;

    /** The pin of a thread that reads no cached row, but still needs the cache's arena. */
    static final long NO_ROW = 1;

    /** Bounds the pause of one insertion when a long run of rows is in use. */
    private static final int MAX_MOVE_COUNT = 16;

    private static final int GAP_DIVISOR = 16;
    private static final long MAX_GAP_SIZE = 4 << 20;

    /** After a rollout, rows arrive about as fast as a virtual machine commits pages. */
    private static final long MAX_COMMIT_LEAD = 32 << 20;

    private final MemorySegment memory;
    private final long capacity;
    private final RowIndex index;
    private final LongConsumer evictionListener;

    /** Each is 0, or the address of a row that the head must not pass, because a thread is reading it or newer ones. */
    private final List<AtomicLong> pins = new CopyOnWriteArrayList<>();

    // The rows are in [tail, head), or after the head has wrapped, in [tail, wrapOffset) and [0, head).
    private long head;
    private long tail;
    private long wrapOffset;
    private boolean wrapped;
    private long committedSize;

    /** The first huge page that is not committed yet. */
    private long nextPageOffset = HugePages.PAGE_SIZE;

    /** {@code evictionListener} receives the address of each row when it leaves the index. */
    RowRing(Arena arena, long totalSize, LongConsumer evictionListener) {
        this.evictionListener = evictionListener;
        long indexSize = totalSize / INDEX_DIVISOR;
        memory = HugePages.reserveMemory(arena, totalSize - indexSize);
        capacity = memory.byteSize() - RowMemory.PADDING_SIZE;
        index = new RowIndex(arena, indexSize, memory.address());
    }

    RowIndex getIndex() {
        return index;
    }

    /** Returns the size of the rows' memory that has ever been written. */
    long getCommittedSize() {
        return committedSize;
    }

    /** Returns a pin for one thread, which may set it while no row moves, and clear it at any time. Thread-safe. */
    AtomicLong createPin() {
        AtomicLong pin = new AtomicLong();
        pins.add(pin);
        return pin;
    }

    boolean hasPinnedRows() {
        return pins.stream().anyMatch(pin -> pin.get() != 0);
    }

    /** Returns the address of the oldest row. A pin on a row also keeps all newer ones in place. */
    long getTailAddress() {
        return memory.address() + tail;
    }

    /** Spares a cached row from its next eviction. Threads that only read the ring may call this concurrently. */
    void markReferenced(long row) {
        if (!RowMemory.isReferenced(row)) {
            setReferenced(row, true);
        }
    }

    /** Copies a row from outside the ring. Returns false if it is too large, a pin stops the head, or the oldest rows are all in use. */
    boolean tryInsertRow(long row) {
        int size = RowMemory.getSize(row);
        if (size > capacity / 4) {
            return false;
        }
        long requiredSize = size + Math.min(capacity / GAP_DIVISOR, MAX_GAP_SIZE);
        int moveCount = 0;
        while (!isHeadPinned(size)) {
            if (tryReserve(size) && getFreeSize() >= requiredSize && !index.isFull()) {
                if (index.isTableFull(row)) {
                    return false;
                }
                appendRow(row, size);
                return true;
            }
            if (moveCount == MAX_MOVE_COUNT || isHeadPinned(RowMemory.getSize(memory.address() + tail))) {
                return false;
            }
            moveCount += advanceTail() ? 1 : 0;
        }
        return false;
    }

    /** Starts to commit the first {@code size} bytes, so that the first rows do not wait for their pages. */
    void commitMemory(long size) {
        long endOffset = Math.min(size, memory.byteSize()) & -HugePages.PAGE_SIZE;
        HugePages.commitPagesInBackground(memory.address(), endOffset);
        nextPageOffset = Math.max(nextPageOffset, endOffset);
    }

    private long getFreeSize() {
        return tail - head + (wrapped ? 0 : capacity);
    }

    /** Whether appending {@code size} bytes would make the head overwrite or skip a pinned row. */
    private boolean isHeadPinned(int size) {
        int wrappedSize = head + size > capacity ? size : 0;
        for (int index = 0; index < pins.size(); index++) {
            long offset = pins.get(index).get() - memory.address();
            if (Long.compareUnsigned(offset - head, size) < 0 || Long.compareUnsigned(offset, wrappedSize) < 0) {
                return true;
            }
        }
        return false;
    }

    /** Evicts or moves the oldest row, and returns whether it was moved. */
    private boolean advanceTail() {
        long row = memory.address() + tail;
        int size = RowMemory.getSize(row);
        boolean indexed = index.removeRow(row);
        tail += size;
        if (wrapped && tail == wrapOffset) {
            wrapped = false;
            tail = 0;
        }
        if (indexed && RowMemory.isReferenced(row) && tryReserve(size)) {
            appendRow(row, size);
            return true;
        }
        if (indexed) {
            evictionListener.accept(row);
        }
        return false;
    }

    /** Whether {@code size} bytes are free at the head, which wraps around if they are free only at the start. */
    private boolean tryReserve(int size) {
        if (!wrapped && head + size > capacity) {
            wrapped = head != tail;
            wrapOffset = head;
            tail = wrapped ? tail : 0;
            head = 0;
        }
        return !wrapped || head + size <= tail;
    }

    private void appendRow(long source, int size) {
        long row = memory.address() + head;
        MemorySegment.copy(NativeMemory.ALL, source, memory, head, size);
        head += size;
        committedSize = Math.max(committedSize, head);
        if (head + Math.min(head, MAX_COMMIT_LEAD) > nextPageOffset
                && nextPageOffset + HugePages.PAGE_SIZE <= memory.byteSize()) {
            HugePages.commitPagesInBackground(memory.address() + nextPageOffset, HugePages.PAGE_SIZE);
            nextPageOffset += HugePages.PAGE_SIZE;
        }
        setReferenced(row, false);
        index.putRow(row);
    }

    private static void setReferenced(long row, boolean referenced) {
        NativeMemory.ALL.set(
                ValueLayout.JAVA_BOOLEAN, NativeMemory.boundAddress(row) + RowMemory.REFERENCED_OFFSET, referenced);
    }
}
