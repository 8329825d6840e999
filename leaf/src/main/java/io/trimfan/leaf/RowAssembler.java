package io.trimfan.leaf;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.reuse.leaf.ReuseDecoder;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The leaf's side of row reuse: one cache for all roots, and a decoder for each serving thread. Thread-safe. */
public final class RowAssembler implements AutoCloseable {
    private static final long MAX_INITIAL_BYTES = 512 << 20;

    private final TrimmedRowCache cache;
    private final long initialBytes;
    private final Map<Thread, ReuseDecoder> decoders = new ConcurrentHashMap<>();
    private final Counter reusedRows;
    private final Counter incompleteFrames;

    /** {@code seed} must differ each time that a leaf starts. */
    public RowAssembler(long cacheBytes, long seed, MeterRegistry registry) {
        cache = new TrimmedRowCache(cacheBytes, seed);
        initialBytes = Math.min(cacheBytes / 3, MAX_INITIAL_BYTES);
        reusedRows = registry.counter("trimfan.leaf.reused.rows");
        incompleteFrames = registry.counter("trimfan.leaf.rejections", "reason", "ROW_NOT_CACHED");
        registry.gauge("trimfan.leaf.row.cache.bytes", cache, rows -> (double) rows.getCommittedSize());
    }

    /** Starts to commit the memory that a cold cache fills fastest; see journal/fused-scoring.md. */
    void commitInitialMemory() {
        cache.commitMemory(initialBytes);
    }

    /** Passes a reuse payload's batch to {@code scorer}, unless rows are missing. */
    ReuseDecoder.Result assembleBatch(
            Signature signature, MemorySegment payload, int rowCount, Function<TiledBatch, float[]> scorer) {
        ReuseDecoder decoder = decoders.computeIfAbsent(Thread.currentThread(), _ -> new ReuseDecoder(cache));
        ReuseDecoder.Result result = decoder.decodePayload(signature, payload, rowCount, scorer);
        if (result instanceof ReuseDecoder.Scored scored) {
            reusedRows.increment(scored.reusedRowCount());
        } else if (rowCount > 0) {
            incompleteFrames.increment();
        }
        return result;
    }

    @Override
    public void close() {
        cache.close();
    }
}
