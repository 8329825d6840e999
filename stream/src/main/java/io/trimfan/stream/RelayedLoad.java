package io.trimfan.stream;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.stream.relay.RelayedTable;
import io.trimfan.stream.relay.TrackedLoad;
import io.trimfan.stream.subscriber.SubscriberState;
import java.util.function.Consumer;

/** A table's subscription as a part of the tree of its loads. A table whose features have been narrowed is in none. */
final class RelayedLoad extends TrackedLoad implements RelayedTable {
    private final RowConsumer consumer;
    private final RelayListener table;
    private final Signature columns;

    RelayedLoad(RowConsumer consumer, RelayListener table) {
        super(
                consumer.getFeatures().getId().toString(),
                2 * Long.BYTES + (int) (ResidentFormat.computeMinRowBitCount(consumer.getFeatures()) / Byte.SIZE));
        this.consumer = consumer;
        this.table = table;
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
    public SubscriberState getState() {
        return consumer.getState();
    }

    @Override
    public int getOrdinalCount() {
        return consumer.getOrdinalCount();
    }

    @Override
    public int exportRows(int fromOrdinal, int toOrdinal, Consumer<ConvertedRows> sink) {
        return table.exportRows(fromOrdinal, toOrdinal, sink);
    }
}
