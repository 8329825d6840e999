package io.trimfan.core.snapshot;

import io.trimfan.core.column.ColumnSource;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupReader;
import io.trimfan.core.row.GroupTransposer;
import io.trimfan.core.row.PackedRows;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The columns of the current snapshot's stored groups. Their memory outlives the snapshot, and so does the set of
 * features that signatures have asked for: a group is transposed once per request, for all signatures seen so far.
 */
final class ColumnCache {
    private static final int MAX_ENTRY_COUNT = 1_024;
    private static final long MAX_RETAINED_SIZE = 16 << 20;

    /**
     * Signatures that leave different candidates unscored, as during a backfill, need different columns. Past this
     * many selections in one snapshot, they share an entry and transpose again.
     */
    private static final int MAX_SELECTION_COUNT = 4;

    private record Key(GroupLayout layout, int selectionSlot) {}

    private static final class Entry {
        final BitSet featureSet = new BitSet();

        @Nullable
        GroupTransposer transposer;

        @Nullable
        GroupReader reader;

        /** The selection whose rows are loaded, or -1. */
        int selectionIndex = -1;
    }

    private final Map<Key, Entry> entries = new HashMap<>();

    /** Forgets the previous snapshot's columns, and frees the memory if an unusual request left too much. */
    void invalidateColumns() {
        long retainedSize = 0;
        for (Entry entry : entries.values()) {
            entry.selectionIndex = -1;
            retainedSize += entry.transposer == null ? 0 : entry.transposer.getRetainedSize();
        }
        if (retainedSize > MAX_RETAINED_SIZE || entries.size() > MAX_ENTRY_COUNT) {
            entries.clear();
        }
    }

    /** Returns columns of {@code rows}, which are always the same for one layout and {@code selectionIndex}. */
    ColumnSource getColumns(PackedRows rows, int selectionIndex, BitSet featureSet) {
        Key key = new Key(rows.layout(), Math.min(selectionIndex, MAX_SELECTION_COUNT - 1));
        Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
        boolean loaded = entry.selectionIndex == selectionIndex;
        entry.selectionIndex = -1; // Loading may fail half-way.
        ColumnSource columns =
                rows.rowCount() == 1 ? readRow(entry, rows, loaded) : transposeRows(entry, rows, featureSet, loaded);
        entry.selectionIndex = selectionIndex;
        return columns;
    }

    private static ColumnSource readRow(Entry entry, PackedRows rows, boolean loaded) {
        if (entry.reader == null) {
            entry.reader = new GroupReader(rows.layout());
        }
        if (!loaded) {
            entry.reader.wrap(rows.arrays()[0], rows.offsets()[0]);
        }
        return entry.reader;
    }

    private static ColumnSource transposeRows(Entry entry, PackedRows rows, BitSet featureSet, boolean loaded) {
        int featureCount = entry.featureSet.cardinality();
        entry.featureSet.or(featureSet);
        if (entry.transposer == null || entry.featureSet.cardinality() > featureCount) {
            entry.transposer = new GroupTransposer(rows.layout(), entry.featureSet);
        } else if (loaded) {
            return entry.transposer.getColumns();
        }
        entry.transposer.transposeRows(rows);
        return entry.transposer.getColumns();
    }
}
