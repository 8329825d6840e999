package io.trimfan.core;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Little-endian access by absolute address, so that one loop serves values in a frame, in a cache and in scratch memory.
 * Nothing checks an address: it must come from validated data, and its memory must stay allocated.
 */
public final class NativeMemory {
    public static final ValueLayout.OfShort SHORT = ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    public static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    public static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    public static final ValueLayout.OfFloat FLOAT = ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(LITTLE_ENDIAN);

    /** The whole address space. As a constant, it needs no type profile in the JIT compiler. */
    @SuppressWarnings("restricted") // Every trimfan JVM runs with --enable-native-access.
    public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private NativeMemory() {}

    /**
     * Returns {@code address} unchanged, since no user-space address exceeds 56 bits. C2 then knows its range, and omits the
     * bounds check of every access at a small non-negative offset from it, which is a third of a typical kernel.
     */
    public static long boundAddress(long address) {
        return address & ((1L << 56) - 1);
    }

    /** Returns the bits of an element of 1, 2, 4 or 8 bytes, sign-extended. */
    public static long getElement(long address, int byteWidth) {
        return switch (byteWidth) {
            case Byte.BYTES -> ALL.get(ValueLayout.JAVA_BYTE, address);
            case Short.BYTES -> ALL.get(SHORT, address);
            case Integer.BYTES -> ALL.get(INT, address);
            default -> ALL.get(LONG, address);
        };
    }

    /** Returns 64 bits from {@code bitAddress}, which is 8 times an address plus a bit index. It reads 16 bytes. */
    public static long getBits(long bitAddress) {
        long address = bitAddress >>> 3;
        int shift = (int) bitAddress & (Byte.SIZE - 1);
        return (ALL.get(LONG, address) >>> shift) | ((ALL.get(LONG, address + Long.BYTES) << 1) << ~shift);
    }

    /** Returns zeroed, garbage-collected memory. Unlike in an array, a vector in it does not span two cache lines. */
    public static MemorySegment allocateAligned(long byteSize) {
        return Arena.ofAuto().allocate(byteSize, Prefetch.CACHE_LINE_SIZE);
    }

    /** Returns {@code segment}, or new memory that replaces it if it has fewer than {@code byteSize} bytes. */
    public static MemorySegment ensureCapacity(MemorySegment segment, long byteSize) {
        return byteSize <= segment.byteSize() ? segment : allocateAligned(byteSize + byteSize / 4);
    }
}
