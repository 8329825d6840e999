package io.trimfan.reuse.leaf;

import static io.trimfan.core.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Prefetch;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Native memory on transparent huge pages, which spare random reads a TLB miss each. {@link Arena#allocate} cannot
 * provide it, because it zeroes the memory, and so maps small pages, before {@code madvise} could be called.
 */
@SuppressWarnings("restricted") // Every trimfan JVM runs with --enable-native-access.
final class HugePages {
    static final long PAGE_SIZE = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final int MADV_POPULATE_WRITE = 23;

    private static final MethodHandle ALIGNED_ALLOC =
            linkFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    // The result is ignored: a kernel without huge pages refuses the advice, and the memory is still usable.
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

    private static final Executor COMMIT_THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("page-committer").daemon().factory());

    private HugePages() {}

    /** Returns uninitialized memory that lives as long as {@code arena}. A page is committed at its first access. */
    static MemorySegment reserveMemory(Arena arena, long size) {
        return reservePages(arena, size, MADV_HUGEPAGE);
    }

    /** Equals {@link #reserveMemory} for memory that fills slowly and in order, whose page faults should be short. */
    static MemorySegment reserveSmallPages(Arena arena, long size) {
        return reservePages(arena, size, MADV_NOHUGEPAGE);
    }

    private static MemorySegment reservePages(Arena arena, long size, int advice) {
        if (size < PAGE_SIZE) {
            return arena.allocate(size, Prefetch.CACHE_LINE_SIZE);
        }
        long roundedSize = Math.ceilDiv(size, PAGE_SIZE) * PAGE_SIZE;
        MemorySegment address = (MemorySegment) callFunction(ALIGNED_ALLOC, PAGE_SIZE, roundedSize);
        if (address.equals(MemorySegment.NULL)) {
            throw new OutOfMemoryError("aligned_alloc failed for size=" + roundedSize);
        }
        callFunction(MADVISE, address, roundedSize, advice);
        return address.reinterpret(size, arena, memory -> callFunction(FREE, memory));
    }

    /**
     * Commits {@code size} bytes at {@code address} on another thread, without changing them. A page fault takes milliseconds
     * in a virtual machine. It does nothing before Linux 5.14, and is harmless if the memory has been freed meanwhile.
     */
    static void commitPagesInBackground(long address, long size) {
        COMMIT_THREAD.execute(() -> {
            // One call per page, because a call blocks every mmap of the process.
            for (long page = address; page < address + size; page += PAGE_SIZE) {
                callFunction(MADVISE, MemorySegment.ofAddress(page), PAGE_SIZE, MADV_POPULATE_WRITE);
            }
        });
    }

    @CanIgnoreReturnValue
    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new AssertionError("a downcall threw a checked exception", e);
        }
    }
}
