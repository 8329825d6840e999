package io.trimfan.storeserver.config;

import com.sun.management.OperatingSystemMXBean;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/**
 * Divides a store node's memory. What remains is the page cache.
 *
 * @param totalMegabytes the container's limit, or else the machine's memory
 * @param heapMegabytes by default half of that, up to 2 GiB
 */
public record StoreMemory(long totalMegabytes, long heapMegabytes) {
    /** Leaves a heap of 896 MiB, for the log's cached end, its unapplied entries and the largest entity. */
    private static final long MIN_TOTAL_MEGABYTES = 1792;

    /** Three memtables, the tables' indexes, network buffers, and the JVM's code and threads. */
    private static final long NATIVE_RESERVE_MEGABYTES = 768;

    private static final long MIN_CACHE_MEGABYTES = 2;

    public static StoreMemory ofThisProcess() {
        return new StoreMemory(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20,
                Runtime.getRuntime().maxMemory() >> 20);
    }

    /** Returns the size of the row cache, or throws if the node could exceed its memory. With null, it chooses the size. */
    public long selectCacheBytes(@Nullable Integer requestedMegabytes) {
        long fixedMegabytes = heapMegabytes + NATIVE_RESERVE_MEGABYTES;
        long cacheMegabytes = requestedMegabytes != null
                ? requestedMegabytes
                : Math.max(MIN_CACHE_MEGABYTES, Math.min(totalMegabytes / 4, (totalMegabytes - fixedMegabytes) / 2));
        if (cacheMegabytes < MIN_CACHE_MEGABYTES) {
            throw TrimfanException.invalidArgument(
                    "--row-cache-megabytes is %d, expected at least %d", cacheMegabytes, MIN_CACHE_MEGABYTES);
        }
        if (totalMegabytes < MIN_TOTAL_MEGABYTES) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the container or machine has %d MiB of memory, but a store node needs at least %d MiB",
                    totalMegabytes,
                    MIN_TOTAL_MEGABYTES);
        }
        if (totalMegabytes < fixedMegabytes + cacheMegabytes) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the container or machine has %d MiB of memory, but this store node needs at least %d MiB: a heap of %d, --row-cache-megabytes %d, and %d for RocksDB and the JVM",
                    totalMegabytes,
                    fixedMegabytes + cacheMegabytes,
                    heapMegabytes,
                    cacheMegabytes,
                    NATIVE_RESERVE_MEGABYTES);
        }
        return cacheMegabytes << 20;
    }
}
