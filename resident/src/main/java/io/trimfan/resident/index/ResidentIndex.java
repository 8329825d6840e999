package io.trimfan.resident.index;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.KeyVisitor;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowShape;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * A root's list of the candidate rows that the leaves hold. It has no values, and proves no absence: a row that it does not return
 * must be fetched. Thread-safe, but only one thread may pass on the stream.
 */
public final class ResidentIndex {
    /** The heap that one ordinal takes, with its share of the {@link OrdinalMap}. */
    public static final int BYTES_PER_ORDINAL = IndexEntries.ENTRY_SIZE + 2 * Integer.BYTES;

    /** The age of a shard's proof at which its rows are no longer used. The promised bound is 30 s. */
    static final long MAX_AGE_NANOS = SECONDS.toNanos(29);

    /** A write is remembered this long after a proof has covered it, because a failover can return to an earlier state. */
    private static final long WRITE_RETENTION_NANOS = SECONDS.toNanos(5);

    /** Bounds how long a lookup waits for the stream. */
    private static final int ENTRIES_PER_LOCK = 256;

    /** Fair, because the stream would otherwise take it again before a waiting lookup has woken, for as long as a batch lasts. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock(true);

    private final int maxOrdinalCount;
    private final IndexEntries entries;
    private final OrdinalMap ordinalById;
    private final ShapeTable shapes = new ShapeTable();

    /** When this root's writes were acknowledged, oldest first. */
    private final LinkedHashMap<Long, Long> writeNanosById = new LinkedHashMap<>();

    /** The time of the latest write that is no longer remembered. An earlier proof may lack it. */
    private long forgottenWriteNanos;

    /** By shard. Empty until the first batch has ended. */
    private volatile long[] provenNanos = {};

    private volatile int ordinalCount;

    /** Rows from ordinal {@code maxOrdinalCount} on are left out. */
    public ResidentIndex(int maxOrdinalCount, long nowNanos) {
        this.maxOrdinalCount = maxOrdinalCount;
        forgottenWriteNanos = nowNanos - MAX_AGE_NANOS;
        entries = new IndexEntries(nowNanos);
        ordinalById = new OrdinalMap(entries::getId);
    }

    /** Makes room for the ordinals below {@code count}. Returns false if the index's limit excludes some. */
    public boolean reserveOrdinals(int count) {
        int reservedCount = Math.min(count, maxOrdinalCount);
        // Both publish their new memory only when it is filled, so lookups continue meanwhile.
        entries.reserveOrdinals(reservedCount);
        ordinalById.reserveEntries(reservedCount);
        ordinalCount = Math.max(ordinalCount, reservedCount);
        return reservedCount == count;
    }

    public void applyBlock(IndexBlock block) {
        for (int start = 0; start < block.ordinals().length; start += ENTRIES_PER_LOCK) {
            lock.writeLock().lock();
            try {
                for (int index = start; index < Math.min(start + ENTRIES_PER_LOCK, block.ordinals().length); index++) {
                    applyEntry(block, index);
                }
            } finally {
                lock.writeLock().unlock();
            }
        }
    }

    /** Records that each shard's rows were current at its time in {@code shardNanos}, or later. It may precede an earlier call's. */
    public void applyProofs(long[] shardNanos) {
        lock.writeLock().lock();
        try {
            long oldestNanos = findOldestNanos(shardNanos);
            long previousNanos = isLoaded() ? findOldestNanos(provenNanos) : forgottenWriteNanos;
            provenNanos = shardNanos.clone();
            for (Map.Entry<Long, Long> write : writeNanosById.reversed().entrySet()) {
                if (write.getValue() - oldestNanos <= 0 && write.getValue() - previousNanos <= 0) {
                    break;
                }
                markIfWritten(write.getKey());
            }
            forgetWrites(oldestNanos - WRITE_RETENTION_NANOS);
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Withholds the rows of {@code ids}, which this root has changed, until the index is proven to have that change. */
    public void recordWrites(long[] ids, long nowNanos) {
        lock.writeLock().lock();
        try {
            // Concurrent callers may arrive out of order.
            Map.Entry<Long, Long> latest = writeNanosById.lastEntry();
            long writeNanos = latest != null && latest.getValue() - nowNanos > 0 ? latest.getValue() : nowNanos;
            for (long id : ids) {
                writeNanosById.putLast(id, writeNanos);
                markIfWritten(id);
            }
            forgetWrites(nowNanos - MAX_AGE_NANOS);
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Returns the rows of {@code ids} that are current, and that have every candidate feature of {@code signatures}. */
    public ResidentRows lookUpRows(long[] ids, List<Signature> signatures, long nowNanos) {
        if (!hasUsableProof(nowNanos) || ids.length > ResidentFormat.MAX_ROW_COUNT) {
            return ResidentRows.NONE;
        }
        lock.readLock().lock();
        try {
            // Each of the two steps overlaps its cache misses. See journal/root-request-path.md.
            int[] ordinals = ordinalById.guessOrdinals(ids);
            entries.prefetchEntries(ordinals);
            dropStaleShards(ids, ordinals, nowNanos);
            return readRows(ids, ordinals, signatures, nowNanos);
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Visits the current rows from {@code fromOrdinal} up to {@code toOrdinal}. Only the thread that passes on the stream may call it. */
    public void visitKeys(int fromOrdinal, int toOrdinal, KeyVisitor visitor) {
        for (int ordinal = fromOrdinal; ordinal < Math.min(toOrdinal, ordinalCount); ordinal++) {
            long id = entries.getId(ordinal);
            if (ordinalById.findOrdinal(id) == ordinal) {
                visitor.visitKey(ordinal, id, entries.getRevision(ordinal));
            }
        }
    }

    /** Whether any shard's proof is recent enough for its rows to be used. Only {@link #applyProofs} can make that true. */
    public boolean hasUsableProof(long nowNanos) {
        for (long nanos : provenNanos) {
            if (nowNanos - nanos < MAX_AGE_NANOS) {
                return true;
            }
        }
        return false;
    }

    /** Whether a whole batch has been applied. */
    public boolean isLoaded() {
        return provenNanos.length > 0;
    }

    /** Returns the age of the oldest shard's proof, or 0 before the first batch. */
    public long getAgeNanos(long nowNanos) {
        long[] shardNanos = provenNanos;
        return shardNanos.length == 0 ? 0 : nowNanos - findOldestNanos(shardNanos);
    }

    public int getRowCount() {
        return ordinalById.getSize();
    }

    private void dropStaleShards(long[] ids, int[] ordinals, long nowNanos) {
        long[] shardNanos = provenNanos;
        if (!isUsableProof(findOldestNanos(shardNanos), nowNanos)) {
            for (int index = 0; index < ids.length; index++) {
                if (!isUsableProof(getProvenNanos(shardNanos, ids[index]), nowNanos)) {
                    ordinals[index] = OrdinalMap.ABSENT;
                }
            }
        }
    }

    /** Corrects the guesses in {@code ordinals}, and takes ownership of that array. */
    private ResidentRows readRows(long[] ids, int[] ordinals, List<Signature> signatures, long nowNanos) {
        @Nullable Row[] templates = new Row[ids.length];
        long[] revisions = new long[ids.length];
        int[] sizes = new int[ids.length];
        int latestShapeIndex = -1;
        Row template = null;
        for (int index = 0; index < ids.length; index++) {
            int ordinal = ordinals[index];
            if (ordinal != OrdinalMap.ABSENT && entries.getId(ordinal) != ids[index]) {
                ordinal = ordinalById.findOrdinal(ids[index]);
            }
            int shapeIndex = ordinal == OrdinalMap.ABSENT ? -1 : entries.findUsableShapeIndex(ordinal, nowNanos);
            if (shapeIndex != latestShapeIndex) {
                latestShapeIndex = shapeIndex;
                template = shapeIndex < 0 ? null : shapes.findTemplate(shapeIndex, signatures);
            }
            ordinals[index] = template == null ? ResidentFormat.INLINE : ordinal;
            if (template != null) {
                templates[index] = template;
                revisions[index] = entries.getRevision(ordinal);
                sizes[index] = entries.getSize(ordinal);
            }
        }
        return new ResidentRows(
                new FetchedRows(ids, templates, revisions, sizes, new BitSet(0), new BitSet(0)), ordinals, signatures);
    }

    private void applyEntry(IndexBlock block, int index) {
        int ordinal = block.ordinals()[index];
        long id = block.ids()[index];
        RowShape shape = block.shapes()[index];
        if (ordinal < ordinalCount) {
            ordinalById.removeOrdinal(ordinal);
        }
        if (shape == null) {
            return;
        }
        int shapeIndex = shapes.findIndex(shape);
        if (ordinal < ordinalCount && shapeIndex >= 0) {
            entries.setEntry(
                    ordinal,
                    id,
                    block.revisions()[index],
                    shapeIndex,
                    block.sizes()[index],
                    block.expiryNanos()[index]);
            entries.setWritten(ordinal, !writeNanosById.isEmpty() && hasUncoveredWrite(id));
            ordinalById.putOrdinal(ordinal);
        } else {
            // The entity's earlier row is superseded all the same.
            int earlierOrdinal = ordinalById.findOrdinal(id);
            if (earlierOrdinal != OrdinalMap.ABSENT) {
                ordinalById.removeOrdinal(earlierOrdinal);
            }
        }
    }

    private boolean isUsableProof(long nanos, long nowNanos) {
        return nowNanos - nanos < MAX_AGE_NANOS && nanos - forgottenWriteNanos >= 0;
    }

    private boolean hasUncoveredWrite(long id) {
        Long writeNanos = writeNanosById.get(id);
        return writeNanos != null && (!isLoaded() || getProvenNanos(provenNanos, id) - writeNanos < 0);
    }

    private void markIfWritten(long id) {
        int ordinal = ordinalById.findOrdinal(id);
        if (ordinal != OrdinalMap.ABSENT) {
            entries.setWritten(ordinal, hasUncoveredWrite(id));
        }
    }

    private void forgetWrites(long limitNanos) {
        for (Map.Entry<Long, Long> oldest = writeNanosById.firstEntry();
                oldest != null && oldest.getValue() - limitNanos < 0;
                oldest = writeNanosById.firstEntry()) {
            writeNanosById.pollFirstEntry();
            forgottenWriteNanos = oldest.getValue();
            markIfWritten(oldest.getKey());
        }
    }

    private static long findOldestNanos(long[] shardNanos) {
        long oldestNanos = shardNanos[0];
        for (long nanos : shardNanos) {
            oldestNanos = nanos - oldestNanos < 0 ? nanos : oldestNanos;
        }
        return oldestNanos;
    }

    private static long getProvenNanos(long[] shardNanos, long id) {
        return shardNanos[new EntityKey(Scope.CANDIDATE, id).computeShard(shardNanos.length)];
    }
}
