package io.trimfan.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.io.Closer;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.trimfan.transport.Frame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Memory for payloads that is also an anonymous file, so that {@code sendfile} can pass its pages to any number of
 * sockets without a copy. Only one thread may use it.
 */
final class PayloadFile implements AutoCloseable {
    static final int SIZE = 16 << 20;

    private static final int BLOCK_SIZE = 4 << 10;
    private static final long HUGE_PAGE_SIZE = 2 << 20;
    /** Leaves room to align the mapping to a huge page. */
    private static final long RESERVATION_SIZE = SIZE + HUGE_PAGE_SIZE;

    private static final int MFD_CLOEXEC = 1;
    private static final int PROT_NONE = 0;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;
    private static final int MAP_FIXED = 0x10;
    private static final int MADV_COLLAPSE = 25;

    private final int descriptor;

    private final MemorySegment memory;
    private final BitSet usedBlocks = new BitSet(SIZE / BLOCK_SIZE);
    private final Closer resources = Closer.create();
    private int extentCount;
    private int abandonedBytes;
    private boolean isRetired;

    /** Fails if the kernel provides no huge pages. Without them, some kernels take longer to pass pages than to copy. */
    @SuppressWarnings("restricted") // Every trimfan JVM runs with --enable-native-access.
    PayloadFile() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) Libc.callFunction(
                    "memfd_create", JAVA_INT, arena.allocateFrom("payloads").address(), MFD_CLOEXEC);
            resources.register(() -> Libc.callFunction("close", JAVA_INT, descriptor));
            Libc.callFunction("ftruncate", JAVA_INT, descriptor, (long) SIZE);
            long reservationAddress =
                    Libc.callFunction("mmap", JAVA_LONG, 0L, RESERVATION_SIZE, PROT_NONE, MAP_SHARED, descriptor, 0L);
            resources.register(() -> Libc.callFunction("munmap", JAVA_INT, reservationAddress, RESERVATION_SIZE));
            long address = Math.ceilDiv(reservationAddress, HUGE_PAGE_SIZE) * HUGE_PAGE_SIZE;
            Libc.callFunction(
                    "mmap", JAVA_LONG, address, (long) SIZE, PROT_READ_WRITE, MAP_SHARED | MAP_FIXED, descriptor, 0L);
            // Only resident pages can be collapsed.
            memory = MemorySegment.ofAddress(address).reinterpret(SIZE).fill((byte) 0);
            Libc.callFunction("madvise", JAVA_INT, address, (long) SIZE, MADV_COLLAPSE);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns the lowest free range, which is the likeliest to be in a CPU cache, or null if none is large enough. */
    @Nullable
    Extent tryAllocate(int size) {
        int blockCount = Math.ceilDiv(size, BLOCK_SIZE);
        int firstBlock = usedBlocks.nextClearBit(0);
        for (int end = usedBlocks.nextSetBit(firstBlock);
                end >= 0 && end - firstBlock < blockCount;
                end = usedBlocks.nextSetBit(firstBlock)) {
            firstBlock = usedBlocks.nextClearBit(end);
        }
        if (firstBlock + blockCount > SIZE / BLOCK_SIZE) {
            return null;
        }
        usedBlocks.set(firstBlock, firstBlock + blockCount);
        extentCount++;
        return new Extent(firstBlock * BLOCK_SIZE, size);
    }

    /** Returns the size of the ranges that cannot be allocated again; see {@link Extent#abandonRange}. */
    int getAbandonedBytes() {
        return abandonedBytes;
    }

    /** Closes the file once its last extent has been released. The caller must allocate no more. */
    void closeWhenUnused() {
        isRetired = true;
        if (extentCount == 0) {
            close();
        }
    }

    @Override
    public void close() {
        try {
            resources.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A range of the file, which becomes free with the release of its last reference. */
    final class Extent extends UnpooledDirectByteBuf {
        private final int fileOffset;
        private boolean isAbandoned;

        private Extent(int fileOffset, int size) {
            super(Frame.ALLOCATOR, memory.asSlice(fileOffset, size).asByteBuffer(), size);
            this.fileOffset = fileOffset;
        }

        int getFileDescriptor() {
            return descriptor;
        }

        int getFileOffset() {
            return fileOffset;
        }

        /** Excludes this range from later allocations, because a socket may read its pages at any later time. */
        void abandonRange() {
            if (!isAbandoned) {
                isAbandoned = true;
                abandonedBytes += capacity();
            }
        }

        @Override
        protected void deallocate() {
            if (!isAbandoned) {
                usedBlocks.clear(fileOffset / BLOCK_SIZE, Math.ceilDiv(fileOffset + capacity(), BLOCK_SIZE));
            }
            extentCount--;
            if (isRetired) {
                closeWhenUnused();
            }
        }
    }
}
