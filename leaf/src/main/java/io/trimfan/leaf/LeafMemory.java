package io.trimfan.leaf;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.sun.management.OperatingSystemMXBean;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.model.importer.ModelFormat;
import io.trimfan.resident.table.TableMemory;
import java.lang.management.ManagementFactory;
import java.util.function.LongPredicate;

/**
 * Divides a leaf's memory, and refuses a model version that would exhaust it. See journal/memory-limits.md.
 *
 * <p>Models live on the heap. A file's size bounds the heap that its import needs only loosely: LightGBM lists 32
 * categories in 11 bytes. So a version that may not fit is first loaded in a {@link TrialLoad}.
 */
public final class LeafMemory {
    /** The JVM's code and threads, and the network buffers. */
    private static final long NATIVE_RESERVE_BYTES = 512 << 20;

    /** The heap that models leave to requests and to the garbage collector. */
    private static final double HEAP_RESERVE_FRACTION = 0.1;

    private static final long MIN_ROW_CACHE_BYTES = 64 << 20;

    private static final byte[] CATEGORY_BITSET_KEY = "cat_threshold=".getBytes(US_ASCII);

    private final TableMemory tables;
    private final int scorerCount;
    private final Runnable fullCollection;

    /** Creates the budget of a leaf whose off-heap tables use {@code tables}, and one scorer per thread. */
    LeafMemory(TableMemory tables, int scorerCount, Runnable fullCollection) {
        this.fullCollection = fullCollection;
        this.tables = tables;
        this.scorerCount = scorerCount;
    }

    /** Returns the memory that a full heap and the JVM leave. Tables take it only as they need it. */
    public static long getDefaultRowCacheBytes() {
        return Math.max(
                MIN_ROW_CACHE_BYTES, getTotalBytes() - Runtime.getRuntime().maxMemory() - NATIVE_RESERVE_BYTES);
    }

    /** Throws {@link Code#RESOURCE_EXHAUSTED} unless the heap has {@code byteCount} free bytes. */
    void checkAllocation(long byteCount) {
        checkFreeHeap(freeBytes -> byteCount <= freeBytes);
    }

    /** Throws {@link Code#RESOURCE_EXHAUSTED} unless the free heap suffices to import and score {@code artifact}. */
    void checkImport(ModelArtifact artifact) {
        long maxBytes = (long) getMaxExpansion(artifact.content()) * artifact.content().length;
        checkFreeHeap(freeBytes -> maxBytes <= freeBytes
                || TrialLoad.fitsInHeap(
                        artifact, scorerCount, Math.min(freeBytes + artifact.content().length, getUncommittedBytes())));
    }

    /** Returns an upper bound on the heap bytes that an import needs per byte of {@code content}. */
    private static int getMaxExpansion(byte[] content) {
        return switch (ModelFormat.detectFormat(content)) {
            case LINEAR, XGBOOST_JSON -> 32;
            case XGBOOST_UBJSON -> 64;
            case LIGHTGBM_TEXT -> Bytes.indexOf(content, CATEGORY_BITSET_KEY) < 0 ? 32 : 256;
            // A few bytes can expand a tensor to any shape, so every graph gets a trial load.
            case ONNX -> Integer.MAX_VALUE;
        };
    }

    private void checkFreeHeap(LongPredicate suffices) {
        long freeBytes = getFreeHeapBytes();
        if (suffices.test(freeBytes)) {
            return;
        }
        // The used heap includes garbage. A full collection pauses the leaf, so it is the last resort.
        fullCollection.run();
        long collectedFreeBytes = getFreeHeapBytes();
        if (collectedFreeBytes <= freeBytes || !suffices.test(collectedFreeBytes)) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "it does not fit in the %d MiB that are free of the leaf's heap of %d MiB; give the leaf more memory",
                    Math.max(0, collectedFreeBytes) >> 20,
                    Runtime.getRuntime().maxMemory() >> 20);
        }
    }

    private static long getFreeHeapBytes() {
        Runtime runtime = Runtime.getRuntime();
        long usedBytes = runtime.totalMemory() - runtime.freeMemory();
        return (long) (runtime.maxMemory() * (1 - HEAP_RESERVE_FRACTION)) - usedBytes;
    }

    private long getUncommittedBytes() {
        return getTotalBytes() - Runtime.getRuntime().totalMemory() - tables.getUsedBytes() - NATIVE_RESERVE_BYTES;
    }

    /** Returns the container's memory limit, or else the machine's memory. */
    private static long getTotalBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
