package io.trimfan.storeserver.state;

import io.trimfan.core.Bytes;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EncodedTransitions;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.NodeStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's replica of its shard, as clients use it. Thread-safe.
 *
 * <p>A replica exposes only committed changes, and a log index means the same on every replica of the shard. Methods
 * that return no future may read the disk, but never wait for a write or for the network. Failures are {@link
 * TrimfanException}s; reads throw {@code UNAVAILABLE} while the replica has no read index.
 */
public interface ShardReplica {
    /** Every change that was committed before {@code nanos}, a {@link System#nanoTime}, is at or below {@code index}. */
    record ReadIndex(long index, long nanos) {}

    /**
     * The rows of one read.
     *
     * @param readIndex each row is as of {@code readIndex.index()} or later. It needs no leader, and so covers only the changes that
     *     were acknowledged before {@code readIndex.nanos()}.
     * @param rows encoded rows, with null for an entity that has none
     * @param ttlMillis see {@link io.trimfan.store.wire.Reply.Rows}
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Rows(ReadIndex readIndex, byte[] @Nullable [] rows, long[] ttlMillis) {}

    /**
     * A part of the change history.
     *
     * @param truncated whether the history no longer reaches back to the requested index. Then {@code entities} is
     *     empty, and the reader continues from {@code lastIndex}.
     * @param lastIndex the index up to which {@code entities} is complete
     * @param readIndex null unless the page reaches the replica's applied index, which is then {@code lastIndex}
     */
    record ChangePage(
            boolean truncated,
            EncodedTransitions entities,
            long lastIndex,
            @Nullable ReadIndex readIndex) {}

    /** The shard as of one log index. One thread uses it at a time, and must close it. */
    interface Scan extends AutoCloseable {
        long getIndex();

        /** Returns the JSON of every layout. */
        List<byte[]> readLayouts();

        /** Returns the next entities as imports, stopping once they exceed {@code maxBytes}. Empty at the end. */
        List<EntityChange> readEntities(int maxBytes);

        @Override
        void close();
    }

    /** Returns null until this node has joined a store. */
    @Nullable
    NodeIdentity findIdentity();

    /** Returns a number that changes whenever the open replica fails or its vote guard is overridden, after which the log may go back. Never blocks. */
    long getGeneration();

    /** Never fails or blocks. */
    NodeStatus getStatus();

    /** Whether the shard takes batches with a deadline, as it does from rule version 2 on. Never blocks. */
    boolean supportsDeadlines();

    /** Returns the shard's time in milliseconds, or null unless it is known and {@link #supportsDeadlines}. Never blocks. */
    @Nullable
    Long findDeadlineClock();

    /** Returns the applied index with the time of the latest read index, which is renewed every 200 ms. Never blocks. */
    @Nullable
    ReadIndex findReadIndex();

    /** Reads the row of {@code ids[i]} in {@code scopes[i]}, for every i. Throws {@code TOO_LARGE} past {@code maxBytes}. */
    Rows readRows(Scope[] scopes, long[] ids, long maxBytes);

    default Rows readRows(Scope[] scopes, long[] ids) {
        return readRows(scopes, ids, Bytes.MAX_BUFFER_SIZE);
    }

    /** Returns the JSON of a layout. A shard has the layouts of its own rows. */
    byte @Nullable [] readLayout(long layoutId);

    /** Returns up to {@code maxIdCount} distinct IDs, selected independently of ID order, age and content. */
    long[] sampleIds(Scope scope, int maxIdCount);

    /** Returns a page of the IDs after {@code lastId}, or from the first, in an order that all replicas share. */
    long[] listIds(Scope scope, @Nullable Long lastId);

    /** Returns the first {@code keys} as imports, absent ones included, stopping once they exceed {@code maxBytes}. */
    List<EntityChange> readEntities(List<EntityKey> keys, int maxBytes);

    MoveMark readMoveMark();

    /** Returns the changes of whole log entries after {@code afterIndex}, stopping once they exceed {@code maxEntityCount}. */
    ChangePage readChanges(long afterIndex, int maxEntityCount);

    /** Calls {@code listener}, which must not block, whenever the result of {@link #findReadIndex} has changed. */
    void addProgressListener(Runnable listener);

    /**
     * The result of a committed batch.
     *
     * @param index a replica that has applied this index has the batch
     */
    record Commit(long index, List<ChangeResult> results) {
        public List<ChangeOutcome> outcomes() {
            return ChangeResult.toOutcomes(results);
        }
    }

    /**
     * Commits an encoded {@link ChangeBatch} through the shard's leader. Never blocks. Completes once a majority of the
     * voters has the batch on disk and knows that it is committed, or fails within 3 s.
     *
     * <p>After {@code UNAVAILABLE} (no leader, a timeout, or an earlier pending batch has not arrived) and {@code
     * RESOURCE_EXHAUSTED} (a full queue, or a conflicting batch whose sender did not answer a probe), the writer sends its pending batches again in order, through any replica. Other codes are
     * final, and mean that no change of the batch was applied.
     *
     * @param probe null for a client whose protocol version has no probes
     */
    CompletableFuture<Commit> submitBatch(byte[] encodedBatch, @Nullable SenderProbe probe);

    default CompletableFuture<Commit> submitBatch(byte[] encodedBatch) {
        return submitBatch(encodedBatch, null);
    }

    /**
     * Opens a scan that has every change that was committed before this call. At most 4 are open at once.
     *
     * @param isImporter whether the caller is verifying its own unfinished import, which every other read is refused for
     */
    CompletableFuture<Scan> openScan(boolean isImporter);
}
