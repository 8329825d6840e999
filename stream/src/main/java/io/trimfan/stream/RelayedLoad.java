package io.trimfan.stream;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.stream.relay.BatchSource;
import io.trimfan.stream.relay.RelayedTable;
import io.trimfan.stream.relay.TrackedLoad;
import io.trimfan.stream.subscriber.SubscriberState;
import io.trimfan.stream.wire.RelayOffer;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A table's subscription as a part of the trees that relay its load and its batches. A table whose features have been narrowed is in none. */
final class RelayedLoad extends TrackedLoad implements RelayedTable, RowConsumer.RelayParticipant {
    private final RowConsumer consumer;
    private final RelayListener table;
    private final Signature columns;
    private final BatchSource batchSource;
    private final Runnable changeListener;

    /** {@code changeListener} runs after a redirection. */
    RelayedLoad(RowConsumer consumer, RelayListener table, String relayAddress, Runnable changeListener) {
        super(
                consumer.getFeatures().getId().toString(),
                2 * Long.BYTES + (int) (ResidentFormat.computeMinRowBitCount(consumer.getFeatures()) / Byte.SIZE));
        this.consumer = consumer;
        this.table = table;
        this.changeListener = changeListener;
        batchSource = new BatchSource(relayAddress);
        columns = consumer.getFeatures();
    }

    @Override
    public boolean isLoading() {
        return getState().getPosition().baseBatch() == 0 && canRelay(columns);
    }

    @Override
    protected double getLoadedFraction() {
        return (double) getState().getPosition().nextOrdinal() / Math.max(1, getOrdinalCount());
    }

    @Override
    public boolean canRelay(Signature features) {
        return columns.getId().equals(features.getId())
                && columns.getId().equals(consumer.getFeatures().getId())
                && !consumer.hasUnconfirmedTruncation()
                && table.isIntact();
    }

    @Override
    public boolean followsPublisher() {
        return batchSource.getRelayAddress() == null;
    }

    @Override
    public boolean hasEndedBatch() {
        return consumer.hasEndedBatch();
    }

    @Override
    public boolean isCaughtUp() {
        return consumer.isCaughtUp();
    }

    /** Returns the address of the relay that its batches should come from, or null. */
    @Nullable
    String selectBatchRelay() {
        if (isLoading() || !canRelay(columns)) {
            batchSource.leaveRelay();
        }
        return batchSource.getRelayAddress();
    }

    BatchSource getBatchSource() {
        return batchSource;
    }

    void handleTick() {
        batchSource.handleTick(getEpochId(), consumer.getByteAllowance());
    }

    @Override
    public @Nullable RelayOffer takeOffer() {
        return canRelay(columns) && followsPublisher() ? batchSource.takeOffer(getEpochId()) : null;
    }

    @Override
    public void onRedirection(String address) {
        batchSource.followRelay(address, getEpochId());
        changeListener.run();
    }

    private long getEpochId() {
        return getState().getHistory().selectLatest().id();
    }

    @Override
    public SubscriberState getState() {
        return consumer.getState();
    }

    @Override
    public int getOrdinalCount() {
        return consumer.getOrdinalCount();
    }

    @Override
    public int exportRows(int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink) {
        return table.exportRows(fromOrdinal, toOrdinal, selector, sink);
    }
}
