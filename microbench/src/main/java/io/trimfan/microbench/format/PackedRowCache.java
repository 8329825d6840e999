package io.trimfan.microbench.format;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnRun;
import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.column.PresenceCount;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupTransposer;
import io.trimfan.core.row.GroupTrimmer;
import io.trimfan.core.row.PackedRows;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The leaf's row layout that lost: rows stay packed groups, with a presence bit per nullable feature, and the root's {@link
 * GroupTransposer} turns them into columns. Rows are addressed directly by ID. See journal/row-reuse-codec.md.
 */
final class PackedRowCache {
    private final GroupLayout layout;
    private final GroupTransposer transposer;
    private final PresenceCount presenceCount;
    private final ColumnRun columns;
    private final int[] offsetById;
    private byte[] bytes = new byte[0];
    private int end;

    /** {@code signature} must have one candidate group. */
    PackedRowCache(Signature signature, int idCount) {
        layout = Iterables.getOnlyElement(ReuseFormat.createLayouts(signature));
        transposer = GroupTransposer.of(layout);
        presenceCount = PresenceCount.of(layout.getFeatures());
        columns = ColumnRun.of(
                transposer.getColumns(),
                IntStream.range(0, layout.getFeatures().size()).toArray());
        offsetById = new int[idCount];
    }

    void insertRows(FetchedRows rows) {
        GroupTrimmer trimmer = new GroupTrimmer(requireNonNull(rows.rows()[0]).getLayout(0), layout);
        for (int index = 0; index < rows.getCount(); index++) {
            Row row = requireNonNull(rows.rows()[index]);
            int id = (int) rows.ids()[index];
            if (offsetById[id] == 0) {
                offsetById[id] = end + Integer.BYTES;
                bytes = Bytes.ensureCapacity(bytes, (long) offsetById[id] + row.getByteSize() + Long.BYTES);
                int size = trimmer.trimGroup(row.getBytes(), row.getGroupOffset(0), bytes, offsetById[id]);
                Bytes.setInt(bytes, end, size);
                end = offsetById[id] + size;
            }
        }
    }

    /** Writes the candidate columns of {@code ids}, and returns their size. */
    int writeColumns(long[] ids, MemorySegment target) {
        PackedRows rows = PackedRows.allocateRows(layout, ids.length);
        Arrays.fill(rows.arrays(), bytes);
        Arrays.setAll(rows.offsets(), row -> offsetById[(int) ids[row]]);
        transposer.transposeRows(rows);
        PayloadColumns payload = new PayloadColumns(presenceCount.countBits(ids.length), List.of(columns));
        payload.writeTo(target);
        return payload.getSize();
    }
}
