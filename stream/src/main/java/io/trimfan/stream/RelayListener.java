package io.trimfan.stream;

import io.trimfan.resident.ConvertedRows;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** A table that can load from another leaf's table of the same features, and serve such a load. */
public interface RelayListener extends RowListener {
    void onConvertedRows(ConvertedRows rows);

    /** Whether the table has every row that this listener was given. */
    boolean isIntact();

    /** Whether the leaf has frames to score, to which a load must give way. */
    boolean isLeafServing();

    /** See {@link io.trimfan.resident.table.RowTable#exportRows}. */
    int exportRows(int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink);
}
