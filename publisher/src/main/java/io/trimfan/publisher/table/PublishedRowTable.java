package io.trimfan.publisher.table;

import static io.trimfan.publisher.table.OrdinalChunks.CHUNK_SIZE;
import static io.trimfan.publisher.table.OrdinalChunks.getIndex;

import io.trimfan.core.row.GroupLayout;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.RowShape;
import io.trimfan.resident.index.OrdinalMap;
import io.trimfan.stream.subscriber.BatchIndex;
import io.trimfan.stream.subscriber.SubscriberState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The rows by ordinal, each with the batches that last changed its state and its content. Only the publisher's own thread changes
 * it, inside {@link #applyChange}. The serving threads hold {@link #getReadLock} while they encode one block.
 */
public final class PublishedRowTable {
    public static final int NO_ORDINAL = OrdinalMap.ABSENT;

    /** An upper bound on the arrays below and the indexes, with their room for growth. */
    public static final int METADATA_BYTES_PER_ORDINAL = 72;

    private static final class Entries {
        final long[] ids = new long[CHUNK_SIZE];
        final long[] revisions = new long[CHUNK_SIZE];
        final long[] expiryNanos = new long[CHUNK_SIZE];
        final @Nullable RowShape[] shapes = new RowShape[CHUNK_SIZE];
        final int[] sourceOrdinals = new int[CHUNK_SIZE];
        final byte[] states = new byte[CHUNK_SIZE];
    }

    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final RowArena arena = new RowArena();
    private final Map<List<GroupLayout>, RowShape> shapeByLayouts = new HashMap<>();
    private final SubscriberState replication = new SubscriberState();
    private final BatchIndex contentBatches = new BatchIndex();
    private final int[] countByState = new int[RowState.COUNT];
    private final OrdinalChunks<Entries> entries = new OrdinalChunks<>(Entries::new);
    private final OrdinalMap ordinalById = new OrdinalMap(this::getId);
    private int ordinalCount;
    private int contentOrdinalCount;
    private int contentCount;
    private long @Nullable [] provenNanos;

    public Lock getReadLock() {
        return lock.readLock();
    }

    /** Runs {@code change}, which delays every subscriber, so it should be short. */
    public void applyChange(Runnable change) {
        lock.writeLock().lock();
        try {
            change.run();
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Returns the table's history and position, and the batches of the ordinals' states. */
    public SubscriberState getReplication() {
        return replication;
    }

    /** Returns the last batch that the table has in whole. It may have parts of later ones. */
    public int getBatch() {
        return replication.getPosition().baseBatch();
    }

    public BatchIndex getStateBatches() {
        return replication.getBatches();
    }

    public BatchIndex getContentBatches() {
        return contentBatches;
    }

    /** Returns each shard's proof, or null unless the table is ready to be served. Nobody modifies the array. */
    public long @Nullable [] getProvenNanos() {
        return provenNanos;
    }

    public void setProvenNanos(long @Nullable [] nanos) {
        provenNanos = nanos;
    }

    public int getOrdinalCount() {
        return ordinalCount;
    }

    /** Returns the ordinals that a leaf needs, up to the last that has a row. It decreases when the resident set shrinks. */
    public int getContentOrdinalCount() {
        return contentOrdinalCount;
    }

    /** Does not count {@link RowState#EMPTY}. */
    public int getRowCount(RowState state) {
        return countByState[state.getCode()];
    }

    public long getByteCount() {
        return arena.getByteCount() + (long) ordinalCount * METADATA_BYTES_PER_ORDINAL;
    }

    public long getRowByteCount() {
        return arena.getByteCount();
    }

    /** Returns how many ordinals fit {@code maxBytes}, if each takes an average row and {@code extraBytes}. The table has a row. */
    public int estimateOrdinalCapacity(long maxBytes, int extraBytes) {
        double rowBytes = (double) arena.getByteCount() / contentCount + extraBytes;
        // The metadata of vacated ordinals stays.
        return (int) Math.clamp(
                (maxBytes - (long) ordinalCount * METADATA_BYTES_PER_ORDINAL) / rowBytes,
                1,
                Math.max(1, maxBytes / (rowBytes + METADATA_BYTES_PER_ORDINAL)));
    }

    /** Returns the entity's current or stale ordinal, or {@link #NO_ORDINAL}. */
    public int findOrdinal(long id) {
        return ordinalById.findOrdinal(id);
    }

    /** Accepts any ordinal, because a subscriber may have more of them after a fork. */
    public RowState getState(int ordinal) {
        return ordinal < ordinalCount
                ? RowState.fromCode(entries.getChunk(ordinal).states[getIndex(ordinal)])
                : RowState.EMPTY;
    }

    /** Returns null if the ordinal has no row. Equal shapes are the same object. */
    public @Nullable RowShape findShape(int ordinal) {
        return ordinal < ordinalCount ? entries.getChunk(ordinal).shapes[getIndex(ordinal)] : null;
    }

    public long getId(int ordinal) {
        return entries.getChunk(ordinal).ids[getIndex(ordinal)];
    }

    public long getRevision(int ordinal) {
        return entries.getChunk(ordinal).revisions[getIndex(ordinal)];
    }

    public long getExpiryNanos(int ordinal) {
        return entries.getChunk(ordinal).expiryNanos[getIndex(ordinal)];
    }

    /** Returns the ordinal that the entity's previous row had, which may have been reused, or {@link #NO_ORDINAL}. */
    public int getSourceOrdinal(int ordinal) {
        return entries.getChunk(ordinal).sourceOrdinals[getIndex(ordinal)];
    }

    /** Returns the array that holds the stored row, until the table's next change. */
    public byte[] getBytes(int ordinal) {
        return arena.getBytes(ordinal);
    }

    public int getOffset(int ordinal) {
        return arena.getOffset(ordinal);
    }

    public int getSize(int ordinal) {
        return arena.getSize(ordinal);
    }

    public RowShape internShape(List<GroupLayout> layouts) {
        return shapeByLayouts.computeIfAbsent(layouts, RowShape::new);
    }

    /** Adds empty ordinals until there are {@code count}. */
    public void growOrdinals(int count) {
        entries.reserveOrdinals(count);
        arena.reserveOrdinals(count);
        ordinalCount = Math.max(ordinalCount, count);
    }

    /** Gives the ordinal to the entity {@code id}, without a row. {@link #setState} must follow. */
    public void clearContent(int ordinal, long id, int batch) {
        replaceEntity(ordinal, id, batch);
        arena.removeRow(ordinal);
        contentCount -= findShape(ordinal) == null ? 0 : 1;
        entries.getChunk(ordinal).shapes[getIndex(ordinal)] = null;
        while (contentOrdinalCount > 0 && findShape(contentOrdinalCount - 1) == null) {
            contentOrdinalCount--;
        }
    }

    /** Makes the ordinal stale and without a row, and notes that the leaves have had {@code revision} there since {@code batch}. */
    public void recoverKey(int ordinal, long id, long revision, int batch) {
        clearContent(ordinal, id, batch);
        entries.getChunk(ordinal).revisions[getIndex(ordinal)] = revision;
        setState(ordinal, RowState.STALE, batch);
    }

    /** Gives the ordinal a row of {@code size} bytes, which the caller then writes. {@link #setState} must follow. */
    public void allocateContent(
            int ordinal, long id, long revision, RowShape shape, int size, int sourceOrdinal, int batch) {
        replaceEntity(ordinal, id, batch);
        arena.allocateRow(ordinal, size);
        entries.getChunk(ordinal).revisions[getIndex(ordinal)] = revision;
        contentCount += findShape(ordinal) == null ? 1 : 0;
        contentOrdinalCount = Math.max(contentOrdinalCount, ordinal + 1);
        entries.getChunk(ordinal).shapes[getIndex(ordinal)] = shape;
        entries.getChunk(ordinal).sourceOrdinals[getIndex(ordinal)] = sourceOrdinal;
    }

    /** {@link #setState} must follow. */
    public void setExpiryNanos(int ordinal, long nanos) {
        entries.getChunk(ordinal).expiryNanos[getIndex(ordinal)] = nanos;
    }

    /** A current or stale ordinal supersedes any other such ordinal of its entity. */
    public void setState(int ordinal, RowState state, int batch) {
        changeState(ordinal, state);
        replication.recordEntry(ordinal, batch);
        int previous = state.isMapped() ? ordinalById.putOrdinal(ordinal) : NO_ORDINAL;
        if (previous != NO_ORDINAL && previous != ordinal) {
            changeState(previous, RowState.SUPERSEDED);
            getStateBatches()
                    .setBatch(previous, Math.max(batch, getStateBatches().getBatch(previous)));
        }
    }

    private void replaceEntity(int ordinal, long id, int batch) {
        if (getId(ordinal) != id) {
            changeState(ordinal, RowState.EMPTY);
            entries.getChunk(ordinal).ids[getIndex(ordinal)] = id;
        }
        entries.getChunk(ordinal).expiryNanos[getIndex(ordinal)] = IndexBlock.NEVER;
        contentBatches.setBatch(ordinal, batch);
    }

    private void changeState(int ordinal, RowState state) {
        RowState previous = getState(ordinal);
        if (previous.isMapped() && !state.isMapped()) {
            ordinalById.removeOrdinal(ordinal);
        }
        countByState[previous.getCode()]--;
        countByState[state.getCode()]++;
        entries.getChunk(ordinal).states[getIndex(ordinal)] = (byte) state.getCode();
    }
}
