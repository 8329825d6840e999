package io.trimfan.leaf.table;

import com.google.common.collect.ImmutableMap;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.resident.table.RowTable;
import io.trimfan.transport.Message.TableStatus;
import io.trimfan.transport.TablePosition;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An immutable snapshot of a leaf's tables.
 *
 * @param tablesBySignature the tables of each signature whose rows have loaded
 * @param settledIds the signatures that are not worth waiting for: their rows have loaded, have failed to, or have no publisher
 * @param errors why a signature's rows have not loaded
 * @param positions see {@link TableStatus#positions}
 * @param paused whether the stream has spent its budget, so that the tables fall behind
 */
public record TableState(
        Map<SignatureId, List<RowTable>> tablesBySignature,
        Set<SignatureId> settledIds,
        Map<SignatureId, String> errors,
        List<TablePosition> positions,
        boolean paused) {
    public static final TableState EMPTY = new TableState(Map.of(), Set.of(), Map.of(), List.of(), false);

    public TableState {
        tablesBySignature = ImmutableMap.copyOf(tablesBySignature);
        settledIds = Set.copyOf(settledIds);
        errors = ImmutableMap.copyOf(errors);
        positions = List.copyOf(positions);
    }

    /** Returns no tables unless the rows of {@code signature} have loaded. */
    public List<RowTable> getTables(Signature signature) {
        return tablesBySignature.getOrDefault(signature.getId(), List.of());
    }

    public TableStatus toStatus() {
        return new TableStatus(tablesBySignature.keySet(), positions, paused);
    }
}
