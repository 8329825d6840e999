package io.trimfan.resident.table;

import static io.trimfan.core.NativeFunctions.linkFunction;
import static io.trimfan.resident.table.MemoryRegion.HUGE_PAGE_SIZE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** The memory functions of the C library. {@link Arena} can neither advise huge pages nor free one of many small areas. */
final class NativeAllocator {
    static final int MADV_DONTNEED = 4;
    static final int MADV_HUGEPAGE = 14;
    static final int MADV_POPULATE_WRITE = 23;

    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MREMAP_MAYMOVE_FIXED = 0x3;
    private static final long MAP_FAILED = -1;

    private static final MethodHandle MALLOC = linkFunction("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle MMAP = linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MUNMAP = linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MREMAP = linkFunction(
            "mremap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

    private interface Downcall {
        long invokeFunction() throws Throwable;
    }

    private NativeAllocator() {}

    static long allocateMemory(long size) {
        return checkAllocation(callFunction(() -> (long) MALLOC.invokeExact(size)), 0, size);
    }

    static void freeMemory(long address) {
        callFunction(() -> {
            FREE.invokeExact(address);
            return 0;
        });
    }

    /** Returns zeroed pages, each of which is committed at its first access. */
    static long mapPages(long size) {
        long address =
                callFunction(() -> (long) MMAP.invokeExact(0L, size, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L));
        return checkAllocation(address, MAP_FAILED, size);
    }

    /** Like {@link #mapPages}, but the mapping starts at a huge page, and uses those. */
    static long mapHugePages(long size) {
        long mapping = mapPages(size + HUGE_PAGE_SIZE);
        long address = Math.ceilDiv(mapping, HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE;
        if (address > mapping) {
            unmapPages(mapping, address - mapping);
        }
        unmapPages(address + size, mapping + HUGE_PAGE_SIZE - address);
        advisePages(address, size, MADV_HUGEPAGE);
        return address;
    }

    /** Replaces the mapped pages at {@code target} by those at {@code source}, without a copy. */
    static void movePages(long source, long size, long target) {
        long address = callFunction(() -> (long) MREMAP.invokeExact(source, size, size, MREMAP_MAYMOVE_FIXED, target));
        var _ = checkAllocation(address, MAP_FAILED, size);
    }

    static void unmapPages(long address, long size) {
        callFunction(() -> {
            MUNMAP.invokeExact(address, size);
            return 0;
        });
    }

    /** Ignores the result: the memory is still usable if the kernel refuses the advice. */
    static void advisePages(long address, long size, int advice) {
        callFunction(() -> {
            MADVISE.invokeExact(address, size, advice);
            return 0;
        });
    }

    private static long checkAllocation(long address, long failureValue, long size) {
        if (address == failureValue) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED, "the operating system refused %d bytes for a row table", size);
        }
        return address;
    }

    @CanIgnoreReturnValue
    private static long callFunction(Downcall downcall) {
        try {
            return downcall.invokeFunction();
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new AssertionError("a downcall threw a checked exception", e);
        }
    }
}
