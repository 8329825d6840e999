package io.trimfan.storeserver.state;

import static io.trimfan.core.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.trimfan.core.NativeMemory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A write-through cache of a database's entities, outside the heap. A hit costs a hash lookup and a copy, where RocksDB
 * searches each level and verifies a block. Every key is one of {@link Keys#ofEntity}. Thread-safe until {@link #close}.
 */
final class EntityCache implements AutoCloseable {
    // An Arena would zero the memory. This way a page is committed only when it is first used.
    private static final MethodHandle MALLOC = linkFunction("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));

    private final long address;
    private final CacheSegment[] segments;

    EntityCache(long capacityBytes) {
        segments = new CacheSegment[Math.clamp(capacityBytes / CacheSegment.BYTES, 1, Integer.MAX_VALUE)];
        long byteCount = (long) segments.length * CacheSegment.BYTES;
        try {
            address = (long) MALLOC.invokeExact(byteCount);
        } catch (Throwable e) {
            throw new LinkageError("cannot call malloc", e);
        }
        if (address == 0) {
            throw new OutOfMemoryError(
                    "cannot reserve a row cache of %d bytes; lower --row-cache-megabytes".formatted(byteCount));
        }
        Arrays.setAll(
                segments,
                index -> new CacheSegment(
                        NativeMemory.ALL.asSlice(address + (long) index * CacheSegment.BYTES, CacheSegment.BYTES)));
    }

    byte @Nullable [] findValue(byte[] key) {
        return getSegment(key).findValue(key);
    }

    /** Returns the argument of {@link #fillValue}. Call it before the database is read. */
    long getWriteCount(byte[] key) {
        return getSegment(key).getWriteCount();
    }

    /** Caches a value that was read from the database, unless a write may have replaced it since {@code writeCount}. */
    void fillValue(byte[] key, byte[] value, long writeCount) {
        getSegment(key).fillValue(key, value, writeCount);
    }

    /** Call it after the database is written. An empty value deletes the key. */
    void writeValue(byte[] key, byte[] value) {
        getSegment(key).writeValue(key, value);
    }

    /** Uses the hash's high bits, because the low ones select the slot. */
    private CacheSegment getSegment(byte[] key) {
        return segments[(int) ((Integer.toUnsignedLong(Keys.getHash(key)) * segments.length) >>> Integer.SIZE)];
    }

    @Override
    public void close() {
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new LinkageError("cannot call free", e);
        }
    }
}
