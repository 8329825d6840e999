package io.trimfan.stream;

import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.KeyVisitor;
import io.trimfan.transport.StreamPosition;

/** The receiver of a root's subscription. Only the subscriber's thread calls it. */
public interface IndexListener {
    /** Precedes the first ordinal that is at least the previous {@code ordinalCount}. Later ordinals are below this one. */
    void onOrdinalCount(int ordinalCount);

    /** Receives a part of the batch that the next {@link #onBatchEnd} ends. The first batch has every row. No entry is later than {@code lastBatch}. */
    void onEntries(IndexBlock block, int lastBatch);

    /**
     * The entries so far are the current rows of one batch, which the publisher has also begun to send to the leaves. They may lack
     * a row that has changed since.
     *
     * @param provenNanos for each of the store's shards, a time by the subscriber's clock. Each of the shard's rows was the
     *     store's current one at that time or later, apart from expiry. It is never derived from a message's arrival. It may be
     *     earlier than the previous batch's: after a failover, a batch may bring back older rows.
     */
    void onBatchEnd(long[] provenNanos, StreamPosition position);

    /**
     * Visits the current rows from {@code fromOrdinal} up to {@code toOrdinal}, each as the latest entry of its ordinal gave it. It may omit any.
     */
    void visitKeys(int fromOrdinal, int toOrdinal, KeyVisitor visitor);
}
