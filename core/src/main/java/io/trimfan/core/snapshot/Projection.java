package io.trimfan.core.snapshot;

import static com.google.common.base.Preconditions.checkState;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnRun;
import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.column.PresenceCount;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one signature reads of one snapshot. Its payload has a row for each candidate that is not unscored, in request
 * order. The methods that measure or write the payload fail once the projector has made another projection.
 */
public final class Projection {
    private final SnapshotIndex index;
    private final ProjectionPlan plan;
    private final BooleanSupplier isLatest;
    private final ProjectionPlan.Split split;
    private final List<Unscored> unscored;
    private final Selection selection;

    private @Nullable PayloadColumns payload;

    Projection(SnapshotIndex index, ProjectionPlan plan, BooleanSupplier isLatest) {
        this.index = index;
        this.plan = plan;
        this.isLatest = isLatest;
        split = plan.splitAtInline(index.getSchema());
        unscored = index.findUnscored(split.storedRuns());
        selection = index.getSelection(unscored);
    }

    public FeatureSnapshot getSnapshot() {
        return index.getSnapshot();
    }

    public Signature getSignature() {
        return plan.signature;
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
        return getPayload().getSize();
    }

    /** Returns the size of the values and presence bits that the model reads. The payload holds nothing else. */
    public int getRequiredBytes() {
        return getPayloadSize();
    }

    /** Writes {@link #getPayloadSize} bytes at offset 0 of {@code target}, a native segment or one of a byte array. */
    public void writePayload(MemorySegment target) {
        getPayload().writeTo(target);
    }

    /** Returns the payload of the same rows without the stored candidate features, which needs no transposition. */
    public PayloadColumns getRequestPayload() {
        return loadColumns(split.requestRuns(), split.requestPresenceCount());
    }

    /** Whether the payload has rows, and a candidate feature that the caller has not replaced with an inline value. */
    public boolean readsStoredCandidates() {
        return split.requestRuns().size() < split.runs().size() && getRowCount() > 0;
    }

    /** Whether {@code other} has the same candidates of the same snapshot. */
    public boolean hasSameRows(Projection other) {
        return selection.equals(other.selection);
    }

    private PayloadColumns getPayload() {
        checkLatest();
        if (payload == null) {
            payload = loadColumns(split.runs(), plan.presenceCount);
        }
        return payload;
    }

    private PayloadColumns loadColumns(List<FeatureRun> featureRuns, PresenceCount presenceCount) {
        checkLatest();
        List<ColumnRun> columnRuns = new ArrayList<>(featureRuns.size());
        if (getRowCount() > 0) {
            for (FeatureRun run : featureRuns) {
                columnRuns.add(index.getColumns(run, selection));
            }
        }
        return new PayloadColumns(presenceCount.countBits(getRowCount()), columnRuns);
    }

    private void checkLatest() {
        checkState(isLatest.getAsBoolean(), "a later call of Projector.project has reused this projection's columns");
    }
}
