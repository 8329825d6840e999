package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.ALL;

import io.trimfan.core.BackgroundPriority;
import io.trimfan.core.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Zeroed native memory at a cache line. A large region is on transparent huge pages, which spare each row a TLB miss. Other
 * threads commit those in ascending order, because a first access can take 5 ms per MB in a virtual machine. The garbage
 * collector frees a region that {@link #freeMemory} has not.
 */
public final class MemoryRegion {
    static final long HUGE_PAGE_SIZE = 2 << 20;

    /** Leaves one core to the thread that writes the rows. */
    private static final int COMMIT_THREAD_COUNT =
            Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 4);

    private static final Executor COMMIT_THREADS = Executors.newFixedThreadPool(
            COMMIT_THREAD_COUNT,
            Thread.ofPlatform().name("page-committer-", 0).daemon().factory());

    /** Keeps a paced commit ahead of the rows. */
    private static final double COMMIT_LEAD_FACTOR = 0.9;

    private final MemorySegment segment;

    /** The start of the mapping, which has one more huge page for alignment; or 0 if there is none. */
    private final AtomicLong mappingAddress = new AtomicLong();

    private final AtomicLong nextUncommittedOffset = new AtomicLong();

    public MemoryRegion(long size) {
        this(size, null);
    }

    /**
     * A table's region takes the reserved pages of {@code memory} first. A page fault in a virtual machine's host blocks the core at any
     * priority, so only an idle leaf commits the others with several threads, and a busy one at the pace of the load.
     */
    @SuppressWarnings("restricted") // Every trimfan JVM runs with --enable-native-access.
    MemoryRegion(long size, @Nullable TableMemory memory) {
        if (size < HUGE_PAGE_SIZE) {
            segment = NativeMemory.allocateAligned(size);
            return;
        }
        AtomicLong mapping = mappingAddress;
        mapping.set(NativeAllocator.mapPages(size + HUGE_PAGE_SIZE));
        segment = ALL.asSlice(Math.ceilDiv(mapping.get(), HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE, size)
                .reinterpret(Arena.ofAuto(), _ -> unmapOnce(mapping, size));
        NativeAllocator.advisePages(segment.address(), size, NativeAllocator.MADV_HUGEPAGE);
        if (memory != null) {
            nextUncommittedOffset.set(memory.moveReservedPages(segment.address(), size));
        }
        long startNanos = System.nanoTime();
        for (int thread = 0;
                thread < (memory != null && !memory.hasScoredFrames() ? COMMIT_THREAD_COUNT : 1);
                thread++) {
            COMMIT_THREADS.execute(() -> commitPages(memory, startNanos));
        }
    }

    /** Returns a view that must not be accessed after {@link #freeMemory}. */
    public MemorySegment getSegment() {
        return segment;
    }

    long getAddress() {
        return segment.address();
    }

    long getSize() {
        return segment.byteSize();
    }

    /** Returns the whole huge pages from {@code offset} on to the operating system. Nothing may write them again. */
    void releaseTail(long offset) {
        long start = Math.ceilDiv(offset, HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE;
        if (start < getSize()) {
            nextUncommittedOffset.set(getSize());
            NativeAllocator.advisePages(getAddress() + start, getSize() - start, NativeAllocator.MADV_DONTNEED);
        }
    }

    public void freeMemory() {
        nextUncommittedOffset.set(getSize());
        unmapOnce(mappingAddress, getSize());
    }

    private static void unmapOnce(AtomicLong mappingAddress, long size) {
        long address = mappingAddress.getAndSet(0);
        if (address != 0) {
            NativeAllocator.unmapPages(address, size + HUGE_PAGE_SIZE);
        }
    }

    /** The advice changes no content, so it is harmless just after {@link #freeMemory}. */
    private void commitPages(@Nullable TableMemory memory, long startNanos) {
        BackgroundPriority.applyToCurrentThread();
        // One call per page, because a call blocks every mmap of the process.
        for (long offset; (offset = nextUncommittedOffset.getAndAdd(HUGE_PAGE_SIZE)) < getSize(); ) {
            if (memory != null) {
                LockSupport.parkNanos(memory.computeLoadDelayNanos(
                        getSize(),
                        COMMIT_LEAD_FACTOR * offset / getSize(),
                        System.nanoTime() - startNanos,
                        memory.getPacedLoadNanos()));
            }
            NativeAllocator.advisePages(
                    getAddress() + offset,
                    Math.min(HUGE_PAGE_SIZE, getSize() - offset),
                    NativeAllocator.MADV_POPULATE_WRITE);
        }
    }
}
