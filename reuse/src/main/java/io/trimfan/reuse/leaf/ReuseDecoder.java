package io.trimfan.reuse.leaf;

import io.trimfan.core.LruCache;
import io.trimfan.core.NativeMemory;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Completes reuse payloads from the cache, and caches their inline rows. Each serving thread has its own. */
public final class ReuseDecoder {
    private static final int MAX_SIGNATURE_COUNT = 4;

    /** Scratch memory follows the largest payload so far, and is dropped after one that needed more than this. */
    private static final long MAX_RETAINED_SIZE = 16 << 20;

    /** The outcome of one payload. */
    public sealed interface Result {
        CacheReport report();
    }

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    public record Scored(float[] scores, int reusedRowCount, long requiredBytes, CacheReport report)
            implements Result {}

    /** The rows that the root must send inline. After a collision of hashes, those are all that it had left out. */
    public record MissingRows(BitSet rows, CacheReport report) implements Result {}

    private final TrimmedRowCache cache;
    private final AtomicLong pin;
    private final LruCache<Signature, CachedRowBatch> batches;
    private final RowResolver resolver = new RowResolver();
    private final TileScratch scratch;

    private ReuseFrame frame = new ReuseFrame();
    private RowDeriver deriver;

    /** Of the latest payload that was scored. */
    private long requiredBytes;

    public ReuseDecoder(TrimmedRowCache cache) {
        this.cache = cache;
        pin = cache.createPin();
        scratch = cache.createScratch();
        batches = new LruCache<>(MAX_SIGNATURE_COUNT, signature -> new CachedRowBatch(signature, scratch));
        deriver = createDeriver();
    }

    /**
     * Passes the payload's batch to {@code scorer}, unless rows are missing. The batch is valid only during that call, which
     * holds no lock.
     *
     * @throws TrimfanException if {@code payload} is malformed, or stands for one above the size limit
     */
    public Result decodePayload(
            Signature signature, MemorySegment payload, int rowCount, Function<TiledBatch, float[]> scorer) {
        TrimmedRowCache.Section section = cache.openSection(signature);
        if (rowCount == 0 && payload.byteSize() == ReuseFormat.HEADER_SIZE) {
            long position = payload.get(NativeMemory.LONG, ReuseFormat.POSITION_OFFSET);
            return new MissingRows(new BitSet(0), cache.reportChanges(section, position));
        }
        CachedRowBatch batch = batches.getValue(signature);
        try {
            frame.parsePayload(payload, rowCount, batch.getLayout(), section.tag());
            CacheReport baseReport = frame.hasDelta() ? deriver.deriveRows(frame, section) : null;
            float[] scores = scoreRows(batch, section.tag(), scorer);
            CacheReport report = insertRows(section, scores != null, baseReport);
            return scores != null
                    ? new Scored(scores, rowCount - frame.getInlineCount(), requiredBytes, report)
                    : new MissingRows(resolver.copyMissingRows(), report);
        } finally {
            if (frame.getRetainedSize() + deriver.getRetainedSize() > MAX_RETAINED_SIZE) {
                frame = new ReuseFrame();
                deriver = createDeriver();
                batches.clear();
            }
        }
    }

    private RowDeriver createDeriver() {
        return new RowDeriver(cache, signature -> RowLayout.of(new ColumnTile(signature), scratch.transposer));
    }

    /** After a collision of hashes, a derived row mixes the values of two entities. So only {@code verified} ones are cached. */
    private CacheReport insertRows(
            TrimmedRowCache.Section section, boolean verified, @Nullable CacheReport baseReport) {
        boolean storesRows = verified || frame.getDerivedRows().isEmpty();
        if (!storesRows) {
            frame.discardInlineRows();
        }
        CacheReport report = cache.insertRows(section, frame);
        return new CacheReport(
                report.firstPosition(),
                report.changes(),
                report.duplicateRowCount(),
                storesRows && report.storedAllRows(),
                baseReport);
    }

    /** Returns null if rows are missing. */
    private float @Nullable [] scoreRows(CachedRowBatch batch, int tag, Function<TiledBatch, float[]> scorer) {
        try {
            cache.readRows(ring -> {
                resolver.findRows(frame, ring, tag);
                pin.set(resolver.getOldestRow());
            });
            if (!resolver.verifyRows(frame)) {
                return null;
            }
            batch.wrap(frame.getSharedColumns(), resolver.getDescriptors(), frame.getRowCount());
            float[] scores = scorer.apply(batch);
            // Scoring has brought the rows into the CPU's cache.
            requiredBytes = frame.getSharedColumns().byteSize() + batch.measureRowBytes();
            return scores;
        } finally {
            pin.set(0);
        }
    }
}
