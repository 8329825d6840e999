package io.trimfan.leaf.table;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.resident.table.RowTable;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Loads nothing: a leaf without row reuse has no tables, and its warm-up has synthetic ones. */
public final class FixedTables implements TableLoader {
    private final Map<SignatureId, List<RowTable>> tablesBySignature;
    private volatile TableState state = TableState.EMPTY;

    public FixedTables(Map<SignatureId, List<RowTable>> tablesBySignature) {
        this.tablesBySignature = tablesBySignature;
    }

    @Override
    public void retainSignatures(List<Signature> signatures, boolean isServing) {
        state = new TableState(
                tablesBySignature,
                signatures.stream().map(Signature::getId).collect(Collectors.toSet()),
                Map.of(),
                List.of(),
                false);
    }

    @Override
    public void reportMissingRows() {}

    @Override
    public TableState getState() {
        return state;
    }

    @Override
    public void setListener(Runnable listener) {}
}
