package io.trimfan.publisher.serving;

import io.trimfan.stream.subscriber.BatchIndex;

/** Encodes one kind of subscription. Its caller holds the table's read lock. */
interface BlockEncoder {
    /** Returns the batches that decide which ordinals this subscriber needs. */
    BatchIndex getBatches();

    /**
     * Begins a block of a pass that leaves the changes after {@code passBatch} to the next one.
     *
     * @param knownBatch the subscriber has the content of every ordinal that has not changed after this batch
     */
    void startBlock(int knownBatch, int passBatch, long nowNanos);

    /** Ordinals ascend within a block. {@code isForked} means that the subscriber's content is unknown. */
    void addOrdinal(int ordinal, boolean isForked);

    /** Returns the bytes of the block so far. */
    int getSize();

    /** Sends the block's frames, if it has any. */
    void sendBlock();
}
