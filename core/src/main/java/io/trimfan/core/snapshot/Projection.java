package io.trimfan.core.snapshot;

import static com.google.common.base.Preconditions.checkState;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnRun;
import io.trimfan.core.column.PayloadWriter;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one signature reads of one snapshot. Its payload has a row for each candidate that is not unscored, in request
 * order. The methods that measure or write the payload fail after the projector's next {@link Projector#project}.
 */
public final class Projection {
    private final SnapshotIndex index;
    private final ProjectionPlan plan;
    private final BooleanSupplier isLatest;
    private final List<FeatureRun> runs;
    private final List<Unscored> unscored;
    private final Selection selection;

    private @Nullable List<ColumnRun> columnRuns;
    private int payloadSize;

    Projection(SnapshotIndex index, ProjectionPlan plan, BooleanSupplier isLatest) {
        this.index = index;
        this.plan = plan;
        this.isLatest = isLatest;
        runs = plan.splitAtInline(index.getSnapshot().inline());
        unscored = index.findUnscored(runs);
        selection = index.getSelection(unscored);
    }

    public Signature getSignature() {
        return plan.signature();
    }

    public int getRowCount() {
        return selection.candidateByRow.length;
    }

    /** Returns the index in the request of the candidate in payload row {@code row}. */
    public int getCandidateIndex(int row) {
        return selection.candidateByRow[row];
    }

    /** Returns an immutable list of the candidates that have an absent feature, in ascending order. */
    public List<Unscored> getUnscored() {
        return unscored;
    }

    /** Returns the payload's size, which is 0 if it has no rows. Fails with {@code TOO_LARGE} above the limit. */
    public int getPayloadSize() {
        loadColumns();
        return payloadSize;
    }

    /** Returns the size of the values and presence bits that the model reads. The payload holds nothing else. */
    public int getRequiredBytes() {
        return getPayloadSize();
    }

    /** Writes {@link #getPayloadSize} bytes at offset 0 of {@code target}, a native segment or one of a byte array. */
    public void writePayload(MemorySegment target) {
        PayloadWriter writer = new PayloadWriter(target, plan.presenceCount().countBits(getRowCount()));
        for (ColumnRun run : loadColumns()) {
            run.writeColumns(writer);
        }
        writer.flushPresence();
    }

    private List<ColumnRun> loadColumns() {
        checkState(isLatest.getAsBoolean(), "a later call of Projector.project has reused this projection's columns");
        if (columnRuns == null) {
            List<ColumnRun> loaded = new ArrayList<>(runs.size());
            long valueSize = 0;
            if (getRowCount() > 0) {
                for (FeatureRun run : runs) {
                    loaded.add(index.getColumns(run, selection));
                    valueSize += loaded.getLast().getValueSize();
                }
            }
            payloadSize = PayloadWriter.computeSize(plan.presenceCount().countBits(getRowCount()), valueSize);
            columnRuns = loaded;
        }
        return columnRuns;
    }
}
