package io.trimfan.resident.table;

import static io.trimfan.resident.table.MemoryRegion.HUGE_PAGE_SIZE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.BackgroundPriority;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Zeroed huge pages that have been committed ahead of a table's need. In a virtual machine, a first access can take 7 ms per MB, which
 * would be half of the CPU time of a canary's load. Thread-safe.
 */
final class PageReserve {
    /** Pages move in blocks of this size, each of which is one mapping. */
    static final long BLOCK_SIZE = 8 * HUGE_PAGE_SIZE;

    /** On a busy leaf, the thread sleeps this many times as long as each page took. Pages that were freed recently take little. */
    private static final int BUSY_SLEEP_FACTOR = 24;

    private final BooleanSupplier isBusy;

    /** The addresses of the blocks. */
    @GuardedBy("this")
    private final Deque<Long> blocks = new ArrayDeque<>();

    @GuardedBy("this")
    private long targetBlockCount;

    @GuardedBy("this")
    private boolean isGrowing;

    PageReserve(BooleanSupplier isBusy) {
        this.isBusy = isBusy;
    }

    synchronized long getByteSize() {
        return blocks.size() * BLOCK_SIZE;
    }

    /** Shrinks at once, or grows in the background. */
    synchronized void setTargetSize(long size) {
        targetBlockCount = size / BLOCK_SIZE;
        dropExcessBlocks();
        if (blocks.size() < targetBlockCount && !isGrowing) {
            isGrowing = true;
            Thread.ofPlatform().name("page-reserve").daemon().start(this::commitBlocks);
        }
    }

    /** Replaces the first untouched pages from {@code address}, which is at a huge page, and returns how many bytes of {@code size}. */
    synchronized long movePages(long address, long size) {
        long offset = 0;
        for (; offset + BLOCK_SIZE <= size && !blocks.isEmpty(); offset += BLOCK_SIZE) {
            NativeAllocator.movePages(blocks.removeLast(), BLOCK_SIZE, address + offset);
            targetBlockCount = Math.max(0, targetBlockCount - 1);
        }
        return offset;
    }

    private void commitBlocks() {
        BackgroundPriority.applyToCurrentThread();
        for (boolean needsBlock = true; needsBlock; ) {
            long block = NativeAllocator.mapHugePages(BLOCK_SIZE);
            for (long offset = 0; offset < BLOCK_SIZE; offset += HUGE_PAGE_SIZE) {
                long startNanos = System.nanoTime();
                NativeAllocator.advisePages(block + offset, HUGE_PAGE_SIZE, NativeAllocator.MADV_POPULATE_WRITE);
                if (isBusy.getAsBoolean()) {
                    LockSupport.parkNanos(BUSY_SLEEP_FACTOR * (System.nanoTime() - startNanos));
                }
            }
            needsBlock = addBlock(block);
        }
    }

    /** Returns whether it needs another. */
    private synchronized boolean addBlock(long block) {
        blocks.add(block);
        dropExcessBlocks();
        isGrowing = blocks.size() < targetBlockCount;
        return isGrowing;
    }

    private synchronized void dropExcessBlocks() {
        while (blocks.size() > targetBlockCount) {
            NativeAllocator.unmapPages(blocks.removeLast(), BLOCK_SIZE);
        }
    }
}
