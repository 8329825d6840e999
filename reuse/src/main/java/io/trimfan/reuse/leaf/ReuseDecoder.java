package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Longs;
import io.trimfan.core.Bytes;
import io.trimfan.core.LruCache;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.RowDigest;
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
    public record Scored(float[] scores, int reusedRowCount, CacheReport report) implements Result {}

    /** The rows that the root must send inline. After a collision of hashes, those are all that it had left out. */
    public record MissingRows(BitSet rows, CacheReport report) implements Result {}

    private final TrimmedRowCache cache;
    private final AtomicLong pin;
    private final LruCache<Signature, CachedRowBatch> batches;
    private final RowDigest digest = new RowDigest();
    private final BitSet missingRows = new BitSet();

    private ReuseFrame frame = new ReuseFrame();

    /** The addresses of the rows that are not inline. */
    private long[] cachedRows = new long[0];

    private long[] rows = new long[0];

    public ReuseDecoder(TrimmedRowCache cache) {
        this.cache = cache;
        pin = cache.createPin();
        TileScratch scratch = cache.createScratch();
        batches = new LruCache<>(MAX_SIGNATURE_COUNT, signature -> new CachedRowBatch(signature, scratch));
    }

    /**
     * Passes the payload's batch to {@code scorer}, unless rows are missing. The batch is valid only during that call, which
     * holds no lock.
     *
     * @throws TrimfanException if {@code payload} is malformed, or stands for one above the size limit
     */
    public Result decodePayload(
            Signature signature, MemorySegment payload, int rowCount, Function<TiledBatch, float[]> scorer) {
        CachedRowBatch batch = batches.getValue(signature);
        TrimmedRowCache.Section section = cache.openSection(signature.getId());
        try {
            frame.parsePayload(payload, rowCount, batch.getLayout(), section.tag());
            float[] scores = scoreRows(batch, section.tag(), rowCount, scorer);
            CacheReport report = cache.insertRows(section, frame);
            return scores != null
                    ? new Scored(scores, rowCount - frame.getInlineCount(), report)
                    : new MissingRows((BitSet) missingRows.clone(), report);
        } finally {
            if (frame.getRetainedSize() > MAX_RETAINED_SIZE) {
                frame = new ReuseFrame();
                batches.clear();
            }
        }
    }

    /** Returns null if it has filled {@code missingRows} instead. */
    private float @Nullable [] scoreRows(
            CachedRowBatch batch, int tag, int rowCount, Function<TiledBatch, float[]> scorer) {
        try {
            cache.readRows(ring -> findRows(ring, tag, rowCount));
            if (!missingRows.isEmpty() || !checkDigest(rowCount)) {
                return null;
            }
            batch.wrap(frame.getSharedColumns(), rows, rowCount);
            return scorer.apply(batch);
        } finally {
            pin.set(0);
        }
    }

    /** Fills {@code rows}, {@code missingRows} and the digest's keys, and pins the rows if none is missing. */
    private void findRows(RowRing ring, int tag, int rowCount) {
        int cachedCount = rowCount - frame.getInlineCount();
        cachedRows = Longs.ensureCapacity(cachedRows, rowCount, rowCount / 4);
        rows = Longs.ensureCapacity(rows, rowCount, rowCount / 4);
        ring.getIndex().prefetchSlots(tag, frame.getHashes(), rowCount, cachedRows);
        ring.getIndex().guessRows(tag, frame.getHashes(), cachedCount, cachedRows);
        RowPrefetcher.loadLines(rows, copyFoundRows(cachedCount));
        Bytes.checkSize(resolveRows(ring, tag, rowCount));
        if (missingRows.isEmpty()) {
            ring.pinRows(pin, cachedRows, cachedCount);
        }
    }

    /** Copies the non-zero addresses of {@code cachedRows} to {@code rows}, and returns their number. */
    private int copyFoundRows(int cachedCount) {
        int count = 0;
        for (int index = 0; index < cachedCount; index++) {
            rows[count] = cachedRows[index];
            count += Long.signum(cachedRows[index]);
        }
        return count;
    }

    /** Replaces each guess in {@code cachedRows} with the row's address. Returns the total size of the rows that it found. */
    private long resolveRows(RowRing ring, int tag, int rowCount) {
        BitSet inlineRows = frame.getInlineRows();
        long[] hashes = frame.getHashes();
        missingRows.clear();
        digest.reset(rowCount);
        long totalSize = 0;
        int inlineIndex = 0;
        for (int row = 0; row < rowCount; row++) {
            long address;
            if (inlineRows.get(row)) {
                address = frame.getInlineRow(inlineIndex++);
            } else {
                long hash = hashes[row - inlineIndex];
                address = cachedRows[row - inlineIndex];
                if (address != 0 && !RowIndex.matchesRow(address, tag, hash)) {
                    address = ring.getIndex().findRow(tag, hash);
                }
                if (address == 0) {
                    missingRows.set(row);
                    continue;
                }
                ring.markReferenced(address);
                cachedRows[row - inlineIndex] = address;
            }
            digest.setKey(row, RowMemory.getEntityId(address), RowMemory.getRevision(address));
            int size = RowMemory.getSize(address);
            rows[row] = RowPrefetcher.describeRow(address, size);
            totalSize += size;
        }
        return totalSize;
    }

    /** Returns whether the rows are those that the root means. If not, all that are not inline are missing. */
    private boolean checkDigest(int rowCount) {
        if (frame.matchesDigest(digest.computeDigest())) {
            return true;
        }
        if (frame.getInlineCount() == rowCount) {
            throw invalidArgument("reuse payload has a digest that does not match its inline rows");
        }
        missingRows.set(0, rowCount);
        missingRows.andNot(frame.getInlineRows());
        return false;
    }
}
