package io.trimfan.stream.subscriber;

import io.trimfan.core.catalog.Signature;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.Position;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.transport.StreamPosition;
import io.trimfan.transport.TablePosition;
import java.util.BitSet;

/**
 * What a subscriber has received, which lets it continue at any publisher. After a fork, only the subscriber knows which ordinals
 * the void batches changed.
 */
public final class SubscriberState {
    private final BatchIndex batches = new BatchIndex();
    private final BitSet forkedOrdinals = new BitSet();
    private EpochHistory history = EpochHistory.EMPTY;
    private Position position = Position.ofBatch(0);
    private int lastBatch;

    public EpochHistory getHistory() {
        return history;
    }

    public Position getPosition() {
        return position;
    }

    public StreamPosition getStreamPosition() {
        return history.toStreamPosition(position.baseBatch());
    }

    public TablePosition getTablePosition() {
        return new TablePosition(
                history.toStreamPosition(position.passBatch()), position.nextOrdinal(), position.baseBatch());
    }

    public void setPosition(Position newPosition) {
        position = newPosition;
    }

    /** Returns the live index, which has an upper bound on each ordinal's batch. */
    public BatchIndex getBatches() {
        return batches;
    }

    /** Returns the live set of ordinals that a publisher must send again. */
    public BitSet getForkedOrdinals() {
        return forkedOrdinals;
    }

    public void recordEntry(int ordinal, int batch) {
        batches.setBatch(ordinal, batch);
        forkedOrdinals.clear(ordinal);
        lastBatch = Math.max(lastBatch, batch);
    }

    /** Voids the batches that {@code newHistory} does not include. */
    public void adoptHistory(EpochHistory newHistory) {
        int lastCommonBatch = history.findLastCommonBatch(newHistory);
        for (int ordinal = batches.findNextChange(0, lastCommonBatch);
                ordinal != BatchIndex.NONE;
                ordinal = batches.findNextChange(ordinal + 1, lastCommonBatch)) {
            forkedOrdinals.set(ordinal);
        }
        position = position.truncateAfter(lastCommonBatch);
        lastBatch = Math.min(lastBatch, lastCommonBatch);
        history = newHistory;
    }

    public SubscriptionRequest createRequest(SubscriptionRequest.Content content, Signature features, long byteLimit) {
        return new SubscriptionRequest(
                content, features, byteLimit, history.selectLatest().id(), position, lastBatch, forkedOrdinals);
    }
}
