package io.trimfan.microbench.store;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.ConvertedRows;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.stream.RelayListener;
import io.trimfan.stream.RowListener;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** A leaf's table without the leaf. {@code counter} gets the bytes, the batches' ends and the rows that come from a publisher. */
record StoredTable(RowTable table, RowListener counter) implements RelayListener {
    StoredTable(Signature features, RowListener counter) {
        this(new RowTable(features, new TableMemory(Long.MAX_VALUE)), counter);
    }

    @Override
    public void onOrdinalCount(int ordinalCount) {
        table.reserveOrdinals(ordinalCount);
    }

    @Override
    public void onRows(RowBlock block) {
        table.writeRows(block);
        counter.onRows(block);
    }

    @Override
    public void onCopies(RowCopies copies) {
        table.copyRows(copies);
        counter.onCopies(copies);
    }

    @Override
    public void onConvertedRows(ConvertedRows rows) {
        table.importRows(rows);
    }

    @Override
    public int exportRows(int fromOrdinal, int toOrdinal, IntUnaryOperator selector, Consumer<ConvertedRows> sink) {
        return table.exportRows(fromOrdinal, toOrdinal, selector, sink);
    }

    @Override
    public void onBatchEnd() {
        counter.onBatchEnd();
    }

    @Override
    public void onBytes(int byteCount) {
        counter.onBytes(byteCount);
    }

    @Override
    public boolean isIntact() {
        return true;
    }

    @Override
    public boolean isLeafServing() {
        return true;
    }
}
