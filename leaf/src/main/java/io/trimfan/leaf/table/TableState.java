package io.trimfan.leaf.table;

import com.google.common.collect.ImmutableMap;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.resident.table.RowTable;
import io.trimfan.transport.Message.TableStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An immutable snapshot of a leaf's tables.
 *
 * @param tablesBySignature the tables of each signature whose rows have loaded
 * @param settledIds the signatures that are not worth waiting for: their rows have loaded, have failed to, or have no publisher
 * @param errors why a signature's rows have not loaded
 * @param paused whether the stream is paused, so that the tables fall behind
 */
public record TableState(
        Map<SignatureId, List<RowTable>> tablesBySignature,
        Set<SignatureId> settledIds,
        Map<SignatureId, String> errors,
        boolean paused) {
    public static final TableState EMPTY = new TableState(Map.of(), Set.of(), Map.of(), false);

    public TableState {
        tablesBySignature = ImmutableMap.copyOf(tablesBySignature);
        settledIds = Set.copyOf(settledIds);
        errors = ImmutableMap.copyOf(errors);
    }

    /** Returns no tables unless the rows of {@code signature} have loaded. */
    public List<RowTable> getTables(Signature signature) {
        return tablesBySignature.getOrDefault(signature.getId(), List.of());
    }

    public TableStatus toStatus() {
        return new TableStatus(paused ? Set.of() : tablesBySignature.keySet(), paused);
    }
}
