package io.trimfan.core.reuse;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.ColumnRun;
import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.column.PresenceCount;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupTransposer;
import io.trimfan.core.row.PackedRows;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Joins one signature's plain columns and trimmed rows into its plain payload. Not thread-safe. */
final class PayloadAssembler {
    private final List<GroupLayout> layouts;
    private final PresenceCount presenceCount;
    private final ColumnBatch plainColumns;
    private final List<GroupTransposer> transposers = new ArrayList<>();
    private final List<ColumnRun> runs = new ArrayList<>();

    private byte[][] arrays = new byte[0][];
    private int[] groupOffsets = new int[0];

    PayloadAssembler(Signature signature) {
        layouts = ReuseFormat.createLayouts(signature);
        if (layouts.isEmpty()) {
            throw invalidArgument("a reuse payload requires candidate features, and signature %s has none", signature);
        }
        presenceCount = PresenceCount.of(signature.getFeatures());
        List<Feature> plainFeatures = signature.getFeaturesExcept(Scope.CANDIDATE);
        Signature plainSignature = Signature.of(plainFeatures);
        plainColumns = new ColumnBatch(plainSignature, plainSignature);

        int firstPairIndex = (int) plainFeatures.stream()
                .filter(feature -> feature.scope() != Scope.PAIR)
                .count();
        runs.add(plainColumns.selectColumns(0, firstPairIndex));
        for (GroupLayout layout : layouts) {
            transposers.add(GroupTransposer.of(layout));
            runs.add(ColumnRun.of(
                    transposers.getLast().getColumns(),
                    IntStream.range(0, layout.getFeatures().size()).toArray()));
        }
        runs.add(plainColumns.selectColumns(firstPairIndex, plainFeatures.size()));
    }

    List<GroupLayout> getLayouts() {
        return layouts;
    }

    /** Validates the user, context and pair columns of the next payload. */
    void wrapPlainColumns(MemorySegment payload, int rowCount) {
        plainColumns.wrap(payload, rowCount);
    }

    /** Returns the largest {@code rowCount} for which {@link #reset} allocates nothing. */
    int getRowCapacity() {
        return arrays.length;
    }

    long getRetainedSize() {
        long size = 0;
        for (GroupTransposer transposer : transposers) {
            size += transposer.getRetainedSize();
        }
        return size;
    }

    void reset(int rowCount) {
        if (arrays.length < rowCount) {
            arrays = new byte[rowCount][];
            groupOffsets = new int[rowCount];
        }
        for (GroupTransposer transposer : transposers) {
            transposer.reset(rowCount);
        }
    }

    /**
     * Loads the next rows, {@code [fromRow, toRow)}, all of which are available. It advances their offsets to their
     * ends.
     */
    void loadRows(RowBatch rows, int fromRow, int toRow) {
        Arrays.fill(arrays, fromRow, toRow, rows.bytes);
        for (int group = 0; group < layouts.size(); group++) {
            for (int row = fromRow; row < toRow; row++) {
                groupOffsets[row] = rows.offsets[row] + Integer.BYTES;
                rows.offsets[row] = groupOffsets[row] + Bytes.getInt(rows.bytes, rows.offsets[row]);
            }
            PackedRows packedRows = new PackedRows(layouts.get(group), arrays, groupOffsets, rows.rowCount);
            transposers.get(group).loadRows(packedRows, fromRow, toRow);
        }
    }

    PayloadColumns finish(int rowCount) {
        for (GroupTransposer transposer : transposers) {
            transposer.finish();
        }
        return new PayloadColumns(presenceCount.countBits(rowCount), runs);
    }
}
