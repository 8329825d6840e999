package io.trimfan.core.reuse;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNull;

import io.trimfan.core.LruCache;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.SignatureId;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A leaf's bounded off-heap cache of trimmed candidate rows, shared by all roots and threads. A hit requires an equal
 * signature, entity ID and revision, never only an equal hash, so no entry needs invalidation. The first use
 * commits a sixteenth of the capacity for the index; the rest is committed as it fills.
 */
public final class TrimmedRowCache implements AutoCloseable {
    public static final long MIN_CAPACITY = 16 << 10;
    public static final long MAX_CAPACITY = 4L << 30;

    /**
     * A row that is cached or used stays until the CLOCK hand has advanced this far: one revolution, less the
     * resolution of {@link Statistics#revolutionCount}.
     */
    public static final double RETENTION_REVOLUTIONS = 0.9;

    private static final int MAX_SIGNATURE_COUNT = 256;

    /** The state after the latest payload. {@code revolutionCount} is the position of the CLOCK hand. */
    public record Statistics(int rowCount, long committedBytes, double revolutionCount) {}

    private final long capacity;
    private final Arena arena = Arena.ofShared();
    private volatile Statistics statistics = new Statistics(0, 0, 0);

    // The lock guards the fields below. A tag stands for a signature ID in entries, and is never reassigned.
    private final StampedLock lock = new StampedLock();
    private int lastTag;
    private final LruCache<SignatureId, Integer> tags = new LruCache<>(MAX_SIGNATURE_COUNT, _ -> ++lastTag);
    private @Nullable RowRing ring;

    /** Creates a cache that uses at most {@code capacity} bytes, including its index. */
    public TrimmedRowCache(long capacity) {
        if (capacity < MIN_CAPACITY || capacity > MAX_CAPACITY) {
            throw invalidArgument(
                    "row cache capacity is %d bytes, expected %d to %d", capacity, MIN_CAPACITY, MAX_CAPACITY);
        }
        this.capacity = capacity;
    }

    public Statistics getStatistics() {
        return statistics;
    }

    /**
     * Answers a {@link RowQuery} with the indexes of the candidates that are not cached for the signature.
     *
     * @throws TrimfanException if the query is malformed
     */
    public BitSet findMissingRows(SignatureId signatureId, MemorySegment query) {
        long[] hashes = RowQuery.readHashes(query);
        long stamp = lock.writeLock();
        try {
            RowRing rows = getRing();
            int tag = tags.getValue(signatureId);
            stamp = lock.tryConvertToReadLock(stamp);
            return rows.findMissingRows(tag, hashes);
        } finally {
            lock.unlock(stamp);
        }
    }

    /** Caches the rows that {@code batch} has, and returns the signature's tag for {@link #copyRows}. */
    int insertRows(SignatureId signatureId, RowBatch batch) {
        long stamp = lock.writeLock();
        try {
            RowRing rows = getRing();
            int tag = tags.getValue(signatureId);
            rows.prefetchSlots(tag, batch);
            rows.insertRows(tag, batch);
            statistics = new Statistics(rows.getRowCount(), rows.getCommittedBytes(), rows.getRevolutionCount());
            return tag;
        } finally {
            lock.unlock(stamp);
        }
    }

    /**
     * Returns the rows that are neither available in {@code batch} nor cached, without copying any.
     *
     * @throws TrimfanException if the total size of the other rows exceeds the limit of a payload
     */
    BitSet checkRows(int tag, RowBatch batch) {
        long stamp = lock.readLock();
        try {
            return requireNonNull(ring).checkRows(tag, batch);
        } finally {
            lock.unlock(stamp);
        }
    }

    /** Makes rows {@code [fromRow, toRow)} of {@code batch} available, or else adds them to {@code missingRows}. */
    void copyRows(int tag, RowBatch batch, int fromRow, int toRow, BitSet missingRows) {
        long stamp = lock.readLock();
        try {
            requireNonNull(ring).copyRows(tag, batch, fromRow, toRow, missingRows);
        } finally {
            lock.unlock(stamp);
        }
    }

    private RowRing getRing() {
        if (ring == null) {
            ring = new RowRing(arena, capacity);
        }
        return ring;
    }

    /** Frees the memory. A decoder that still uses this cache fails with {@link IllegalStateException}. */
    @Override
    public void close() {
        arena.close();
    }
}
