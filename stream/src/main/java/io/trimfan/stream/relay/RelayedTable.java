package io.trimfan.stream.relay;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.stream.subscriber.SubscriberState;
import java.util.function.Consumer;

/** A leaf's table, as far as its own subscription has filled it. */
public interface RelayedTable {
    /** Whether it has exactly the columns of {@code features}, and keeps all of them current. */
    boolean canRelay(Signature features);

    SubscriberState getState();

    int getOrdinalCount();

    /** See {@link io.trimfan.resident.table.RowTable#exportRows}. */
    int exportRows(int fromOrdinal, int toOrdinal, Consumer<ConvertedRows> sink);
}
