package io.trimfan.stream.relay;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.stream.subscriber.SubscriberState;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** A leaf's table, as far as its own subscription has filled it. */
public interface RelayedTable {
    /** Whether it has exactly the columns of {@code features}, and keeps all of them current. */
    boolean canRelay(Signature features);

    /** Whether it gets its batches from a publisher. Only then does it pass them on. */
    boolean followsPublisher();

    /** Whether it has ended a batch in its present epoch, and so has repaired any fork. */
    boolean hasEndedBatch();

    /** Whether the last batch that it has ended was one of its publisher's latest. */
    boolean isCaughtUp();

    SubscriberState getState();

    int getOrdinalCount();

    /** See {@link io.trimfan.resident.table.RowTable#exportRows}. */
    int exportRows(int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink);
}
